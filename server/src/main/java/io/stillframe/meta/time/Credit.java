package io.stillframe.meta.time;

/**
 * How far one attempt may move cluster time up to the wall clocks.
 *
 * @param dueJumpNanos how much of their lead on a running cluster has passed its probation, or 0
 * @param jumpNanosMax wall clocks that are further ahead of the ticks are not believed
 * @param outageNanosMax where no ticks are known, a longer outage needs another witness
 */
record Credit(long dueJumpNanos, long jumpNanosMax, long outageNanosMax) {
    /** On an operator's word. */
    static final Credit UNLIMITED = new Credit(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
}
