package io.stillframe.client;

import io.stillframe.protocol.Key;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Numbers a client's writes, and keeps the unfinished ones of each key in a queue. */
final class Session {
    /** It is odd, so no two ranges get the same id. */
    private static final long ID_SPREAD = 0x9e3779b97f4a7c15L;

    /** A write is sent up to so many places behind an unfinished transaction. More would only wait in their node's window. */
    private static final int PLACES_BEHIND_TRANSACTION = 40;

    /** Each takes its leader a round of its own, so it counts as several writes. */
    private static final int PLACES_PER_TRANSACTION = 8;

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
        private long position;

        /** The queue's transactions by position. Its places share this, from the first transaction on. */
        private @Nullable NavigableMap<Long, WriteOperation<?>> transactions;

        @Nullable
        Place earlier;

        @Nullable
        Place later;

        private Place(WriteOperation<?> write, Key key) {
            this.write = write;
            this.key = key;
        }

        /** The last transaction before it in the queue. */
        @Nullable
        WriteOperation<?> transactionAhead() {
            return transactionAheadBy(1);
        }

        private @Nullable WriteOperation<?> transactionAheadBy(int places) {
            Map.Entry<Long, WriteOperation<?>> ahead =
                    transactions == null ? null : transactions.floorEntry(position - places);
            return ahead == null ? null : ahead.getValue();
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
            place.position = last.position + (last.write.crossesGroups ? PLACES_PER_TRANSACTION : 1);
            place.transactions = last.transactions;
        }
        if (write.crossesGroups) {
            place.transactions = place.transactions == null ? new TreeMap<>() : place.transactions;
            place.transactions.put(place.position, write);
        }
        lastByKey.put(key, place);
        return place;
    }

    /** An earlier write in the keys' queues that must finish before this one is sent, or null. */
    @Nullable
    WriteOperation<?> blockerOf(WriteOperation<?> write) {
        for (Place place : write.places) {
            WriteOperation<?> farAhead = place.transactionAheadBy(PLACES_BEHIND_TRANSACTION);
            if (farAhead != null) {
                return farAhead;
            }
        }
        return write.crossesGroups ? blockerOfUnqueuedKeys(write) : null;
    }

    private @Nullable WriteOperation<?> blockerOfUnqueuedKeys(WriteOperation<?> transaction) {
        for (Map.Entry<Key, Boolean> use : transaction.unqueuedUses().entrySet()) {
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
        if (place.transactions != null) {
            place.transactions.remove(place.position);
        }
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
