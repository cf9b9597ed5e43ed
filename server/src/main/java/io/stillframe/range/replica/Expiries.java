package io.stillframe.range.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/** The earliest expiry among the writes that a leader has logged and not yet applied. */
final class Expiries {
    static final long NONE = Long.MAX_VALUE;

    private record Logged(long index, long expiry) {}

    /** Rising in both fields. A write is left out once a later one expires no later. */
    private final Deque<Logged> logged = new ArrayDeque<>(0);

    private volatile long earliest = NONE;

    /** Any thread. */
    long earliest() {
        return earliest;
    }

    void add(long index, long expiry) {
        while (!logged.isEmpty() && logged.getLast().expiry() >= expiry) {
            logged.removeLast();
        }
        logged.add(new Logged(index, expiry));
        publish();
    }

    void removeThrough(long index) {
        while (!logged.isEmpty() && logged.getFirst().index() <= index) {
            logged.removeFirst();
        }
        publish();
    }

    private void publish() {
        long first = logged.isEmpty() ? NONE : logged.getFirst().expiry();
        if (first != earliest) {
            earliest = first;
        }
    }
}
