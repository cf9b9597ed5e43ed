package io.stillframe.slow;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Counts things, and keeps a uniform sample of them. Any thread may use it. A race can only lose one of the sample. */
final class Reservoir<T> {
    static final int NO_PLACE = -1;

    private final AtomicInteger count = new AtomicInteger();
    private final AtomicReferenceArray<@Nullable T> places;

    record Draw<T>(int count, List<T> sample) {
        /** How many things each of the sample stands for. */
        double weight() {
            return (double) count / sample.size();
        }
    }

    Reservoir(int size) {
        places = new AtomicReferenceArray<>(size);
    }

    /** Counts one, and returns where to put it. */
    int count() {
        int before = count.getAndIncrement();
        int place =
                before < places.length() ? before : ThreadLocalRandom.current().nextInt(before + 1);
        return place < places.length() ? place : NO_PLACE;
    }

    boolean isEmpty() {
        return count.get() == 0;
    }

    void put(int place, T thing) {
        places.setRelease(place, thing);
    }

    /** Empties it. */
    Draw<T> draw() {
        List<T> sample = new ArrayList<>();
        for (int place = Math.min(count.get(), places.length()) - 1; place >= 0; place--) {
            T thing = places.getAndSet(place, null);
            if (thing != null) {
                sample.add(thing);
            }
        }
        return new Draw<>(count.getAndSet(0), sample);
    }
}
