package io.stillframe.sim;

import io.stillframe.sim.cluster.ClusterScenario;
import io.stillframe.sim.log.LogScenario;
import io.stillframe.sim.raft.RaftScenario;
import java.util.Locale;
import java.util.function.Consumer;

/** The simulations that a seed can be run against. */
public enum Scenario {
    /** One write-ahead log, against a model. */
    LOG(simulator -> new LogScenario(simulator).run()),
    /** One Raft group on the real log, over a network that loses, repeats and reorders messages. */
    RAFT(simulator -> new RaftScenario(simulator).run()),
    /** Whole nodes and clients, with backups and restores. */
    CLUSTER(simulator -> new ClusterScenario(simulator).run());

    private final Consumer<Simulator> story;

    Scenario(Consumer<Simulator> story) {
        this.story = story;
    }

    /** Returns the finished run, or throws an error that says how to replay it. */
    public Simulator run(long seed) {
        Simulator simulator = new Simulator(seed);
        try {
            story.accept(simulator);
            return simulator;
        } catch (AssertionError | RuntimeException e) {
            String replay =
                    "bench/simulate --scenario %s --verbose %d 1".formatted(name().toLowerCase(Locale.ROOT), seed);
            throw new AssertionError(
                    "Seed %d failed at %.3f s: %s%n  Replay: %s"
                            .formatted(seed, simulator.nowNanos() / 1e9, e.getMessage(), replay),
                    e);
        }
    }
}
