package io.stillframe.gateway.cuts;

import io.stillframe.flow.MemoryBudget;
import java.util.List;

/** A suspicion that is kept for a while, within the node's budget for those. Only its owner's thread uses it. */
public final class Holding {
    private static final int BYTES_PER_WATCH = 96;
    private static final int BYTES_PER_WRITE = 20;

    private final MemoryBudget budget;
    private final long freeBytes;
    private Suspicion suspicion = Suspicion.NONE;
    private long chargedBytes;

    Holding(MemoryBudget budget, long freeBytes) {
        this.budget = budget;
        this.freeBytes = freeBytes;
    }

    public Suspicion get() {
        return suspicion;
    }

    /** Without room for its watches, anything is suspected. Its writes give way first, since {@link Prints} has them too. */
    public void set(Suspicion wanted) {
        if (chargedBytes > 0) {
            budget.release(chargedBytes);
            chargedBytes = 0;
        }
        long watchBytes = 0;
        for (Suspicion.Watch watch : wanted.watches()) {
            watchBytes += BYTES_PER_WATCH + watch.key().length();
        }
        if (charge(watchBytes + (long) BYTES_PER_WRITE * wanted.writes().size(), budget.limitBytes() / 2)) {
            suspicion = wanted;
        } else if (charge(watchBytes, budget.limitBytes())) {
            suspicion = new Suspicion(wanted.unlimited(), wanted.watches(), List.of());
        } else {
            suspicion = Suspicion.UNLIMITED;
        }
    }

    private boolean charge(long bytes, long markBytes) {
        if (bytes <= freeBytes) {
            return true;
        }
        if (budget.heldBytes() + bytes > markBytes) {
            return false;
        }
        budget.take(bytes);
        chargedBytes = bytes;
        return true;
    }
}
