package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.trace.Stage;
import io.stillframe.trace.TestTrace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteTraceTest {
    private static final long STALL_NANOS = Duration.ofMillis(300).toNanos();

    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({"ranges, QUEUE", "wal-write, FSYNC", "writer, APPLY"})
    void aStallOfAllNodesIsChargedToItsStage(String thread, Stage stage) {
        cluster.put("k", "warm");
        List.of(1, 2, 3).forEach(id -> cluster.node(id).process.stall(thread, STALL_NANOS));

        assertMostTimeGoesTo(stage);
    }

    @Test
    void slowFollowersAreChargedToTheMajority() {
        cluster.put("k", "warm");
        List.of(2, 3).forEach(id -> cluster.node(id).process.stall("wal-write", STALL_NANOS));

        assertMostTimeGoesTo(Stage.MAJORITY);
    }

    @Test
    void followersThatDoNotTellTheTimeAreChargedToConfirming() {
        cluster.put("k", "warm");
        List.of(2, 3).forEach(id -> cluster.node(id).process.stall("ranges", STALL_NANOS));
        assertMostTimeGoesTo(Stage.CONFIRM);
    }

    private void assertMostTimeGoesTo(Stage stage) {
        TestNode leader = cluster.node(1);
        Write write = new Write(List.of(), List.of(Step.put(Key.of("k"), new byte[1])), false);
        TestTrace trace = new TestTrace(leader.process::nanoTime);

        leader.ranges.serve(new Request.Attempt(99, 1, 0, leader.ranges.now(), 0, new long[0], write), trace);

        cluster.await(trace.answer);
        assertThat(trace.nanos(stage)).isGreaterThan(STALL_NANOS * 9 / 10).isGreaterThan(trace.totalNanos() * 4 / 5);
    }
}
