package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the status at its word: as soon as it calls the healed cluster whole, a node dies, and every range must serve. */
final class WholeCheck {
    /** How old the status may be. */
    private static final Duration NEWS_DELAY = Duration.ofMillis(2500);

    private static final Duration PAUSE = Duration.ofMillis(100);

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private boolean done;

    WholeCheck(World world, Terminal terminal, List<Host> hosts) {
        this.world = world;
        this.terminal = terminal;
        this.hosts = hosts;
        simulator = world.simulator();
    }

    /** Call it as the faults end. */
    void begin() {
        simulator.after(NEWS_DELAY.toNanos(), this::look);
    }

    void awaitEnd() {
        simulator.await("a whole status, and service without one node", Terminal.PATIENCE.multipliedBy(2), () -> done);
    }

    private void look() {
        terminal.send(new Admin.GetStatus()).whenComplete((status, _) -> {
            // A fault can end a node after the healing, as when its old disk is noticed late.
            boolean outdated = hosts.stream().anyMatch(host -> host.hasEndedWithin(NEWS_DELAY));
            boolean whole =
                    status != null && status.underReplicatedRanges() == 0 && !outdated && !awaitsEveryNode(status);
            simulator.after(whole ? 0 : PAUSE.toNanos(), whole ? this::killOne : this::look);
        });
    }

    /** After an outage in an upgrade, cluster time may need every node to start again. Until it has, nothing is served. */
    private static boolean awaitsEveryNode(Admin.Status status) {
        return status.warnings().stream().anyMatch(warning -> warning.startsWith("the upgrade "))
                && status.warnings().stream().anyMatch(warning -> warning.contains("has lost track of cluster time"));
    }

    private void killOne() {
        Host victim = simulator.pick(hosts);
        simulator.log(() -> "WHOLE, so " + victim.machine + " dies");
        simulator.count("kills of a whole cluster's node");
        victim.keepDown();
        List<CompletableFuture<?>> reads = world.keys().all.stream()
                .<CompletableFuture<?>>map(key -> terminal.persist(client -> client.get(key)))
                .toList();
        CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)).whenComplete((_, failure) -> {
            if (failure != null) {
                simulator.fail(
                        "The cluster was called whole, and then stopped without " + victim.machine,
                        Futures.unwrap(failure));
            }
            simulator.after(0, () -> {
                victim.letStart();
                done = true;
            });
        });
    }
}
