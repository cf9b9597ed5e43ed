package io.stillframe.range.txn;

import io.stillframe.protocol.Key;
import org.jspecify.annotations.Nullable;

/**
 * How many prepares a try has in flight. In key order it starts with one, which may wait its turn. Thousands of ranges
 * would take too long that way, so it sends more at once as it gets further. Its rivals for the same keys are by then
 * waiting for the first ones. See journal/waiting-for-keys.md.
 *
 * <p>A transfer that waited in key order would hold one account while it waits for another, and so keep that one's debits
 * waiting too. So it first tries a few times to begin with the part that kept it waiting. See journal/hot-accounts.md.
 *
 * @param partsPerPrepare for every so many parts that it holds, it may have one prepare in flight
 * @param first the key whose part is prepared alone, and may wait its turn, before the others go side by side
 * @param conflicts how many tries have been lost, if there is such a key
 */
record Stride(int partsPerPrepare, @Nullable Key first, int conflicts) {
    /** That of a first try. */
    static final Stride SIDE_BY_SIDE = new Stride(0, null, 0);

    private static final Stride FIRST_IN_KEY_ORDER = new Stride(4, null, 0);
    private static final int IN_FLIGHT_MAX = 32;
    private static final int SLOWDOWN = 8;
    private static final int CONFLICTS_BEFORE_KEY_ORDER = 8;

    boolean inKeyOrder() {
        return partsPerPrepare > 0;
    }

    boolean followsAConflict() {
        return inKeyOrder() || first != null;
    }

    int inFlightMax(int partsHeld) {
        if (inKeyOrder()) {
            return Math.clamp(partsHeld / partsPerPrepare, 1, IN_FLIGHT_MAX);
        }
        return first != null && partsHeld == 0 ? 1 : IN_FLIGHT_MAX;
    }

    /**
     * A try that lost by its haste is followed by a slower one, so in the end one waits its turn at every key.
     *
     * @param account the key at which it lost, if it is a small transaction that only adds to that
     */
    Stride afterConflict(int partsHeld, @Nullable Key account) {
        if (inKeyOrder()) {
            return inFlightMax(partsHeld) == 1 ? this : new Stride(partsPerPrepare * SLOWDOWN, null, 0);
        }
        return account != null && conflicts < CONFLICTS_BEFORE_KEY_ORDER
                ? new Stride(0, account, conflicts + 1)
                : FIRST_IN_KEY_ORDER;
    }
}
