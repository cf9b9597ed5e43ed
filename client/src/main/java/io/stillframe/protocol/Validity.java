package io.stillframe.protocol;

/**
 * When the versions in an answer were all their keys' newest: at every timestamp from {@code from} through {@code until}.
 * If {@code from} is the later, the node cannot name such a timestamp.
 *
 * @param from a time that has been revealed. It is at or after each version, and each delete that has been collected
 * @param until no write of these keys, past or future, is stamped between a version and this
 * @param timeline the clock that {@code until} was read from. Another may be behind it, as after a power cut, so the
 *     times of two answers can be compared only if this is the same
 */
public record Validity(long from, long until, long timeline) {}
