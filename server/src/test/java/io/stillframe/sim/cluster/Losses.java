package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes one host's data away, in one of several ways. Only once in a run: a second loss could take a majority. */
final class Losses {
    private enum Kind {
        EMPTY_DISK,
        OLD_COPY,
        ROLLBACK_IN_PLACE,
        REMOVAL
    }

    private static final Duration REMOVAL_PAUSE = Duration.ofMillis(500);

    /** The only host that loses data. */
    final Host unsound;

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> peers;
    private boolean begun;
    private boolean stopped;

    Losses(World world, Terminal terminal, List<Host> hosts) {
        this.world = world;
        this.terminal = terminal;
        simulator = world.simulator();
        unsound = simulator.pick(hosts);
        peers = hosts.stream().filter(host -> host != unsound).toList();
    }

    void stop() {
        stopped = true;
    }

    /** An old disk is the one that the host has now, and is swapped in after the delay. */
    void loseDisk(long delayNanos) {
        if (begun) {
            return;
        }
        begun = true;
        Kind kind = simulator.pick(List.of(Kind.values()));
        SimDisk disk = kind == Kind.OLD_COPY || kind == Kind.ROLLBACK_IN_PLACE
                ? unsound.disk().copy()
                : new SimDisk(world);
        simulator.after(delayNanos, () -> {
            switch (kind) {
                case EMPTY_DISK, OLD_COPY -> swapIn(disk, kind);
                case ROLLBACK_IN_PLACE -> rollBack(disk);
                case REMOVAL -> drainAndRemove(unsound.nodeId());
            }
        });
    }

    private void swapIn(SimDisk disk, Kind kind) {
        if (!stopped) {
            simulator.log(() -> "FAULT " + kind + " at " + unsound.machine);
            simulator.count("losses: " + kind);
            unsound.replaceDisk(disk, kind != Kind.EMPTY_DISK);
        }
    }

    /** The node cannot tell this from a restart, so it is promised to be noticed only if every peer knows better. */
    private void rollBack(SimDisk disk) {
        disk.claim();
        long position = disk.logPosition();
        CompletableFuture.allOf(peers.stream()
                        .map(peer -> peer.disk().remembers(unsound.nodeId(), position))
                        .toArray(CompletableFuture[]::new))
                .thenRun(() -> simulator.after(0, () -> swapIn(disk, Kind.ROLLBACK_IN_PLACE)));
    }

    private void drainAndRemove(int node) {
        unsound.expectRemoval();
        terminal.send(new Admin.DrainNode(node, false));
        remove(node);
    }

    /** It is refused until the node has been drained, or is down. */
    private void remove(int node) {
        if (stopped) {
            return;
        }
        terminal.send(new Admin.RemoveNode(node)).whenComplete((_, refusal) -> {
            if (refusal == null) {
                simulator.log(() -> "FAULT node " + node + " is removed");
                simulator.count("losses: " + Kind.REMOVAL);
            } else {
                simulator.after(REMOVAL_PAUSE.toNanos(), () -> remove(node));
            }
        });
    }
}
