package io.stillframe.range;

/**
 * How long after their stamps a node applied entries, or 0 if it applied next to none. A backlog, a slow disk or link, and a
 * lack of CPU all show here, even on a node that serves no requests.
 *
 * @param followingP99Micros in the ranges that other nodes lead
 * @param leadingP99Micros in its own
 */
public record ApplyDelays(long followingP99Micros, long leadingP99Micros) {
    public static final ApplyDelays NONE = new ApplyDelays(0, 0);
}
