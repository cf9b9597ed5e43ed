package io.stillframe.backup.drill;

import org.jspecify.annotations.Nullable;

/** Starts the {@linkplain Trial restores of drills} for one collection. The calls block. */
public interface Trials {
    Running start(Trial trial);

    /** A trial under way. One that is not polled for a minute stops. */
    interface Running extends AutoCloseable {
        /** Waits a moment. Null until it has ended and left nothing behind; throws if it has failed. */
        Trial.@Nullable Result poll();

        /** From 0 to 1. */
        double progress();

        /** Has it stop and clear up soon. It does not block. */
        void abandon();

        /** Stops it, and waits until nothing is left of it. */
        @Override
        void close();
    }
}
