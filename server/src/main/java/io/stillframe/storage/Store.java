package io.stillframe.storage;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.governor.Flow;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.ReversePage;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.copy.SpanCopy;
import io.stillframe.storage.lookup.Glimpse;
import io.stillframe.storage.memtable.Memtable;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelFiles;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's versions, and beside them unversioned system rows. Writers commit batches, and any thread
 * reads. A crash loses some newest whole batches, but none committed before a {@link #flush()} began. Methods may
 * wait for the disk unless they say otherwise, and fail with {@code DamagedStoreException} or
 * {@code DiskFailureException} if it lets them down.
 */
public interface Store extends AutoCloseable {
    /** Starts a writer's next batch. Batches that are open at once must share no key. */
    Batch batch();

    /** The files that wait to be {@linkplain Batch#ingest ingested}. */
    ParcelFiles parcels();

    /** The newest version, which may be a delete. Once GC has collected a delete, it is {@link Version#absent}. */
    Version latest(Key key);

    /**
     * Like {@link #latest}, but never waits, and takes far less CPU if it has to read. The answer comes on a thread that
     * serves many gets, so neither callback may wait. Any failure but damage stops the node, and a closed store does not
     * answer. Callers bound what they queue.
     */
    void fetchLatest(Key key, Consumer<Version> then, Consumer<DamagedStoreException> onDamage);

    /** Looks for the key in memory, for a get that must wait before it may be answered. Never waits. */
    Glimpse glimpse(Key key);

    /** Like {@link #latest}, but never waits: null if the answer is not in memory. */
    @Nullable
    Version cachedLatest(Key key);

    /** Whether some read has met confined damage that may still lie among the store's rows. Never waits. */
    boolean hasDamage();

    /** Those of the spans in which that damage lies. Clearing them mends the store. */
    Set<Span> damagedAmong(List<Span> spans);

    /** Pins the present state. Cheap. */
    Snapshot snapshot();

    /** The same, for one that is held even while the node is idle. Closing the store closes it too. */
    Snapshot standingSnapshot();

    /** Makes every batch committed so far durable, without holding up the writer. */
    void flush();

    /** Reads below this are refused. Never waits. */
    long gcThreshold();

    /** Lets history below the threshold be collected, in the background. A lower value is ignored. Never waits. */
    void raiseGcThreshold(long threshold);

    /** Until it has a guard, the store collects no expired value. Never waits. */
    void setExpiryGuard(ExpiryGuard guard);

    /** Says how long history is kept, which sets how much time a run of history may span. Never waits. */
    void setRetentionNanos(long retentionNanos);

    /**
     * Says how much of the disk the store may still fill, and whether that is so little that expired history should be
     * collected however little it frees. Runs are merged only as far as there is room. Never waits.
     */
    void setDiskSpace(long spareBytes, boolean isShort);

    /** The disk space that it may take at any moment, for work that cannot wait for room. Nothing else may count on that. */
    long headroomBytes();

    /** Paces compactions by the flow, whose limits the store sets. Until then they run freely. Never waits. */
    void setCompactionPace(Flow flow);

    /**
     * Says that a backup's timestamp is about to be chosen, at or above every version here. The open run of history ends,
     * so that the incremental which follows scans nothing older. Only a hint. Never waits.
     */
    void expectBackup();

    /**
     * Versions that GC has deleted since the store was opened.
     */
    long collectedVersions();

    /**
     * About how many key and value bytes the span holds, history included. What is not yet flushed is sampled, and may
     * be off by a factor of two.
     */
    long estimateBytes(Span span);

    /** A key that divides the span's bytes about evenly, or null if there is none. */
    @Nullable
    Key middleKey(Span span);

    @Override
    void close();

    /** Changes that become visible together. Nothing happens before the commit. */
    interface Batch {
        /** Adds a version. Each key's versions arrive in rising order, but may lie below other keys' newest, and below the GC threshold. */
        void put(Version version);

        /**
         * Adds the rows of a parcel whose file is durable here, at a timestamp above every version in its span. The
         * file is the store's from then on. Nothing else in this batch may read or change that span.
         */
        default void ingest(Parcel parcel, long timestamp) {
            ingest(parcel, List.of(parcel.span()), timestamp);
        }

        /** The same for only these parts of its span, which are in order. There must be one. */
        void ingest(Parcel parcel, List<Span> parts, long timestamp);

        /**
         * Adds a copy's file, which is durable here among the {@linkplain #parcels() parcels} under this number. Its rows
         * are later than all their keys' versions here. Otherwise it is like {@link #ingest}.
         */
        void adopt(CopiedSlice slice, long fileId);

        /** The newest version, counting this batch. */
        Version latest(Key key);

        /** Like {@link #latest}, but never waits: null if the answer is not in memory. */
        @Nullable
        Version cachedLatest(Key key);

        /** Removes every version in the span, so that it can be filled again with old timestamps. */
        default void clear(Span span) {
            clear(Clearing.ofAll(span));
        }

        /**
         * Removes versions, so that those before them are the newest again. Unless it takes all, later puts must lie above
         * the removed ones, and a row of {@code KeptHistory} must have named it since the batch that added the first of those.
         */
        void clear(Clearing clearing);

        void putSystem(Key key, byte[] value);

        void deleteSystem(Key key);

        void clearSystem(Span span);

        /** Raises the GC threshold together with this batch, durably with it. */
        void raiseGcThreshold(long threshold);

        void commit();
    }

    /** One unchanging state. One thread at a time uses it. */
    interface Snapshot extends AutoCloseable {
        /** Those that it keeps on the heap, even once they have been flushed. */
        List<Memtable> memtables();

        /** History at or above this is whole in the snapshot. */
        long gcThreshold();

        /** The newest version at or before the timestamp. Fails with TOOOLD below the threshold. */
        Version get(Key key, long asOf);

        /** A page from the cursor to {@code end}, which is open if empty. Fails with TOOOLD below the threshold. */
        Page read(Cursor cursor, Key end, Selection selection, PageLimits limits);

        /** A page of the span's last live keys. Fails with TOOOLD below the threshold. */
        ReversePage readBackwards(Span span, long asOf, PageLimits limits);

        /** Every version in the span that is still stored, for another store. Close it before this. */
        SpanCopy copy(Span span, PageLimits limits);

        void forEachSystem(Span span, BiConsumer<Key, byte[]> action);

        @Override
        void close();
    }
}
