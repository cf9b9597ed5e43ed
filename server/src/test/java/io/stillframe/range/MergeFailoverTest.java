package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.range.peer.PeerMessage;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeFailoverTest {
    private static final Duration FAILOVER_MAX = Duration.ofSeconds(2);

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 3", "2, 1", "2, 2", "2, 3"})
    void bothRangesServeAgainSoonAfterANodeDiesAtAnyPointOfTheirMerge(int rightLeader, int victim) {
        for (int micros = 0; micros < 30_000; micros += 400 + micros / 4) {
            TestCluster cluster = new TestCluster();
            cluster.change("", cluster.splitAt("m"));
            cluster.moveLease("z", rightLeader);
            cluster.run(1500);

            cluster.startChange("", new RangeChange.Merge(Key.of("m")));
            cluster.simulator.runFor(Duration.ofNanos(micros * 1000L));
            cluster.node(victim).losePower();
            cluster.cutOff(victim);

            long diedNanos = cluster.simulator.nowNanos();
            writeThroughRedirects(cluster, "a", diedNanos);
            writeThroughRedirects(cluster, "z", diedNanos);
        }
    }

    @Test
    void theRightRangeServesAgainIfTheTwoLeadersLoseTheirLinkAtAnyPointOfAMerge() {
        for (int micros = 0; micros < 30_000; micros += 400 + micros / 4) {
            TestCluster cluster = new TestCluster();
            cluster.change("", cluster.splitAt("m"));
            cluster.moveLease("z", 2);
            cluster.run(1500);

            cluster.startChange("", new RangeChange.Merge(Key.of("m")));
            cluster.simulator.runFor(Duration.ofNanos(micros * 1000L));
            cluster.separate(1, 2);
            cluster.run(FAILOVER_MAX.toMillis());

            assertThat(IntStream.of(1, 2, 3))
                    .as("a leaseholder after a cut at %d µs", micros)
                    .anyMatch(id -> cluster.holdsLease(cluster.node(id), "z"));
        }
    }

    @Test
    void aRangeIsNotFrozenForAMergeWhileOneOfItsMembersIsBehind() {
        TestCluster cluster = new TestCluster();
        cluster.change("", cluster.splitAt("m"));
        cluster.run(1500);
        long right = cluster.descriptor("z").id();
        cluster.lose(
                (to, message) -> to == 3 && message instanceof PeerMessage.ForRaft raft && raft.rangeId() == right);
        cluster.put("z", "v");

        cluster.startChange("", new RangeChange.Merge(Key.of("m")));
        for (int look = 0; look < 20; look++) {
            cluster.run(50);
            assertThat(cluster.holdsLease(cluster.node(1), "z")).isTrue();
        }

        cluster.heal();
        cluster.run(500);
        cluster.change("", new RangeChange.Merge(Key.of("m")));
    }

    @Test
    void rangesDoNotMergeWhileAMemberLogsTheirWritesButDoesNotApplyThem() {
        TestCluster cluster = new TestCluster();
        cluster.change("", cluster.splitAt("m"));
        cluster.run(1500);
        cluster.node(3).holdWriter();
        cluster.put("z", "v");

        cluster.startChange("", new RangeChange.Merge(Key.of("m")));
        for (int look = 0; look < 70; look++) {
            cluster.run(50);
            assertThat(cluster.descriptor("z").span().start()).isEqualTo(Key.of("m"));
            assertThat(cluster.holdsLease(cluster.node(1), "z")).isTrue();
        }

        cluster.node(3).releaseWriter();
        cluster.run(500);
        cluster.change("", new RangeChange.Merge(Key.of("m")));
    }

    /** A range may still serve at the death and freeze just after it, so only a write shows that it is back. */
    private static void writeThroughRedirects(TestCluster cluster, String key, long diedNanos) {
        Response answer;
        do {
            answer = cluster.ask(cluster.attempt(Step.put(Key.of(key), new byte[] {1})));
            assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - diedNanos))
                    .isLessThanOrEqualTo(FAILOVER_MAX);
        } while (answer instanceof Response.Redirect);
        assertThat(answer).isInstanceOf(Response.Written.class);
    }
}
