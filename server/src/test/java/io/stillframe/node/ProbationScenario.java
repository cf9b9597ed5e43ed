package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Clients give keys lifetimes and look at them, while the cluster stops for seconds or hours and starts with wall clocks that
 * are right, or far ahead for a while. By the true time, no key may vanish early or be shown late, and no recent history may go.
 */
public final class ProbationScenario {
    private static final int OUTAGES = 3;

    /** Cluster time shows the time of day only to about a second, and a lag under this is not taken up. */
    private static final long ERROR_NANOS_MAX = Duration.ofSeconds(4).toNanos();

    /** A key whose deadline lies between two true times. */
    private record Lease(Key key, long notBeforeNanos, long notAfterNanos) {}

    private final Simulator simulator;
    private final TestCluster cluster;
    private final List<Lease> leases = new ArrayList<>();
    private AsyncClient client;
    private int keys;
    private boolean off;

    public ProbationScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
        client = cluster.client();
    }

    public void run() {
        for (int left = simulator.pick(List.of(3, 4, 5, 8)); left > 0; left--) {
            cluster.add("").start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("history.retention", "1h");
        cluster.fill(simulator.pick(List.of(1, 4)));
        long first = cluster.put("history", "first");
        cluster.put("history", "second");
        keepAsking();

        for (int outage = 0; outage < OUTAGES; outage++) {
            runForUpTo(Duration.ofSeconds(10));
            stopAndStart();
            cluster.eventually("a lifetime to be taken", this::takesLifetime);
            assertThat(cluster.result(client.getAsOf(Key.of("history"), first)).timestamp())
                    .isEqualTo(first);
        }
    }

    private void stopAndStart() {
        boolean reboots = simulator.chance(0.75);
        boolean hasTimeService = simulator.chance(0.5);
        off = true;
        cluster.nodes.forEach(reboots ? TestNode::cutPower : TestNode::kill);
        cluster.nodes.forEach(node -> node.machine.setTimeService(hasTimeService));
        if (simulator.chance(0.3)) {
            cluster.nodes.forEach(node -> node.disk.forgetClock());
        }
        Duration outage = Duration.ofSeconds(simulator.pick(List.of(1, 30, 100, 7_200)));
        cluster.runFor(outage);
        boolean ahead = simulator.chance(0.6);
        simulator.log(() ->
                "FAULT off for %s; reboots %s, NTP %s, ahead %s".formatted(outage, reboots, hasTimeService, ahead));
        if (ahead) {
            simulator.count("starts with clocks that are ahead");
            // Over hours, ticks drift too far to show up a small error.
            int leastSeconds = !reboots && outage.toHours() > 0 ? 40 : 10;
            setWallErrors(Duration.ofSeconds(simulator.pick(List.of(leastSeconds, 40, 90, 3 * 86_400))));
        }

        TestNode last = simulator.pick(cluster.nodes);
        cluster.nodes.stream().filter(node -> node != last).forEach(TestNode::start);
        client = cluster.newClient(simulator.pick(cluster.nodes));
        off = false;
        keepAsking();
        runForUpTo(Duration.ofSeconds(simulator.pick(List.of(1, 20))));
        last.start();
        runForUpTo(Duration.ofSeconds(30));
        if (simulator.chance(0.4)) {
            simulator.count("restarts soon after a start");
            TestNode again = simulator.pick(cluster.nodes);
            again.kill();
            again.start();
            runForUpTo(Duration.ofSeconds(10));
        }
        setWallErrors(Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.awaitServing();
        if (!hasTimeService) {
            simulator.count("outages that an operator confirms");
            cluster.eventually(
                    "the clocks to be accepted", () -> succeeds(cluster.send(last, new Admin.AcceptClocks())));
        }
    }

    private boolean takesLifetime() {
        return succeeds(client.put(Key.of("probe"), new byte[1], Duration.ofSeconds(1)));
    }

    private boolean succeeds(CompletableFuture<?> call) {
        String refusal = cluster.result(call.handle((_, failure) -> failure == null ? "" : Futures.messageOf(failure)));
        simulator.log(() -> refusal.isEmpty() ? "DONE" : "REFUSED " + refusal);
        return refusal.isEmpty();
    }

    private void keepAsking() {
        AsyncClient asking = client;
        simulator.after(simulator.between(Duration.ofMillis(10), Duration.ofMillis(300)), () -> {
            if (!off && asking.equals(client)) {
                if (leases.isEmpty() || simulator.chance(0.2)) {
                    grant();
                } else {
                    look(simulator.pick(leases));
                }
                keepAsking();
            }
        });
    }

    private void grant() {
        Key key = Key.of("k%03d/%d".formatted(simulator.random().nextInt(4), keys++));
        Duration lifetime = Duration.ofSeconds(simulator.pick(List.of(15, 50, 600, 86_400)));
        long sentNanos = simulator.nowNanos();
        Step put = Step.put(key, new byte[] {'1'}, new Lifetime(Lifetime.Kind.MILLIS, lifetime.toMillis()));
        client.write(new Write(List.of(), List.of(put), false)).whenComplete((_, failure) -> {
            simulator.count(failure == null ? "lifetimes given" : "lifetimes refused");
            if (failure == null) {
                leases.add(new Lease(key, sentNanos + lifetime.toNanos(), simulator.nowNanos() + lifetime.toNanos()));
            }
        });
    }

    private void look(Lease lease) {
        long sentNanos = simulator.nowNanos();
        Key key = lease.key();
        CompletableFuture<Boolean> isLive = switch (simulator.random().nextInt(4)) {
            case 0 -> client.get(key).thenApply(Version::isLive);
            case 1 ->
                client.scan(new Span(key, key.next()), 1)
                        .thenApply(page -> !page.rows().isEmpty());
            case 2 -> readInAWrite(List.of(new Step.Read(key)));
            default -> readInAWrite(List.of(new Step.Increment(Key.of("count"), 1), new Step.Read(key)));
        };
        isLive.whenComplete((live, failure) -> {
            simulator.count(failure != null ? "looks refused" : live ? "keys found live" : "keys found expired");
            if (failure == null && live && sentNanos > lease.notAfterNanos() + ERROR_NANOS_MAX) {
                fail(key + " was shown " + (sentNanos - lease.notAfterNanos()) / 1e9 + " s after its deadline");
            }
            if (failure == null && !live && simulator.nowNanos() < lease.notBeforeNanos() - ERROR_NANOS_MAX) {
                fail(key + " was gone " + (lease.notBeforeNanos() - simulator.nowNanos()) / 1e9 + " s early");
            }
        });
    }

    private CompletableFuture<Boolean> readInAWrite(List<Step> steps) {
        return client.write(new Write(List.of(), steps, false))
                .thenApply(written -> written.results().getLast().value() != null);
    }

    private void setWallErrors(Duration error) {
        cluster.nodes.forEach(node -> node.machine.setWallError(error));
    }

    private void fail(String message) {
        simulator.fail(message, new IllegalStateException());
    }

    private void runForUpTo(Duration most) {
        cluster.runFor(Duration.ofNanos(simulator.random().nextLong(most.toNanos())));
    }
}
