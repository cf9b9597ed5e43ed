package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import java.util.List;

/** One thing that placement wants done to a range. */
public sealed interface Move {
    record Split(Key key) implements Move {}

    /** Brings the range onto the nodes of its left-hand neighbour, and merges it into that. */
    record MergeLeft(List<Integer> voters) implements Move {}

    /**
     * Makes these the voters.
     *
     * @param repair whether it restores safety, and does not only even things out
     */
    record Relocate(List<Integer> voters, boolean repair) implements Move {}

    record MoveLease(int node) implements Move {}
}
