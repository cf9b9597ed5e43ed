package io.stillframe.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that are always on. A broken one is a bug, and stops the node. It does so before it throws, because a future
 * or a handler further up would take the exception for one more failure to retry.
 */
public final class Invariants {
    private static final ThreadLocal<@Nullable Consumer<Throwable>> HALT = new ThreadLocal<>();

    private Invariants() {}

    public static void check(boolean holds, String invariant) {
        if (!holds) {
            throw broken(invariant);
        }
    }

    /** For a place that must never be reached. The caller throws the result. */
    public static IllegalStateException broken(String invariant) {
        IllegalStateException failure = new IllegalStateException("Broken invariant: " + invariant);
        Consumer<Throwable> halt = HALT.get();
        if (halt != null) {
            halt.accept(failure);
        }
        return failure;
    }

    /** An environment says how to stop the process whose tasks this thread runs, or that it runs none. */
    public static void haltThisThreadWith(@Nullable Consumer<Throwable> halt) {
        HALT.set(halt);
    }
}
