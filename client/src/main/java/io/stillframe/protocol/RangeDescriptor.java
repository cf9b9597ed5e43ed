package io.stillframe.protocol;

import java.util.List;
import java.util.stream.Stream;

/**
 * A range's bounds and members. Every change raises the generation, and a merge raises it above both halves', so of
 * two overlapping descriptors the one with the higher generation is newer. A range's start never changes.
 *
 * @param pinned whether an operator made the boundary at the start, so that automatic merges leave it alone
 */
public record RangeDescriptor(
        long id, long generation, Span span, List<Integer> voters, List<Integer> learners, boolean pinned) {
    /** The metadata group. It holds no user keys, and its span means nothing. */
    public static final long META_ID = 1;

    /** Node ids start at 1. */
    public static final int NO_NODE = 0;

    public boolean holdsKeys() {
        return id != META_ID;
    }

    public boolean hasMember(int node) {
        return voters.contains(node) || learners.contains(node);
    }

    public List<Integer> members() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }
}
