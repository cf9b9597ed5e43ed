package io.stillframe.meta.leader;

/**
 * How much of an even share of the leases one node should keep.
 *
 * <p>One node on a slow machine sets the p99 of the whole cluster, while the others have room. So a node that stays
 * several times as slow as they are gives leases up, in steps and to half at most, since it must still follow its ranges
 * and the cause may not be load at all. It earns them back far more slowly, and only while it is prompt. Between prompt
 * and slow nothing changes, so the share comes to rest. See {@code journal/lease-moves.md}.
 */
final class LeaseShare {
    private static final double LEAST = 0.5;
    private static final double FALL = 1.0 / 8;
    private static final double RISE = 1.0 / 32;
    private static final int SLOW_PERIODS_PER_FALL = 5;
    private static final int PROMPT_PERIODS_PER_RISE = 30;

    private double share = Double.POSITIVE_INFINITY;
    private int slowPeriods;
    private int promptPeriods;

    void endPeriod(boolean slow, boolean prompt, double heldShare) {
        slowPeriods = slow ? slowPeriods + 1 : 0;
        promptPeriods += prompt ? 1 : 0;
        if (slowPeriods == SLOW_PERIODS_PER_FALL) {
            // A node that has only just begun to get its leases back is held by the ramp.
            share = heldShare > LEAST ? Math.max(LEAST, Math.min(share, heldShare) - FALL) : share;
            slowPeriods = 0;
            promptPeriods = 0;
        } else if (promptPeriods == PROMPT_PERIODS_PER_RISE) {
            share = share + RISE < 1 ? share + RISE : Double.POSITIVE_INFINITY;
            promptPeriods = 0;
        }
    }

    int leasesKept(double evenShare) {
        return Double.isInfinite(share) ? Integer.MAX_VALUE : (int) Math.max(1, Math.ceil(share * evenShare));
    }
}
