package io.stillframe.client;

import io.stillframe.protocol.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Numbers a client's writes, and keeps the unfinished ones of each key in a queue. */
final class Session {
    /** It is odd, so no two ranges get the same id. */
    private static final long ID_SPREAD = 0x9e3779b97f4a7c15L;

    final TransactionOrder transactions = new TransactionOrder();

    private final long id;
    private final Map<Long, Lane> busyLanes = new HashMap<>();
    private final Map<Key, Place> lastByKey = new HashMap<>();
    private long lastSequence;

    /**
     * The unfinished writes for one range, which nodes know as a session of its own. A range keeps every receipt that
     * follows a session's oldest unfinished write, so one stuck range would otherwise make all the others keep theirs.
     * A write that turns out to belong to another range is as safe as any.
     */
    static final class Lane {
        final long id;
        private final SequencedSet<Long> unfinished = new LinkedHashSet<>();

        private Lane(long id) {
            this.id = id;
        }

        long settledBelow() {
            return unfinished.getFirst();
        }
    }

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

    Lane laneFor(long rangeId) {
        return busyLanes.computeIfAbsent(id + rangeId * ID_SPREAD, Lane::new);
    }

    /** Returns the write's sequence number. */
    long begin(Lane lane) {
        lane.unfinished.add(++lastSequence);
        return lastSequence;
    }

    void finish(Lane lane, long sequence) {
        lane.unfinished.remove(sequence);
        if (lane.unfinished.isEmpty()) {
            busyLanes.remove(lane.id);
        }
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

    /** An earlier write in the keys' queues that the transaction must wait for, or null. */
    @Nullable
    WriteOperation<?> blockerOf(WriteOperation<?> transaction) {
        for (Map.Entry<Key, Boolean> use : transaction.uses().entrySet()) {
            for (Place place = lastByKey.get(use.getKey()); place != null; place = place.earlier) {
                if (place.write.serial < transaction.serial
                        && !(use.getValue() && place.write.uses().getOrDefault(place.key, false))) {
                    return place.write;
                }
            }
        }
        return null;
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
