package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandoverTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(strings = {"writer", "wal-write"})
    void aSlowFollowerIsRefusedTheLeaseWithoutHoldingUpAWrite(String slowThread) {
        cluster.put("k", "v");
        cluster.run(500);
        cluster.node(2).process.stall(slowThread, Duration.ofMillis(1500).toNanos());

        CompletableFuture<List<Route>> move = cluster.startChange("k", new RangeChange.MoveLease(2));
        for (int write = 0; write < 10; write++) {
            CompletableFuture<Response> reply =
                    cluster.send(cluster.node(1), cluster.attempt(Step.delete(Key.of("k"))));
            cluster.run(100);
            assertThat(reply.getNow(null)).isInstanceOf(Response.Written.class);
        }
        assertThat(move).isCompletedExceptionally();

        cluster.run(1000);
        cluster.moveLease("k", 2);
    }

    @Test
    void aNodeThatHasJustRestartedSendsAWriteOnWithoutWaitingToHearOfTheLeader() {
        cluster.put("k", "v");
        cluster.cutOff(2);
        cluster.restart(2);
        cluster.run(100);

        CompletableFuture<Response> reply = cluster.send(cluster.node(2), cluster.attempt(Step.delete(Key.of("k"))));
        cluster.run(20);

        assertThat(reply.getNow(null)).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void aLeaseThatCrossesTheNewsOfAStopGoesBack() {
        cluster.put("k", "v");
        cluster.cutOff(3);
        cluster.run(1500);

        CompletableFuture<List<Route>> move = cluster.startChange("k", new RangeChange.MoveLease(2));
        cluster.node(2).ranges.refuseLeases(true);
        cluster.run(200);

        assertThat(move).isCompleted();
        assertThat(cluster.node(1).ranges.route(Key.of("k")).leader()).isEqualTo(1);
    }

    @Test
    void aStoppingNodeHandsOverToASlowFollowerIfThereIsNoOther() {
        cluster.put("k", "v");
        cluster.node(3).ranges.refuseLeases(true);
        cluster.run(500);
        cluster.node(2).holdWriter();

        cluster.await(cluster.node(1).ranges.refuseLeases(true));

        cluster.run(100);
        assertThat(cluster.node(1).ranges.route(Key.of("k")).leader()).isEqualTo(2);
    }
}
