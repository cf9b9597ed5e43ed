package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.SavedFiles;
import io.stillframe.storage.Store;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that ran an earlier version compares all its replicas once, without waiting for the slow walk. */
class FirstComparisonTest {
    private static final String UNDER_WAY = "being compared once";
    private static final List<Key> KEYS =
            IntStream.range(0, 60).mapToObj(i -> Key.of("z" + (100 + i))).toList();

    @Test
    void afterAnUpgradeEveryRangeIsComparedOnceAndThoseThatDifferAreRepaired(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/data-format-3.zip"))) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        List<Key> wrong = List.of(KEYS.get(0), KEYS.get(29), KEYS.get(59));
        try (SavedCluster saved = new SavedCluster(folder, 2)) {
            TestCluster cluster = saved.cluster;
            cluster.awaitServing();
            cluster.set("replication.check-rate", "16KiB");
            cluster.call(new Admin.SplitRanges(KEYS));
            saved.awaitWriters();
            KEYS.forEach(key -> cluster.put(key.toString(), "right"));
            cluster.runFor(Duration.ofSeconds(10));
        }
        for (int node = 1; node <= 3; node++) {
            corrupt(folder, node, wrong.get(node - 1));
        }

        try (SavedCluster saved = new SavedCluster(folder, 3)) {
            TestCluster cluster = saved.cluster;
            cluster.awaitServing();
            assertThat(isUnderWay(cluster)).isTrue();
            // A node that is away holds the comparison up, and does not end it.
            cluster.withId(3).freeze(Duration.ofSeconds(90));
            cluster.runFor(Duration.ofSeconds(90));
            cluster.eventually("the comparison", () -> !isUnderWay(cluster));

            for (int node = 1; node <= 3; node++) {
                Key key = wrong.get(node - 1);
                cluster.call(new Admin.MoveLease(key, node));
                assertThat(cluster.get(key.toString())).isEqualTo("right");
                String named = "node " + node + "'s replica";
                assertThat(cluster.status().warnings())
                        .anyMatch(warning -> warning.contains(named) && warning.contains("take a full backup: "));
            }
        }
        try (SavedCluster saved = new SavedCluster(folder, 4)) {
            saved.cluster.awaitServing();
            saved.cluster.runFor(Duration.ofSeconds(20));
            assertThat(isUnderWay(saved.cluster)).isFalse();
        }
    }

    @Test
    void aNewClusterNeedsNone() {
        TestCluster cluster = TestCluster.of(3);

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(isUnderWay(cluster)).isFalse();
    }

    /** Changes a stopped node's store with good checksums, as a write that it alone applied twice would have. */
    private static void corrupt(Path folder, int node, Key key) throws IOException {
        SimProcess process = new Simulator(1).newMachine("editor").start();
        try (DataDirectory directory = DataDirectory.open(folder.resolve("node-" + node), folder, 128 << 20)) {
            Store store = directory.openStore(process, process.newLoop("timers"));
            Store.Batch batch = store.batch();
            batch.put(new Version(key, batch.latest(key).timestamp() + 1, "wrong".getBytes(UTF_8)));
            batch.commit();
            store.flush();
            directory.closeStore();
        }
    }

    private static boolean isUnderWay(TestCluster cluster) {
        return cluster.status().warnings().stream().anyMatch(warning -> warning.contains(UNDER_WAY));
    }
}
