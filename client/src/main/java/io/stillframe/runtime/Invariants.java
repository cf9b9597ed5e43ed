package io.stillframe.runtime;

/** Checks that are always on. A broken one is a bug, and stops the node. */
public final class Invariants {
    private Invariants() {}

    public static void check(boolean holds, String invariant) {
        if (!holds) {
            throw new IllegalStateException("Broken invariant: " + invariant);
        }
    }
}
