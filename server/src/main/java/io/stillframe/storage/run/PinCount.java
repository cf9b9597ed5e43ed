package io.stillframe.storage.run;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts who uses one {@link Stored}. It starts with the pin of the {@link Catalog}, which holds it until there is a newer state. */
final class PinCount {
    private final AtomicInteger count = new AtomicInteger(1);

    /** Fails once the last has been removed. */
    boolean tryAdd() {
        return count.getAndUpdate(held -> held == 0 ? 0 : held + 1) > 0;
    }

    /** Returns whether it was the last. */
    boolean remove() {
        return count.decrementAndGet() == 0;
    }

    boolean areHeld() {
        return count.get() > 0;
    }
}
