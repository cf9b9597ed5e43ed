package io.stillframe.range.replica;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that anyone knows of one leader's writes in flight: those that it has logged, and its store does not show yet.
 *
 * <p>A write's <i>mark</i> is the stamp of the entry before it, plus one. That is known before the clock is read, and the
 * write has been applied once the replica has applied up to its mark. <b>A write is marked before it is stamped,</b> so a
 * reader that finds no mark knows that the write will be stamped above the time at which it looked.
 *
 * <p>Only the range loop changes marks. Any thread may read them, and must look at the replica's view afterwards: marks
 * are forgotten once a view without a lease is out. See {@code journal/one-order.md}.
 */
public final class WriteMarks {
    private static final long BEING_STAMPED = Long.MAX_VALUE;

    private final MarkTable table;
    private volatile long newestMark;
    private volatile long anyKeyMark;
    private volatile long newestStamp;
    private volatile long newestPrepare;

    /** The hashes of keys whose writes must wait; null while there are none. */
    private @Nullable Set<Integer> reserved;

    /** The spans of the loads that are being checked for repeats, or are in flight. */
    private final List<Span> loads = new ArrayList<>();

    WriteMarks(MarkTable table) {
        this.table = table;
    }

    /** The clock may be read for the write's stamp only after this. */
    void mark(Footprint write, long previousStamp) {
        long mark = previousStamp + 1;
        if (write == Footprint.ANY_KEY) {
            anyKeyMark = mark;
        }
        for (int hash : write.hashes) {
            table.raise(hash, mark);
        }
        newestMark = mark;
        newestStamp = BEING_STAMPED;
    }

    /** For the range loop. The write that was marked last is a transaction's prepare. */
    public void onPrepared() {
        newestPrepare = newestMark;
    }

    /** At or above the mark of every prepare that this leader has logged. */
    public long newestPrepare() {
        return newestPrepare;
    }

    void onStamped(long stamp) {
        newestStamp = stamp;
    }

    /** The writes may be overwritten by entries with lower stamps. The next lease begins after whatever is left of them. */
    void forget() {
        newestMark = 0;
    }

    /** At or above the mark of every write in flight. */
    public long newest() {
        return newestMark;
    }

    /** At or above the mark of every write of the key that is in flight, and no higher than {@link #newest}. */
    public long of(Key key) {
        return of(key.hashCode(), newestMark);
    }

    /** The same for several keys. */
    public long of(Footprint keys) {
        long newest = newestMark;
        long highest = 0;
        for (int hash : keys.hashes) {
            highest = Math.max(highest, of(hash, newest));
        }
        return highest;
    }

    /** A slot may hold another range's mark, which this one might never reach. */
    private long of(int keyHash, long newest) {
        return Math.min(newest, Math.max(anyKeyMark, table.get(keyHash)));
    }

    /**
     * No write is stamped between this and the time of asking.
     *
     * @param upperBound on cluster time, read before this call
     */
    public long newestStamp(long upperBound) {
        long stamp = newestStamp;
        return stamp == BEING_STAMPED ? upperBound : stamp;
    }

    /** Any thread. False while another load may yet write in the span, since the store would not show its rows. */
    public synchronized boolean tryBeginLoad(Span span) {
        return loads.stream().noneMatch(span::overlaps) && loads.add(span);
    }

    /** Any thread, once the load has been applied or given up. */
    public synchronized void endLoad(Span span) {
        loads.remove(span);
    }

    /** For the range loop. Whether the write has to wait for a reservation to end. */
    public boolean isReserved(Footprint write) {
        if (reserved != null) {
            for (int hash : write.hashes) {
                if (reserved.contains(hash)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** For the range loop. Holds back other writes of the keys. Reservations never overlap, so none waits for another. */
    public boolean tryReserve(Footprint keys) {
        if (isReserved(keys)) {
            return false;
        }
        reserved = reserved == null ? new HashSet<>() : reserved;
        for (int hash : keys.hashes) {
            reserved.add(hash);
        }
        return true;
    }

    /** For the range loop, once for each reservation. */
    public void release(Footprint keys) {
        if (reserved != null) {
            for (int hash : keys.hashes) {
                reserved.remove(hash);
            }
            reserved = reserved.isEmpty() ? null : reserved;
        }
    }
}
