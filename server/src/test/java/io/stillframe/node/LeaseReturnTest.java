package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node that comes back gets leases by how it serves, and not by how long it has been back. */
class LeaseReturnTest {
    private static final int RANGES = 120;
    private static final int FAIR_SHARE = RANGES / 3;

    /** Short enough that the node still passes the trial of each handover. */
    private static final Duration STALL = Duration.ofMillis(45);

    private final TestCluster cluster = TestCluster.of(3);
    private final Simulator simulator = cluster.simulator;
    private final TestNode returning = cluster.withId(cluster.status().metaLeader() % 3 + 1);
    private boolean recovered;

    @BeforeEach
    void restartANodeUnderTraffic() {
        simulator.stopPausingThreads();
        List<String> keys = cluster.fill(RANGES);
        repeat(Duration.ofMillis(2), () -> true, () -> cluster.client().put(Key.of(simulator.pick(keys)), new byte[1]));
        cluster.runFor(Duration.ofSeconds(12));
        returning.kill();
        cluster.runFor(Duration.ofSeconds(5));
        returning.start();
        cluster.awaitServing();
    }

    @Test
    void aSlowNodeGetsItsShareOnlyOnceItKeepsUp() {
        slowDown(returning);
        cluster.runFor(Duration.ofSeconds(30));
        assertThat(leases()).isLessThan(FAIR_SHARE / 4);

        recovered = true;
        cluster.runFor(Duration.ofSeconds(25));
        assertThat(leases()).isGreaterThan(FAIR_SHARE * 9 / 10);
    }

    @Test
    void aNodeThatSlowsDownOnTheWayGetsNoMore() {
        cluster.eventually("the first leases", () -> leases() >= FAIR_SHARE / 5);
        slowDown(returning);

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(leases()).isLessThan(FAIR_SHARE / 2);
    }

    @Test
    void leasesStillReturnInAClusterThatIsSlowAllOver() {
        cluster.nodes.forEach(this::slowDown);

        cluster.runFor(Duration.ofSeconds(40));
        assertThat(leases()).isGreaterThan(FAIR_SHARE * 9 / 10);
    }

    @Test
    void aNodeThatStaysSlowGivesUpHalfOfItsLeasesAndEarnsThemBackSlowly() {
        cluster.eventually("its share", () -> leases() > FAIR_SHARE * 9 / 10);
        slowDown(returning);
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(leases()).isGreaterThan(FAIR_SHARE * 9 / 10);

        cluster.runFor(Duration.ofSeconds(90));
        assertThat(leases()).isBetween(FAIR_SHARE / 2, FAIR_SHARE / 2 + 1);

        recovered = true;
        cluster.runFor(Duration.ofSeconds(80));
        assertThat(leases()).isBetween(FAIR_SHARE / 2 + 2, FAIR_SHARE * 2 / 3);
    }

    private void slowDown(TestNode node) {
        repeat(STALL.multipliedBy(2), () -> !recovered, () -> node.stall("writer", STALL));
    }

    private int leases() {
        return cluster.status().nodes().get(returning.id() - 1).leases();
    }

    private void repeat(Duration period, BooleanSupplier goesOn, Runnable action) {
        simulator.after(period.toNanos(), () -> {
            if (goesOn.getAsBoolean()) {
                action.run();
                repeat(period, goesOn, action);
            }
        });
    }
}
