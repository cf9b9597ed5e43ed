package io.stillframe.slow;

import io.stillframe.environment.Environment;
import io.stillframe.history.RoleKind;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's ledger, on a thread of its own, and answers the calls about it. */
public final class Watch implements AutoCloseable {
    static final Duration SLOT = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(Watch.class);

    /** A node that has had no request for a slot ticks only once in each. */
    private static final Duration TICK = Duration.ofMillis(25);

    private final Environment environment;
    private final Path dataDirectory;
    private final Recorder recorder = new Recorder(System::nanoTime);
    private final CompletableFuture<SlowRecords> ledger = new CompletableFuture<>();
    private final Executor answers;
    private volatile Probe.Hardware hardware = new Probe.Hardware("", "");
    private volatile boolean closed;

    /** The node. Any thread may ask. */
    public interface Host {
        int nodeId();

        CompletableFuture<List<Member>> members();

        /** The other voters of the key's range, if this node has it. */
        List<Integer> followersOf(Key key);
    }

    public Watch(Environment environment, Path dataDirectory) {
        this.environment = environment;
        this.dataDirectory = dataDirectory;
        answers = environment.newWorkers("why-slow", 1);
    }

    public Recorder recorder() {
        return recorder;
    }

    /** Call it once. */
    public void start(Host node) {
        SlowRecords kept = new SlowRecords(node);
        ledger.complete(kept);
        Thread.ofPlatform().name("watch").daemon().start(() -> keep(kept));
    }

    /** Call it on the control loop. */
    public void attach(Cluster cluster) {
        Inquiry inquiry = new Inquiry(
                cluster,
                () -> Futures.on(cluster.loop(), ledger.thenCompose(kept -> kept.host.members())),
                answers,
                environment::wallNanos);
        cluster.handle(SlowCalls.WhySlow.class, Role.READ, inquiry::whySlow);
        cluster.handle(
                SlowCalls.TopKeys.class,
                Role.READ,
                _ -> RoleKind.of(cluster.settings().fence()).isShut()
                        ? Futures.failed(ErrorCode.UNAVAILABLE, "this cluster serves no keys; see `stillframe status`")
                        : inquiry.topKeys());
        cluster.handle(
                SlowCalls.CountRequests.class,
                Role.NODE,
                call -> ask(kept -> kept.counts(System.nanoTime(), call.sinceNanos())));
        cluster.handle(
                SlowCalls.ListWaits.class,
                Role.NODE,
                call -> ask(kept -> kept.waits(System.nanoTime(), call, hardware)));
        cluster.handle(
                SlowCalls.ListBusyKeys.class,
                Role.NODE,
                _ -> ask(kept -> new SlowCalls.BusyKeys(kept.keys.rates(), List.of())));
    }

    @Override
    public void close() {
        closed = true;
    }

    private <R> CompletableFuture<R> ask(Function<SlowRecords, R> question) {
        return ledger.thenApplyAsync(question, answers);
    }

    private void keep(SlowRecords kept) {
        try (Probe probe = new Probe(dataDirectory)) {
            // The first readings are totals since the start.
            probe.usage(0);
            long startNanos = System.nanoTime();
            probe.tick(startNanos, startNanos, startNanos);
            Duration tick = TICK;
            while (!closed) {
                long endNanos = tickThroughSlot(probe, kept.timeline, startNanos, tick);
                Instant timeOfDay = Instant.EPOCH.plusNanos(environment.wallNanos());
                Recorder.Harvest harvest = recorder.harvest();
                kept.addSecond(new Slot(startNanos, endNanos, probe.usage(endNanos - startNanos)), timeOfDay, harvest);
                hardware = probe.hardware();
                tick = harvest.requests().isEmpty() ? SLOT : TICK;
                startNanos = endNanos;
            }
        } catch (RuntimeException failure) {
            LOG.error("This node no longer records what its slow requests wait for", failure);
        }
    }

    /** Returns when the slot ended. */
    private static long tickThroughSlot(Probe probe, Timeline timeline, long startNanos, Duration tick) {
        long lastNanos = startNanos;
        while (lastNanos - startNanos < SLOT.toNanos()) {
            long dueNanos = System.nanoTime() + tick.toNanos();
            LockSupport.parkNanos(tick.toNanos());
            long nowNanos = System.nanoTime();
            timeline.add(probe.tick(lastNanos, dueNanos, nowNanos));
            lastNanos = nowNanos;
        }
        return lastNanos;
    }
}
