package io.stillframe.storage.lookup;

import io.stillframe.disk.AsyncReader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.cache.LatestCache;
import io.stillframe.storage.read.CurrentLayers;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.read.Layers;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.run.Lookup;
import io.stillframe.storage.run.ReadQueue;
import io.stillframe.storage.run.RunSieve;
import io.stillframe.storage.run.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a key's newest version: in the memtables, in the cache, or in the runs, whose answer is then cached. */
public final class LatestVersions {
    private final CurrentLayers current;
    private final LatestCache cache;
    private final Demand demand;

    public LatestVersions(CurrentLayers current, LatestCache cache, Demand demand) {
        this.current = current;
        this.cache = cache;
        this.demand = demand;
    }

    /** Waits for the disk as it must. */
    public Version find(Key key) {
        try (Get get = new Get(key)) {
            return get.finish();
        }
    }

    /** Null unless the memtables or the cache have it. Never waits. */
    public @Nullable Version findCached(Key key) {
        Layers layers = current.layers();
        return layers.bypassesCache(key) ? null : inMemory(layers, key, Row.hash(key), null);
    }

    /** The same, where {@code seen} was the key's newest version at some time since the runs were those given. */
    @Nullable
    Version findCached(Key key, long hash, Stored runs, @Nullable Version seen) {
        Layers layers = current.layers();
        return layers.bypassesCache(key) ? null : inMemory(layers, key, hash, layers.stored() == runs ? seen : null);
    }

    Stored runs() {
        return current.layers().stored();
    }

    Get begin(Key key) {
        return new Get(key);
    }

    private @Nullable Version inMemory(Layers layers, Key key, long hash, @Nullable Version unlessRecent) {
        Version recent = layers.findRecent(key, hash, Long.MAX_VALUE);
        if (recent != null) {
            return recent;
        }
        return unlessRecent != null ? unlessRecent : cache.get(key, hash);
    }

    /** One search, of the state in which it began. That stays pinned until this is closed. */
    final class Get implements AutoCloseable {
        private final Key key;
        private final long hash;
        private final long ticket;
        private final Layers layers;
        private @Nullable Version inMemory;
        private @Nullable Lookup lookup;

        @SuppressWarnings("unused") // Only so that the loads are made.
        private int touched;

        private Get(Key key) {
            this.key = key;
            this.hash = Row.hash(key);
            // The ticket comes before the layers: a table that is flushed in between is then either read or noticed.
            this.ticket = cache.ticket(hash);
            this.layers = current.pin();
        }

        /** See {@link RunSieve}. */
        void touch() {
            touched = cache.touch(hash) + layers.stored().touch(hash);
        }

        /** If memory lacks the key, it adds a search of the runs to those that are to be sifted. */
        void askMemory(List<Lookup> unsifted) {
            if (!layers.bypassesCache(key)) {
                inMemory = inMemory(layers, key, hash, null);
                if (inMemory == null) {
                    demand.onLookup();
                    lookup = layers.stored().lookUp(key, hash, Long.MAX_VALUE);
                    unsifted.add(lookup);
                }
            }
        }

        /** Goes on as far as it can without waiting. Null if something has to be read. */
        @Nullable
        Version advance() {
            if (lookup == null) {
                return inMemory;
            }
            return lookup.advance() ? finishLookup(lookup) : null;
        }

        /** Has the queue read what it lacks, for {@link #supply}. A key of an unflushed parcel or clear is declined. */
        void readThrough(ReadQueue queue, AsyncReader.Receiver receiver) {
            if (lookup == null || lookup.advance()) {
                receiver.onDeclined();
            } else {
                lookup.readThrough(queue, receiver);
            }
        }

        void supply(byte[] stored) {
            Objects.requireNonNull(lookup).supply(stored);
        }

        @Override
        public void close() {
            layers.close();
        }

        private Version finish() {
            List<Lookup> own = new ArrayList<>(1);
            askMemory(own);
            RunSieve.sift(own);
            Version version = advance();
            if (version != null) {
                return version;
            }
            return lookup == null ? layers.find(key, Long.MAX_VALUE) : finishLookup(lookup);
        }

        private Version finishLookup(Lookup inRuns) {
            Version version = layers.stored().finish(inRuns, key);
            cache.fill(version, hash, ticket);
            return version;
        }
    }
}
