package io.stillframe.client;

import io.stillframe.protocol.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A client's unfinished writes, in a queue for each key. A write is sent behind the one before it if the key's range decides
 * both, since that range then refuses it out of turn. Otherwise it waits for that one's answer. See journal/hot-accounts.md.
 */
final class KeyQueues {
    /** A write is sent up to so many places behind an unfinished transaction. More would only wait in their node's window. */
    private static final int PLACES_BEHIND_TRANSACTION = 40;

    private final Map<Key, Place> lastByKey = new HashMap<>();

    /** The increments that stand in no queue, by serial. Their order matters only to writes that do more than add. */
    private final Map<Key, NavigableMap<Long, Place>> looseByKey = new HashMap<>();

    /** How often a place has been examined. It must grow only in step with the number of places. */
    long examined;

    /** What one write has to do with one key. */
    static final class Place {
        final WriteOperation<?> write;
        private final Key key;
        private final boolean onlyAdds;

        /** Whether the key's range is the one that decides the write. */
        private final boolean atAnchor;

        private boolean loose;
        private long position;

        /** The nearest earlier place whose write does more than add. It may have finished. */
        private @Nullable Place barrier;

        /** The queue's transactions by position. Its places share this, from the first transaction on. */
        private @Nullable NavigableMap<Long, WriteOperation<?>> transactions;

        @Nullable
        Place earlier;

        @Nullable
        Place later;

        private Place(WriteOperation<?> write, Key key, boolean onlyAdds, boolean atAnchor) {
            this.write = write;
            this.key = key;
            this.onlyAdds = onlyAdds;
            this.atAnchor = atAnchor;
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

        private @Nullable Place unfinishedBarrier() {
            while (barrier != null && barrier.write.isFinished()) {
                barrier = barrier.barrier;
            }
            return barrier;
        }
    }

    /**
     * A transaction's increment stays loose, so that one which is stuck holds up no other. Behind a barrier at its anchor it
     * queues all the same. It could not be sent yet otherwise, and the next barrier need name only the last in the queue.
     */
    Place join(WriteOperation<?> write, Key key, boolean onlyAdds, boolean atAnchor) {
        Place place = new Place(write, key, onlyAdds, atAnchor);
        Place last = lastByKey.get(key);
        if (last != null) {
            place.barrier = last.onlyAdds ? last.unfinishedBarrier() : last;
        }
        place.loose = write.crossesGroups && onlyAdds && !(atAnchor && place.barrier != null);
        if (place.loose) {
            looseByKey.computeIfAbsent(key, unused -> new TreeMap<>()).put(write.serial, place);
            return place;
        }
        if (last != null) {
            place.earlier = last;
            last.later = place;
            place.position = last.position + 1;
            place.transactions = last.transactions;
        }
        if (write.crossesGroups) {
            place.transactions = place.transactions == null ? new TreeMap<>() : place.transactions;
            place.transactions.put(place.position, write);
        }
        lastByKey.put(key, place);
        return place;
    }

    /** An earlier write of the place's key that must finish before this one is sent, or null. */
    @Nullable
    WriteOperation<?> blockerOf(Place place) {
        examined++;
        if (place.loose) {
            Place barrier = place.unfinishedBarrier();
            return barrier == null ? null : barrier.write;
        }
        if (place.earlier != null && !(place.atAnchor && place.earlier.atAnchor)) {
            return place.earlier.write;
        }
        NavigableMap<Long, Place> loose = place.onlyAdds || looseByKey.isEmpty() ? null : looseByKey.get(place.key);
        // The newest tends to finish last. Each of the others would wake this write in vain.
        Map.Entry<Long, Place> newest = loose == null ? null : loose.lowerEntry(place.write.serial);
        if (newest != null) {
            return newest.getValue().write;
        }
        return place.transactionAheadBy(PLACES_BEHIND_TRANSACTION);
    }

    /** Its write has finished. */
    void leave(Place place) {
        // Otherwise a busy key's finished writes would all stay reachable from its newest.
        place.unfinishedBarrier();
        if (place.loose) {
            looseByKey.computeIfPresent(place.key, (unused, loose) -> {
                loose.remove(place.write.serial);
                return loose.isEmpty() ? null : loose;
            });
            return;
        }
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
