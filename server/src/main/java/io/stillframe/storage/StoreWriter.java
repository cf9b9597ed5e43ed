package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns batches and steps of a fold into engine writes. Only the writer's thread uses it. */
final class StoreWriter {
    /** Spans cleared beyond this many are left to the engine's own compactions. */
    private static final int CLEARED_SPANS_MAX = 1024;

    private final Engine engine;
    private final Buckets buckets;
    private final GcThreshold threshold;
    private final LatestCache cache;

    private final List<Span> clearedSpans = new ArrayList<>();
    private long clears;
    private long drops;

    /** One change in a batch. */
    sealed interface Change {
        record Put(Version version) implements Change {}

        record Clear(Span span) implements Change {}

        record PutSystem(Key key, byte[] value) implements Change {}

        record DeleteSystem(Key key) implements Change {}

        record ClearSystem(Span span) implements Change {}

        record RaiseThreshold(long threshold) implements Change {}
    }

    StoreWriter(Engine engine, Buckets buckets, GcThreshold threshold, LatestCache cache) {
        this.engine = engine;
        this.buckets = buckets;
        this.threshold = threshold;
        this.cache = cache;
    }

    /** Applies the changes, after which {@code newest} holds the newest version of each key that they put. */
    void commit(List<Change> changes, Map<Key, Version> newest) {
        long clearsBefore = clears;
        Engine.Writes writes = engine.writes();
        for (Change change : changes) {
            switch (change) {
                case Change.Put(Version version) -> put(writes, version, newest.get(version.key()) == version);
                case Change.Clear(Span span) -> clear(writes, span);
                case Change.PutSystem(Key key, byte[] value) -> writes.put(Table.SYSTEM, Rows.of(key), value);
                case Change.DeleteSystem(Key key) -> writes.delete(Table.SYSTEM, Rows.of(key));
                case Change.ClearSystem(Span span) ->
                    writes.deleteRange(Table.SYSTEM, Rows.bounds(Rows.MAIN_SECTION, span));
                case Change.RaiseThreshold(long raised) -> threshold.raise(raised);
            }
        }
        saveBookkeeping(writes);
        cache.commit(writes, newest, clears != clearsBefore);
    }

    /** How many spans have been cleared. What was read before a clear must not be folded after it. */
    long clears() {
        return clears;
    }

    /** How many spans and buckets have been deleted. */
    long deletions() {
        return clears + drops;
    }

    /** The spans cleared since the last call. */
    List<Span> takeClearedSpans() {
        List<Span> taken = List.copyOf(clearedSpans);
        clearedSpans.clear();
        return taken;
    }

    long foldableBuckets() {
        return buckets.list().stream()
                .takeWhile(bucket -> bucket.last() <= threshold.get())
                .count();
    }

    Buckets.@Nullable Fold nextFold() {
        return buckets.foldBelow(threshold.get());
    }

    /** Moves the step's versions to the base, and drops the bucket if they were its last. */
    void apply(FoldStep step) {
        Engine.Writes writes = engine.writes();
        for (FoldStep.Survivor survivor : step.survivors()) {
            Version version = survivor.version();
            byte[] value = version.value();
            if (value != null) {
                Rows.putInBase(writes, survivor.keyRow(), version.timestamp(), value);
            } else {
                writes.delete(Table.BASE, survivor.keyRow());
            }
            if (isStillHead(survivor)) {
                writes.delete(Table.HEAD, survivor.keyRow());
            }
        }
        saveBookkeeping(writes);
        byte[] next = step.next();
        if (next == null) {
            buckets.dropFolded(writes);
            drops++;
        } else {
            buckets.advanceFold(writes, next);
            writes.commit();
        }
    }

    /** Reads the head again only if the key may just have been written, when it is in memory. */
    private boolean isStillHead(FoldStep.Survivor survivor) {
        Version version = survivor.version();
        if (!survivor.wasHead() || cache.ticket(version.key()) == survivor.ticket()) {
            return survivor.wasHead();
        }
        byte[] head = engine.live().get(Table.HEAD, survivor.keyRow());
        return head != null && Head.pointsAt(ByteBuffer.wrap(head), version.timestamp());
    }

    private void put(Engine.Writes writes, Version version, boolean isNewest) {
        byte[] keyRow = Rows.of(version.key());
        long bucket = buckets.place(version.timestamp(), version.logicalBytes());
        Rows.putInLog(writes, bucket, keyRow, version);
        if (isNewest) {
            Head.put(writes, keyRow, bucket, version);
        }
    }

    private void clear(Engine.Writes writes, Span span) {
        clears++;
        if (clearedSpans.size() < CLEARED_SPANS_MAX) {
            clearedSpans.add(span);
        }
        writes.deleteRange(Table.BASE, Rows.bounds(Rows.MAIN_SECTION, span));
        writes.deleteRange(Table.HEAD, Rows.bounds(Rows.MAIN_SECTION, span));
        for (Bucket bucket : buckets.list()) {
            writes.deleteRange(Table.LOG, Rows.bounds(bucket.id(), span));
        }
    }

    private void saveBookkeeping(Engine.Writes writes) {
        threshold.save(writes);
        buckets.save(writes);
    }
}
