package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Step;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a leaseholder forget a delete that a follower still remembers, and kills it amid multi-gets of that key. It needs
 * a quiet cluster: backups hold the GC threshold back, and users write their keys again too soon.
 */
final class DeletionPlot {
    private static final Key DOCUMENT = Key.of("t/document");
    private static final Key TOKEN = Key.of("t/token");

    /** No cache keeps it, so reads go to the store. A cache would remember the delete. */
    private static final int DOCUMENT_BYTES = 5 << 10;

    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration HEIR_STALL = Duration.ofSeconds(7);
    private static final Duration LOOK_PERIOD = Duration.ofMillis(100);
    private static final int LOOKS_MAX = 45;
    private static final Duration READ_PERIOD = Duration.ofMillis(1);
    private static final int READS = 20;

    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private final Caller caller;

    DeletionPlot(World world, Terminal terminal, List<Host> hosts) {
        simulator = world.simulator();
        this.terminal = terminal;
        this.hosts = hosts;
        caller = new Caller(world, "deleter", TIMEOUT);
    }

    void play() {
        write(Step.put(TOKEN, "valid".getBytes(UTF_8)));
        write(Step.put(DOCUMENT, new byte[DOCUMENT_BYTES]));
        write(Step.delete(TOKEN));
        int metaLeader = terminal.call(new Admin.GetStatus()).metaLeader();
        List<Host> holders = hosts.stream().filter(host -> route(host) != null).toList();
        // They hear of the GC threshold on that loop.
        holders.stream()
                .filter(host -> !leads(host) && host.nodeId() != metaLeader)
                .forEach(heir -> heir.process().stall("control", HEIR_STALL.toNanos()));
        for (int i = 0; i < LOOKS_MAX; i++) {
            simulator.runFor(LOOK_PERIOD);
            for (Host host : holders) {
                if (leads(host) && hasCollectedTheDelete(host)) {
                    killAmidReads(host);
                    return;
                }
            }
        }
    }

    private void write(Step step) {
        CompletableFuture<?> answered =
                CompletableFuture.completedFuture(step).thenComposeAsync(caller::write, caller.loop);
        simulator.await("a write", Terminal.PATIENCE, answered::isDone);
    }

    private static boolean hasCollectedTheDelete(Host host) {
        Store store = requireNonNull(host.disk().store());
        store.flush();
        try (Store.Snapshot snapshot = store.snapshot()) {
            return snapshot.get(TOKEN, Long.MAX_VALUE).timestamp() == 0
                    && snapshot.get(DOCUMENT, Long.MAX_VALUE).isLive();
        }
    }

    private void killAmidReads(Host leaseholder) {
        simulator.count("leaseholders killed that had collected a delete");
        for (int i = 0; i < READS; i++) {
            caller.loop.execute(() -> caller.read(List.of(DOCUMENT, TOKEN)));
            simulator.runFor(READ_PERIOD);
        }
        leaseholder.process().kill();
        simulator.await("the reads", Terminal.PATIENCE, () -> caller.outstanding() == 0);
    }

    private static boolean leads(Host host) {
        Route route = route(host);
        return route != null && route.leader() == host.nodeId();
    }

    private static @Nullable Route route(Host host) {
        Ranges ranges = host.ranges();
        return ranges == null ? null : ranges.route(TOKEN);
    }
}
