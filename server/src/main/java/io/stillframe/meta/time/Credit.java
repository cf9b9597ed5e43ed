package io.stillframe.meta.time;

import java.util.List;

/**
 * How far one attempt may move cluster time up to the wall clocks.
 *
 * @param dueJumpNanos how much of their lead on a running cluster has passed its probation, or 0
 * @param jumpNanosMax wall clocks that are further ahead of the ticks are not believed
 * @param outageNanosMax where no ticks are known, a longer outage needs another witness
 * @param probationOver whether the wall clocks have shown the same lead for a whole probation
 * @param gone the nodes that an operator has declared lost, and that thus know no better
 */
record Credit(long dueJumpNanos, long jumpNanosMax, long outageNanosMax, boolean probationOver, List<Integer> gone) {
    /** On an operator's word. */
    static final Credit UNLIMITED = new Credit(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, true, List.of());
}
