package io.stillframe.sim;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The chain of steps by which one task led to the one that is running. Where a task waits for several others, the chain
 * goes through the last of them. So an answer's trail is its request's critical path. Only a {@linkplain
 * Simulator#followTrails simulator that follows them} passes trails on.
 *
 * @param earlier null at its beginning
 */
public record Trail(@Nullable Trail earlier, Step step, String place) {
    private static final ThreadLocal<@Nullable Trail> CURRENT = new ThreadLocal<>();

    public enum Step {
        BEGINNING,
        SYNC,
        FRAME,
        /** A task is handed to another thread. A frame's arrival does not count as one. */
        THREAD_CHANGE,
        TIMER
    }

    /** Runs the task at the beginning of a new trail. */
    public static void begin(String name, Runnable task) {
        within(new Trail(null, Step.BEGINNING, name), task);
    }

    /** The steps that led here, from the beginning. There are none if no trail did. */
    public static List<Trail> steps() {
        List<Trail> steps = new ArrayList<>();
        for (Trail trail = CURRENT.get(); trail != null; trail = trail.earlier()) {
            steps.add(trail);
        }
        return steps.reversed();
    }

    /** For a step that the running task takes itself. */
    static void take(Step step, String place) {
        CURRENT.set(after(step, place));
    }

    /** Null if the running task is on no trail. */
    static @Nullable Trail after(Step step, String place) {
        Trail current = CURRENT.get();
        return current == null ? null : new Trail(current, step, place);
    }

    static @Nullable Trail current() {
        return CURRENT.get();
    }

    static void within(@Nullable Trail trail, Runnable task) {
        Trail outer = CURRENT.get();
        CURRENT.set(trail);
        try {
            task.run();
        } finally {
            CURRENT.set(outer);
        }
    }

    @Override
    public String toString() {
        return step + " " + place;
    }
}
