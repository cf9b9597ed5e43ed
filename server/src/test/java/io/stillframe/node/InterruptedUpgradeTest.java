package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.wal.LogDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only a log that this release has opened must have its notes. */
class InterruptedUpgradeTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final TestNode node = cluster.withId(1);

    @BeforeEach
    void leaveTheDiskAsTheEarlierReleaseDid() throws IOException {
        cluster.put("k", "v");
        cluster.runFor(Duration.ofSeconds(2));
        node.kill();
        Identity identity =
                CheckedFile.decode(Objects.requireNonNull(node.disk.read(NodeDisk.Item.IDENTITY)), Identity.class);
        node.disk.write(NodeDisk.Item.IDENTITY, CheckedFile.encode(identity.inFormat(Identity.FORMAT_OF_V07)));
        wipeNotes();
    }

    @Test
    void aFirstStartThatEndsBeforeItsLogIsOpenCostsNothing() {
        node.disk.log.setFull(true);
        node.start();
        cluster.eventually("the start's failure", () -> !node.isUp());
        node.disk.log.setFull(false);

        node.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(node.id()).isEqualTo(1);
        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void afterOneWholeStartLostNotesAreDamage() throws IOException {
        node.start();
        cluster.awaitServing();
        node.kill();
        wipeNotes();

        node.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(node.id()).isNotEqualTo(1);
    }

    private void wipeNotes() throws IOException {
        LogDirectory.File notes = node.disk.log.mount().open("synced-to");
        notes.write(0, ByteBuffer.allocate(Math.toIntExact(notes.size())));
        notes.sync();
    }
}
