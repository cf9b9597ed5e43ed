package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.sim.SimDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The third node starts anew. Its disk has room for replicas only while the folder with its old data is gone. */
class SetAsideDataTest {
    private static final Duration LONG = Duration.ofMinutes(2);
    private static final DiskUse NEARLY_FULL = new DiskUse(1L << 40, 3L << 29);

    private final TestCluster cluster = TestCluster.of(3);
    private final TestNode rebuilt = cluster.nodes.getLast();

    @TempDir
    Path root;

    @Test
    void aNodeIsRebuiltWithoutRoomForItsDataTwice() throws IOException {
        cluster.fill(3);
        Path aside = setAside(identityOf(rebuilt), SimDisk.FULL);
        watch(aside);

        cluster.awaitAllOn(1, 2, 4);
        assertThat(aside).doesNotExist();
    }

    @Test
    void theFolderStaysWhileTheRebuildFitsBesideIt() throws IOException {
        Path aside = setAside(identityOf(rebuilt), SimDisk.ROOMY);
        watch(aside);
        cluster.awaitAllOn(1, 2, 4);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(aside).exists();
    }

    @Test
    void theFolderOfARebuiltNodeStaysWhileAnotherNodeIsDown() throws IOException {
        Path aside = setAside(identityOf(rebuilt), SimDisk.ROOMY);
        cluster.awaitAllOn(1, 2, 4);
        rebuilt.disk.use = NEARLY_FULL;
        watch(aside);
        cluster.nodes.getFirst().kill();
        cluster.runFor(LONG);

        assertThat(aside).exists();
    }

    @Test
    void theFolderStaysIfAnotherNodeCanTakeTheReplicas() throws IOException {
        TestNode spare = cluster.add("");
        spare.start();
        cluster.set("placement.balance", "off");
        cluster.awaitServing();
        spare.kill();
        Path aside = setAside(identityOf(rebuilt), SimDisk.FULL);
        watch(aside);
        cluster.runFor(Duration.ofSeconds(30));
        spare.start();
        cluster.awaitAllOn(1, 2, 4);

        assertThat(aside).exists();
    }

    @Test
    void theFolderStaysWhileAReplicaOfTheMajorityIsUnfit() throws IOException {
        Path aside = setAside(identityOf(rebuilt), SimDisk.FULL);
        TestNode unfit = cluster.nodes.getFirst();
        unfit.disk.use = SimDisk.FULL;
        cluster.runFor(Duration.ofSeconds(5));
        watch(aside);
        cluster.runFor(LONG);
        assertThat(aside).exists();

        unfit.kill();
        cluster.runFor(LONG);
        assertThat(aside).exists();

        unfit.disk.use = SimDisk.ROOMY;
        unfit.start();
        cluster.awaitServing();
        cluster.awaitAllOn(1, 2, 4);
    }

    @Test
    void theFolderOfAnotherClusterStays() throws IOException {
        TestCluster other = new TestCluster(2);
        for (int node = 0; node < 3; node++) {
            other.add("").start();
        }
        other.runFor(Duration.ofSeconds(1));
        other.call(new Admin.Init());
        other.awaitServing();
        Path aside = setAside(identityOf(other.nodes.getLast()), SimDisk.FULL);
        watch(aside);
        cluster.runFor(LONG);

        assertThat(aside).exists();
    }

    @Test
    void aFolderWithADamagedIdentityStays() throws IOException {
        Path aside = setAside(new byte[] {1}, SimDisk.FULL);
        watch(aside);
        cluster.runFor(LONG);

        assertThat(aside).exists();
    }

    private static byte[] identityOf(TestNode node) {
        return node.disk.read(NodeDisk.Item.IDENTITY);
    }

    private Path setAside(byte[] identity, DiskUse use) throws IOException {
        Path aside = root.resolve("set-aside-1");
        Files.write(Files.createDirectories(aside.resolve("store")).resolve("segment"), new byte[1]);
        Files.write(aside.resolve("identity.json"), identity);
        rebuilt.kill();
        rebuilt.disk = rebuilt.disk.withoutData();
        rebuilt.disk.use = use;
        rebuilt.start();
        cluster.awaitServing();
        return aside;
    }

    private void watch(Path aside) {
        SetAsideData.watch(cluster.result(rebuilt.node.cluster()), root, rebuilt.disk::use, task -> {
            task.run();
            if (Files.notExists(aside)) {
                rebuilt.disk.use = SimDisk.ROOMY;
            }
        });
    }
}
