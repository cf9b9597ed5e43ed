package io.stillframe.meta.placement;

import org.jspecify.annotations.Nullable;

/**
 * Decides what, if anything, to do about one range at a time. Safety comes first, then size, then balance. The cost
 * of a decision does not depend on the number of ranges, and for a sound range not on the number of nodes either.
 */
public final class Planner {
    private final Directory directory;
    private @Nullable Copysets copysets;

    public Planner(Directory directory) {
        this.directory = directory;
    }

    /** Starts a round of decisions about the cluster as it is now. */
    public PlanningRound round(Topology topology, Policy policy, long nowNanos) {
        if (copysets == null || !copysets.isFor(topology, policy.replicas())) {
            copysets = new Copysets(topology, directory, policy.replicas());
        }
        return new PlanningRound(directory, topology, copysets, policy, nowNanos);
    }
}
