package io.stillframe.storage.compact;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.SegmentWriter;
import java.util.function.Predicate;

/**
 * Copies a compaction's rows without the garbage. Of a key's versions at or below the GC threshold only the newest can
 * be read. If that is a delete it goes too, unless something older may lie beneath it.
 *
 * <p>So does a value whose deadline is at or below the threshold. If that must stay to hide an older one, it loses its bytes
 * but keeps its deadline, which tells a watch when the key went.
 */
final class GarbageFilter {
    private final MergedRows rows;
    private final KeptHistory kept;
    private final ExpiryGuard guard;
    private final Predicate<Key> mayLieBeneath;
    private final Cursor start;
    private final Bytes newest = new Bytes();
    private long dropped;
    private long bytesRead;

    /** Earlier steps took what comes before {@code start}, which may include versions of its key. */
    GarbageFilter(MergedRows rows, KeptHistory kept, ExpiryGuard guard, Predicate<Key> mayLieBeneath, Cursor start) {
        this.rows = rows;
        this.kept = kept;
        this.guard = guard;
        this.mayLieBeneath = mayLieBeneath;
        this.start = start;
    }

    long dropped() {
        return dropped;
    }

    long bytesRead() {
        return bytesRead;
    }

    /** Takes the present row, or all of its key's that are at or below the threshold. */
    void copyNext(SegmentWriter writer) {
        long threshold = kept.thresholdAt(rows);
        if (rows.timestamp() <= threshold) {
            copyNewestOld(writer, threshold);
        } else {
            bytesRead += rows.rowBytes();
            writer.add(rows);
            rows.next();
        }
    }

    private void copyNewestOld(SegmentWriter writer, long threshold) {
        long key = rows.keyNumber();
        while (rows.hasRow() && rows.keyNumber() == key && rows.timestamp() <= threshold) {
            RowSource row = rows.whole();
            newest.truncate(0);
            newest.append(row.data(), row.at(), row.rowBytes());
            bytesRead += newest.size();
            dropped++;
            rows.next();
        }
        long expires = Row.expires(newest.array(), 0);
        boolean expired =
                Version.hasExpired(expires, threshold) && guard.mayCollect(Row.key(newest.array(), 0), expires);
        if (expired) {
            newest.truncate(Row.emptyExpired(newest.array(), 0));
        }
        if ((!expired && Row.valueLength(newest.array(), 0) >= 0) || hidesSomething(Row.key(newest.array(), 0))) {
            writer.add(newest.array(), 0);
            dropped--;
        }
    }

    private boolean hidesSomething(Key deleted) {
        return (start.afterTimestamp() > 0 && start.key().equals(deleted)) || mayLieBeneath.test(deleted);
    }
}
