package io.stillframe.client;

import io.stillframe.protocol.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Numbers a client's writes, and keeps the unfinished ones of each key in a queue. */
final class Session {
    final long id;

    private final SequencedSet<Long> unfinished = new LinkedHashSet<>();
    private final Map<Key, Place> lastByKey = new HashMap<>();
    private long lastSequence;

    /** A write's place in one key's queue. */
    static final class Place {
        final WriteOperation<?> write;
        private final Key key;

        @Nullable
        Place earlier;

        @Nullable
        Place later;

        private Place(WriteOperation<?> write, Key key) {
            this.write = write;
            this.key = key;
        }
    }

    Session(long id) {
        this.id = id;
    }

    long begin() {
        unfinished.add(++lastSequence);
        return lastSequence;
    }

    void finish(long sequence) {
        unfinished.remove(sequence);
    }

    long settledBelow() {
        return unfinished.getFirst();
    }

    /** Puts the write last in the key's queue. Returns null if it is there already. */
    @Nullable
    Place enqueue(WriteOperation<?> write, Key key) {
        Place last = lastByKey.get(key);
        if (last != null && last.write == write) {
            return null;
        }
        Place place = new Place(write, key);
        place.earlier = last;
        if (last != null) {
            last.later = place;
        }
        lastByKey.put(key, place);
        return place;
    }

    void leave(Place place) {
        if (place.earlier != null) {
            place.earlier.later = place.later;
        }
        if (place.later != null) {
            place.later.earlier = place.earlier;
        } else if (place.earlier != null) {
            lastByKey.put(place.key, place.earlier);
        } else {
            lastByKey.remove(place.key);
        }
    }
}
