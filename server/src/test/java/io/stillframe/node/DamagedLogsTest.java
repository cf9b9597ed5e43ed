package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimFile;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A bit flips in the log entry of one range, long after the store has flushed it. */
class DamagedLogsTest {
    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void oneDamagedLogStopsNoRange() {
        writeThreeRanges();
        restartWithDamagedEntry(cluster.nodes.getLast(), "value of k001");

        cluster.awaitAllOn(1, 2, 4);
        assertThat(cluster.get("k001")).isEqualTo("value of k001");
    }

    @Test
    void twoLogsThatAreDamagedInDifferentRangesDoNotStopAThird() {
        writeThreeRanges();
        restartWithDamagedEntry(cluster.nodes.get(1), "value of k000");
        restartWithDamagedEntry(cluster.nodes.get(2), "value of k001");
        cluster.runFor(Duration.ofMinutes(2));
        var read = cluster.client().get(Key.of("k002"));
        cluster.runFor(Duration.ofMinutes(1));

        String reason = "a read of a range that the damage does not touch";
        KnownIssue.expectedToFail(reason, () -> assertThat(read).as(reason).isCompleted());
    }

    private void writeThreeRanges() {
        List<String> keys = cluster.fill(3);
        keys.forEach(key -> cluster.put(key, "value of " + key));
        cluster.runFor(Duration.ofMinutes(2));
    }

    private static void restartWithDamagedEntry(TestNode node, String value) {
        node.kill();
        for (SimFile file : node.disk.log.files().values()) {
            int at = StandardCharsets.ISO_8859_1
                    .decode(file.read(0, file.size()))
                    .toString()
                    .indexOf(value);
            if (at >= 0) {
                file.flipBit(at, 0);
            }
        }
        node.start();
    }
}
