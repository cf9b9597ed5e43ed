package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A bit flips in the log entry of one range, before or long after the store has flushed it. */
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

        assertEveryKeyIsRight();
        cluster.runFor(Duration.ofSeconds(1)); // Reads do not wait for the nodes' first reports.
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("in its log"));
        cluster.awaitAllOn(1, 4, 5);
        cluster.nodes.getFirst().kill();
        assertEveryKeyIsRight();
    }

    @Test
    void norDoTwoThatAreDamagedInEntriesWhichAreNotYetFlushed() {
        assertThat(readAfterDamageToUnflushedEntries(Duration.ofSeconds(5), "")).isCompleted();

        cluster.awaitAllOn(1, 4, 5);
        cluster.nodes.getFirst().kill();
        List.of("k000", "k001").forEach(key -> assertThat(cluster.get(key)).isEqualTo("newer " + key));
    }

    @Test
    void norDoTwoThatAreDamagedInTheirLastSecond() {
        assertThat(readAfterDamageToUnflushedEntries(Duration.ZERO, ".log")).isCompleted();

        cluster.awaitAllOn(1, 4, 5);
        cluster.nodes.getFirst().kill();
        List.of("k000", "k001").forEach(key -> assertThat(cluster.get(key)).isEqualTo("newer " + key));
    }

    @Test
    void norDoTwoWhoseLastSecondIsDamagedInBothCopies() {
        var read = readAfterDamageToUnflushedEntries(Duration.ZERO, "");

        String reason = "a read of a range that the damage does not touch";
        KnownIssue.expectedToFail(reason, () -> assertThat(read).as(reason).isCompleted());
    }

    private CompletableFuture<?> readAfterDamageToUnflushedEntries(Duration age, String fileSuffix) {
        writeThreeRanges();
        cluster.nodes.forEach(node -> node.stall("flush", Duration.ofHours(1)));
        List.of("k000", "k001").forEach(key -> cluster.put(key, "newer " + key));
        cluster.put("k002", "a later batch");
        cluster.runFor(age.plusMillis(20));
        restartWithDamagedEntry(cluster.nodes.get(1), "newer k000", fileSuffix);
        restartWithDamagedEntry(cluster.nodes.get(2), "newer k001", fileSuffix);
        cluster.runFor(Duration.ofMinutes(2));
        var read = cluster.client().get(Key.of("k002"));
        cluster.runFor(Duration.ofMinutes(1));

        return read;
    }

    @Test
    void theOnlyNodeIsNotToldToDiscardItsData() {
        TestCluster alone = new TestCluster();
        TestNode node = alone.add("");
        node.join = List.of(node.address);
        node.start();
        alone.runFor(Duration.ofSeconds(1));
        alone.call(new Admin.Init());
        alone.awaitServing();
        alone.put("key", "a flushed value");
        alone.runFor(Duration.ofMinutes(2));
        restartWithDamagedEntry(node, "a flushed value");
        alone.runFor(Duration.ofSeconds(30));

        assertThat(alone.status().warnings())
                .anyMatch(warning -> warning.contains("in its log"))
                .noneMatch(warning -> warning.contains("empty"));
        assertThat(alone.get("key")).isEqualTo("a flushed value");
    }

    private void assertEveryKeyIsRight() {
        List.of("k000", "k001", "k002")
                .forEach(key -> assertThat(cluster.get(key)).isEqualTo("value of " + key));
    }

    private void writeThreeRanges() {
        List<String> keys = cluster.fill(3);
        keys.forEach(key -> cluster.put(key, "value of " + key));
        cluster.runFor(Duration.ofMinutes(2));
    }

    private static void restartWithDamagedEntry(TestNode node, String value) {
        restartWithDamagedEntry(node, value, "");
    }

    private static void restartWithDamagedEntry(TestNode node, String value, String fileSuffix) {
        node.kill();
        node.disk.log.files().forEach((name, file) -> {
            if (name.endsWith(fileSuffix)) {
                file.flipBitOf(value.getBytes(StandardCharsets.UTF_8));
            }
        });
        node.start();
    }
}
