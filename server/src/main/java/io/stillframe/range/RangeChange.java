package io.stillframe.range;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.stillframe.protocol.Key;

/** A change to a range itself. Asking for one that has already happened succeeds. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface RangeChange {
    /** Makes the key start a range, with an id that was never used. If it starts this one, only pins it. */
    record Split(Key key, long rightId, boolean pinned) implements RangeChange {}

    /** Takes in the right-hand neighbour, which starts at the boundary and must have the same voters. */
    record Merge(Key boundary) implements RangeChange {}

    /** Hands the lease to a voter that is caught up. */
    record MoveLease(int node) implements RangeChange {}

    /** Offers a member a fresh copy in place of its own, unless the range cannot do without it meanwhile. */
    record CopyAgain(int node) implements RangeChange {}

    /** Adds a learner. The leader copies the data to it, and makes it a voter once it has caught up. */
    record AddReplica(int node) implements RangeChange {}

    /**
     * Removes a voter or a learner other than the leader, unless that would leave no live majority.
     *
     * @param votersMin the fewest voters to leave if the node is one; the caller may not know of recent changes
     */
    record RemoveReplica(int node, int votersMin) implements RangeChange {}
}
