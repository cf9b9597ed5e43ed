package io.stillframe.range.state;

/**
 * A range's part in a merge. The left range decides the outcome in its own log, and the right one stays frozen until
 * it is either taken in or thawed. While it has a part, a range neither splits nor changes members.
 */
public sealed interface MergeRole {
    record None() implements MergeRole {}

    /** The left range, which wants the right one frozen or, once it has given up, thawed. */
    record Left(long rightId, long rightGeneration, boolean givenUp) implements MergeRole {}

    /** The right range, which has served nothing since the entry with this index and timestamp. */
    record Frozen(long leftId, long leftGeneration, long index, long timestamp) implements MergeRole {}
}
