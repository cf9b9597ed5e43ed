package io.stillframe.range.txn;

/**
 * How many prepares a try has in flight. In key order it starts with one, which may wait its turn. Thousands of ranges
 * would take too long that way, so it sends more at once as it gets further. Its rivals for the same keys are by then
 * waiting for the first ones. See journal/waiting-for-keys.md.
 *
 * @param partsPerPrepare for every so many parts that it holds, it may have one prepare in flight
 */
record Stride(int partsPerPrepare) {
    /** That of a first try. */
    static final Stride SIDE_BY_SIDE = new Stride(0);

    private static final Stride FIRST_IN_KEY_ORDER = new Stride(4);
    private static final int IN_FLIGHT_MAX = 32;
    private static final int SLOWDOWN = 8;

    boolean inKeyOrder() {
        return partsPerPrepare > 0;
    }

    int inFlightMax(int partsHeld) {
        return inKeyOrder() ? Math.clamp(partsHeld / partsPerPrepare, 1, IN_FLIGHT_MAX) : IN_FLIGHT_MAX;
    }

    /** A try that lost by its haste is followed by a slower one, so in the end one waits its turn at every key. */
    Stride afterConflict(int partsHeld) {
        if (!inKeyOrder()) {
            return FIRST_IN_KEY_ORDER;
        }
        return inFlightMax(partsHeld) == 1 ? this : new Stride(partsPerPrepare * SLOWDOWN);
    }
}
