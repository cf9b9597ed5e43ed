package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Keeps splitting, merging and moving ranges, without waiting for one change before the next. */
final class Reshaper {
    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final Nemesis nemesis;
    private final List<Key> boundaries = new ArrayList<>();
    private boolean stopped;

    Reshaper(World world, Terminal terminal, Nemesis nemesis) {
        this.nemesis = nemesis;
        this.world = world;
        this.simulator = world.simulator();
        this.terminal = terminal;
        simulator.after(0, this::act);
    }

    void stop() {
        stopped = true;
    }

    private void act() {
        if (stopped) {
            return;
        }
        Key key = world.keys().randomBoundary(simulator.random());
        int choice = boundaries.isEmpty() ? 0 : simulator.random().nextInt(3);
        switch (choice) {
            case 0 -> {
                boundaries.add(key);
                request("splits", new Admin.SplitRanges(List.of(key)));
            }
            case 1 ->
                request(
                        "merges",
                        new Admin.MergeRanges(
                                boundaries.remove(simulator.random().nextInt(boundaries.size()))));
            // A node that has no replica of the range gets one first.
            default ->
                request(
                        "lease moves",
                        new Admin.MoveLease(
                                key,
                                1 + simulator.random().nextInt(world.shape().nodes())));
        }
        simulator.after(simulator.random().nextLong(world.shape().changeGapMax().toNanos()), this::act);
    }

    private void request(String kind, Call<?> call) {
        simulator.log(() -> "ADMIN " + call);
        nemesis.maybeAmbush(Duration.ofMillis(40));
        terminal.send(call).whenComplete((_, failure) -> {
            simulator.count(kind + ": " + (failure == null ? "done" : Futures.codeOf(failure)));
            simulator.log(() -> "ADMIN " + call + ": " + (failure == null ? "done" : Futures.messageOf(failure)));
        });
    }
}
