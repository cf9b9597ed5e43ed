package io.stillframe.backup.jobs.run;

import io.stillframe.runtime.Futures;
import java.util.NoSuchElementException;
import java.util.concurrent.CancellationException;

/**
 * Tells this program's own mistakes from failures that may pass. A checked invariant stops the node before it throws.
 * These are the ones that the JDK finds, such as a missing value: trying again would hide them, and might then succeed
 * on a state that nobody intended.
 */
public final class Defects {
    private Defects() {}

    public static boolean isDefect(Throwable failure) {
        return switch (Futures.unwrap(failure)) {
            case CancellationException _ -> false;
            case IllegalStateException _,
                    IllegalArgumentException _,
                    NullPointerException _,
                    NoSuchElementException _,
                    IndexOutOfBoundsException _,
                    ClassCastException _,
                    ArithmeticException _,
                    UnsupportedOperationException _ -> true;
            default -> false;
        };
    }
}
