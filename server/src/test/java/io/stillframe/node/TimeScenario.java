package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.NowIn;
import io.stillframe.protocol.Span;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Clients of an idle cluster ask for the time in every way, while all machines lose power again and again. No answer may be
 * from before an outage that had ended and is not on probation, and no write may ever be stamped at or below an answer.
 */
public final class TimeScenario {
    private static final int POWER_CUTS = 4;

    /** Cluster time shows the time of day only to about a second. */
    private static final long LAG_NANOS_MAX = Duration.ofSeconds(2).toNanos();

    private final Simulator simulator;
    private final TestCluster cluster;

    private long shown;
    private long probationSeenNanos = -1;
    private Duration wallError = Duration.ZERO;

    /** What the slowest wall clock showed when the last outage ended. */
    private long outageEnd;

    public TimeScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
    }

    public void run() {
        form();
        long first = cluster.put("k", "first");
        AsyncClient client = cluster.newClient(simulator.pick(cluster.nodes));
        keepAsking("a client's now", client::now);
        keepAsking(
                "a node's now",
                () -> cluster.send(simulator.pick(cluster.nodes), new Now()).thenApply(Now.Reply::timestamp));
        keepAsking(
                "a span's now",
                () -> cluster.send(simulator.pick(cluster.nodes), new NowIn(Span.ALL))
                        .thenApply(Now.Reply::timestamp));
        keepAsking("a scan", () -> client.scan(Span.ALL, 1).thenApply(ScanPage::timestamp));
        keepAsking(
                "a feed",
                () -> client.changes(Span.ALL, first, 100, Duration.ZERO).thenApply(ChangePage::resolved),
                false);
        watchWriters();

        for (int cut = 0; cut < POWER_CUTS; cut++) {
            maybeMoveOneAway();
            runForUpTo(Duration.ofSeconds(20));
            cutPower();
            long shownBefore = shown;
            // An older client could send it into a dead connection, and may not repeat it by a clock that is now
            // behind.
            AsyncClient writer = cluster.newClient(simulator.pick(cluster.nodes));
            assertThat(cluster.result(writer.put(Key.of("k"), new byte[1]))).isGreaterThan(shownBefore);
        }
    }

    private void form() {
        for (int left = simulator.pick(List.of(3, 4, 5, 8)); left > 0; left--) {
            cluster.add("").start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        // The comparison of replicas would log the time every few seconds.
        cluster.set("replication.check-rate", "16KiB");
        cluster.fill(simulator.pick(List.of(1, 4, 12)));
    }

    /** A far node's upper bound is well ahead of the others'. */
    private void maybeMoveOneAway() {
        if (simulator.chance(0.3)) {
            simulator.count("far nodes");
            cluster.moveAway(simulator.pick(cluster.nodes), Duration.ofMillis(simulator.pick(List.of(10, 60))));
        }
    }

    private void cutPower() {
        if (isOnProbation()) {
            // That outage is never taken up if the wall clocks are now set back.
            outageEnd = 0;
        }
        cluster.nodes.forEach(TestNode::cutPower);
        simulator.network().clearExtraDelays();
        cluster.runFor(Duration.ofMillis(simulator.pick(List.of(10, 1_000, 9_000, 60_000))));
        if (simulator.chance(0.35)) {
            simulator.count("starts with slow wall clocks");
            wallError = wallError.minusSeconds(simulator.pick(List.of(5, 3600)));
            cluster.nodes.forEach(node -> node.machine.setWallError(wallError));
        }
        outageEnd = cluster.nodes.stream()
                .mapToLong(node -> node.machine.wallNanos())
                .min()
                .orElseThrow();

        TestNode last = simulator.pick(cluster.nodes);
        cluster.nodes.stream().filter(node -> node != last).forEach(TestNode::start);
        runForUpTo(Duration.ofMillis(simulator.pick(List.of(10, 1_000, 40_000))));
        last.start();
        cluster.awaitServing();
        cluster.eventually("cluster time", () -> !cluster.clocksOfWriters().isEmpty());
    }

    private void keepAsking(String what, Supplier<CompletableFuture<Long>> question) {
        keepAsking(what, question, true);
    }

    /** Each seed has only some of the questions, since one's seals would cover up for the others. */
    private void keepAsking(String what, Supplier<CompletableFuture<Long>> question, boolean isNow) {
        if (simulator.chance(0.4)) {
            ask(what, question, isNow);
        }
    }

    private void ask(String what, Supplier<CompletableFuture<Long>> question, boolean isNow) {
        long least = isNow ? outageEnd - LAG_NANOS_MAX : 0;
        boolean askedOnProbation = isOnProbation();
        long askedNanos = simulator.nowNanos();
        question.get().whenComplete((time, failure) -> {
            if (failure == null) {
                simulator.count("times shown by " + what);
                if (time < least && !askedOnProbation && probationSeenNanos < askedNanos && !isOnProbation()) {
                    fail(what + " is from " + (outageEnd - time) / 1e9 + " s before the outage's end");
                }
                shown = Math.max(shown, time);
                requireWritersAhead();
            }
            simulator.after(
                    simulator.between(Duration.ofMillis(5), Duration.ofMillis(500)), () -> ask(what, question, isNow));
        });
    }

    /** Only clocks that no time service vouches for may lead to that. {@link ProbationScenario} checks what is served then. */
    private boolean isOnProbation() {
        return !wallError.isZero() && cluster.clocksOfWriters().stream().anyMatch(ClusterClock::mayLag);
    }

    /** Real writes would log the time, so the clocks are looked at instead. */
    private void watchWriters() {
        requireWritersAhead();
        if (isOnProbation()) {
            probationSeenNanos = simulator.nowNanos();
        }
        simulator.after(Duration.ofMillis(20).toNanos(), this::watchWriters);
    }

    private void requireWritersAhead() {
        if (cluster.clocksOfWriters().stream().anyMatch(clock -> clock.stamp() <= shown)) {
            fail("A write could be stamped below a time that was shown");
        }
    }

    private void fail(String message) {
        simulator.fail(message, new IllegalStateException());
    }

    private void runForUpTo(Duration most) {
        cluster.runFor(Duration.ofNanos(simulator.random().nextLong(most.toNanos())));
    }
}
