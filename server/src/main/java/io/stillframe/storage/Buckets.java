package io.stillframe.storage;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log's buckets, oldest first, and which one a version goes to. The writer owns this; anyone may {@link #list}.
 *
 * <p>Invariant: a key's later version is never in an earlier bucket, so folding them in order needs no comparisons.
 * The bucket being folded takes no writes. A version that arrives late for it, or for one already gone, goes to a new
 * bucket that stands in for all that time, and is folded next.
 */
final class Buckets {
    private static final byte[] LIST_ROW = Rows.bookkeeping("buckets");
    private static final byte[] OPEN_ROW = Rows.bookkeeping("open");
    private static final byte[] FOLD_ROW = Rows.bookkeeping("fold");

    private final BucketPolicy policy;

    /** Replaced, never changed. A bucket is listed before its first row is written, and until its last is gone. */
    private volatile List<Bucket> list = List.of();

    private long nextId = 1;
    private long closedThrough;
    private boolean listUnsaved;

    private long openBytes;
    private long openedAt;
    private long newest;

    /** The next log row to fold, or null if the oldest bucket still takes writes. */
    private byte @Nullable [] foldPosition;

    /** A bucket that no longer takes writes, and the first of its rows that is not yet folded. */
    record Fold(Bucket bucket, byte[] position) {}

    Buckets(Engine.View stored, BucketPolicy policy) {
        this.policy = policy;
        byte[] savedList = stored.get(Table.SYSTEM, LIST_ROW);
        if (savedList != null) {
            ByteReader in = new ByteReader(savedList);
            nextId = in.readLong();
            closedThrough = in.readLong();
            list = List.copyOf(in.readList(item -> new Bucket(item.readLong(), item.readLong(), item.readLong())));
        }
        byte[] savedOpen = stored.get(Table.SYSTEM, OPEN_ROW);
        if (savedOpen != null) {
            ByteReader in = new ByteReader(savedOpen);
            openBytes = in.readLong();
            openedAt = in.readLong();
            newest = in.readLong();
        }
        foldPosition = stored.get(Table.SYSTEM, FOLD_ROW);
    }

    List<Bucket> list() {
        return list;
    }

    /** The id of the bucket that takes this version. The write must include {@link #save}. */
    long place(long timestamp, int bytes) {
        if (timestamp <= closedThrough) {
            return placeLate(timestamp);
        }
        if (timestamp > newest && hasOpen()) {
            var contents = new BucketPolicy.Contents(openBytes, openedAt, newest);
            if (policy.shouldClose(contents, timestamp, list.size())) {
                closeOpen();
            }
        }
        if (!hasOpen()) {
            insert(list.size(), closedThrough + 1, Bucket.OPEN);
            openBytes = 0;
            openedAt = timestamp;
            policy.onOpened(timestamp);
        }
        openBytes += bytes;
        newest = Math.max(newest, timestamp);
        return list.getLast().id();
    }

    /** The fold in progress, or a new one if the oldest bucket lies wholly at or below the threshold. */
    @Nullable
    Fold foldBelow(long threshold) {
        if (list.isEmpty()) {
            return null;
        }
        if (list.getFirst().isOpen() && openedAt <= threshold) {
            closeOpen();
        }
        Bucket oldest = list.getFirst();
        if (foldPosition == null && oldest.last() <= threshold) {
            foldPosition = rowsOf(oldest).start();
        }
        return foldPosition == null ? null : new Fold(oldest, foldPosition);
    }

    void advanceFold(Engine.Writes writes, byte[] position) {
        foldPosition = position;
        writes.put(Table.SYSTEM, FOLD_ROW, position);
    }

    /** Commits the removal of the bucket that has been folded. */
    void dropFolded(Engine.Writes writes) {
        List<Bucket> rest = List.copyOf(list.subList(1, list.size()));
        writes.deleteRange(Table.LOG, rowsOf(list.getFirst()));
        writes.delete(Table.SYSTEM, FOLD_ROW);
        writes.put(Table.SYSTEM, LIST_ROW, encode(rest));
        writes.commit();
        list = rest;
        foldPosition = null;
    }

    /** The part of the log below every listed bucket. */
    Engine.Bounds droppedRows() {
        return Rows.sections(0, list.stream().mapToLong(Bucket::id).min().orElse(nextId));
    }

    void save(Engine.Writes writes) {
        if (listUnsaved) {
            writes.put(Table.SYSTEM, LIST_ROW, encode(list));
            listUnsaved = false;
        }
        ByteWriter open = new ByteWriter(3 * Long.BYTES);
        writes.put(
                Table.SYSTEM,
                OPEN_ROW,
                open.writeLong(openBytes).writeLong(openedAt).writeLong(newest).toBytes());
    }

    static Engine.Bounds rowsOf(Bucket bucket) {
        return Rows.sections(bucket.id(), bucket.id() + 1);
    }

    private long placeLate(long timestamp) {
        int firstWritable = foldPosition == null ? 0 : 1;
        for (int i = list.size() - 1; i >= firstWritable; i--) {
            if (list.get(i).first() <= timestamp) {
                return list.get(i).id();
            }
        }
        long last = firstWritable < list.size() ? list.get(firstWritable).first() - 1 : closedThrough;
        return insert(firstWritable, 0, last);
    }

    private boolean hasOpen() {
        return !list.isEmpty() && list.getLast().isOpen();
    }

    private void closeOpen() {
        List<Bucket> changed = new ArrayList<>(list);
        Bucket open = changed.removeLast();
        changed.add(new Bucket(open.id(), open.first(), newest));
        closedThrough = newest;
        publish(changed);
    }

    private long insert(int index, long first, long last) {
        List<Bucket> changed = new ArrayList<>(list);
        changed.add(index, new Bucket(nextId, first, last));
        publish(changed);
        return nextId++;
    }

    private void publish(List<Bucket> changed) {
        list = List.copyOf(changed);
        listUnsaved = true;
    }

    private byte[] encode(List<Bucket> buckets) {
        return new ByteWriter(256)
                .writeLong(nextId)
                .writeLong(closedThrough)
                .writeList(
                        buckets,
                        (out, bucket) -> out.writeLong(bucket.id())
                                .writeLong(bucket.first())
                                .writeLong(bucket.last()))
                .toBytes();
    }
}
