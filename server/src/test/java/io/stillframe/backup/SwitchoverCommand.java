package io.stillframe.backup;

import io.stillframe.backup.switchover.Switchover;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What {@code switchover} does, between two simulated clusters. */
record SwitchoverCommand(Simulator simulator, SimMachine desk) {
    SwitchoverCommand(Simulator simulator) {
        this(simulator, simulator.newMachine("desk"));
    }

    Switchover.Result run(TestCluster from, TestCluster to) {
        CompletableFuture<Switchover.Result> result = start(desk.start(), from, to, _ -> {});
        simulator.await("the switchover", Duration.ofMinutes(3), result::isDone);
        return Futures.await(result);
    }

    static CompletableFuture<Switchover.Result> start(
            SimProcess command, TestCluster from, TestCluster to, Consumer<Switchover.Step> onStep) {
        return Switchover.run(
                command,
                command.newLoop("command"),
                List.of(from.nodes.getFirst().address()),
                List.of(to.nodes.getLast().address()),
                onStep);
    }
}
