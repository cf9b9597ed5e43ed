package io.stillframe.environment;

import java.time.Duration;

/**
 * A timeout or a limit that affects only speed. A real node always has the usual value. A simulated one may get any from
 * {@code least} to {@code most}, so that a small cluster meets in seconds what a large one meets under load, and so that
 * no right answer comes to rest on one number. See {@code journal/bugs-found-by-simulation.md}.
 *
 * <p>A number that safety rests on, or that must be the same on all nodes, is not a knob.
 */
public record Knob(String name, long usual, long least, long most) {
    /** A count or a size, which may be as little as 1. */
    public static Knob limit(String name, long usual) {
        return limit(name, usual, 1);
    }

    public static Knob limit(String name, long usual, long least) {
        return new Knob(name, usual, least, usual);
    }

    /** A time, which may be from a quarter of the usual to twice that. Its values are in nanoseconds. */
    public static Knob time(String name, Duration usual) {
        return new Knob(name, usual.toNanos(), usual.toNanos() / 4, 2 * usual.toNanos());
    }

    /** A time too long to pass in a simulation, unless it is cut to as little as {@code least}. */
    public static Knob time(String name, Duration usual, Duration least) {
        return limit(name, usual.toNanos(), least.toNanos());
    }
}
