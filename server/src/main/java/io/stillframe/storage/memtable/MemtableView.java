package io.stillframe.storage.memtable;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.Stretches;
import io.stillframe.storage.run.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a memtable held at the end of one batch, with the other changes that arrived beside its rows.
 *
 * @param arrivedBefore the {@link #arrival} of the table before it
 * @param oldest the lowest timestamp of any row
 * @param newest the highest
 * @param parcels those that were ingested meanwhile. They lie just beneath the rows and the clears
 */
public record MemtableView(
        Memtable table,
        long arrivedBefore,
        int rows,
        int lastAddress,
        long oldest,
        long newest,
        List<Clear> clears,
        Run parcels,
        @Nullable SystemChange system,
        Run.Origin origin) {
    private static final int SAMPLES_MAX = 1024;

    /** Hides the rows in all older layers, and in this table up to the address. */
    public record Clear(Clearing rows, int throughAddress) {}

    /** How many rows, clears and parcels the store has taken since it was opened, up to the last one here. */
    public long arrival() {
        return arrivedBefore + rows + clears.size() + parcels.slices().size();
    }

    /** An arrival up to which this table holds nothing after the timestamp. */
    public long arrivalUpTo(long timestamp) {
        if (parcels.newest() > timestamp) {
            return arrivedBefore;
        }
        return newest <= timestamp ? arrivedBefore + rows : arrivedBefore + table.rowsBeforeAnyAfter(timestamp, rows);
    }

    public boolean isEmpty() {
        return rows == 0 && !changesSpans() && system == null;
    }

    /** Whether it has clears or parcels, which are worth flushing soon although they take no memory. */
    public boolean changesSpans() {
        return !clears.isEmpty() || !parcels.isEmpty();
    }

    /** Whether a clear or a parcel may have changed the key. */
    public boolean changesSpanOf(Key key) {
        return parcels.covers(key)
                || clears.stream().anyMatch(clear -> clear.rows().span().contains(key));
    }

    /** Older layers' versions of the key count only up to this timestamp. */
    public long ceilingOf(Key key) {
        long ceiling = Long.MAX_VALUE;
        for (int i = 0; i < clears.size(); i++) {
            Clearing cleared = clears.get(i).rows();
            ceiling = cleared.span().contains(key) ? Math.min(ceiling, cleared.after()) : ceiling;
        }
        return ceiling;
    }

    /** Whether a parcel, or a clear that leaves older versions, may have changed which stored version of the key is its newest. */
    public boolean outdatesCacheOf(Key key) {
        long ceiling = ceilingOf(key);
        return parcels.covers(key) || (ceiling > 0 && ceiling < Long.MAX_VALUE);
    }

    /** The key's newest version at or before the timestamp, or null if only older layers can tell, up to {@link #ceilingOf}. */
    public @Nullable Version find(Key key, long hash, long asOf) {
        int address = asOf < oldest ? Memtable.NONE : table.find(key, hash, lastAddress, asOf);
        long bound = asOf;
        for (int i = clears.size() - 1; i >= 0; i--) {
            Clearing cleared = clears.get(i).rows();
            if (address <= clears.get(i).throughAddress() && cleared.span().contains(key)) {
                if (cleared.takesAll()) {
                    return Version.absent(key);
                }
                bound = Math.min(bound, cleared.after());
                address = table.find(key, hash, address, bound);
            }
        }
        if (address != Memtable.NONE) {
            return Row.version(table.arena().data(address), Arena.offset(address), key);
        }
        return parcels.isEmpty() ? null : parcels.find(new Cursor(key, bound), hash);
    }

    boolean isCleared(int address) {
        return isCleared(address, false);
    }

    /** Whether the row was cleared with all its key's versions, so that later rows may have lower timestamps. */
    boolean isClearedWithItsKey(int address) {
        return isCleared(address, true);
    }

    private boolean isCleared(int address, boolean withItsKey) {
        for (int i = 0; i < clears.size(); i++) {
            Clearing cleared = clears.get(i).rows();
            if (address <= clears.get(i).throughAddress()
                    && (!withItsKey || cleared.takesAll())
                    && cleared.takes(table.arena().data(address), Arena.offset(address))) {
                return true;
            }
        }
        return false;
    }

    public List<Clearing> clearings() {
        return clears.stream().map(Clear::rows).toList();
    }

    /** Its rows, in the interval that the function gives for those up to each arrival. */
    public List<RowSource> sources(LongFunction<Interval> intervals, Selection selection) {
        List<RowSource> sources = new ArrayList<>();
        if (rows > 0 && selection.mayUse(oldest, newest)) {
            long arrival = arrivedBefore;
            for (int[] piece : table.sortedPieces(rows, selection.to())) {
                arrival += piece.length;
                // Parcels lie beneath the rows whenever they came, and must not be read without them.
                Interval interval = intervals.apply(parcels.slices().isEmpty() ? arrival : arrival());
                sources.add(new MemtableRows(this, piece, interval, selection));
            }
        }
        return sources;
    }

    /** Its rows, for reading backwards. */
    public List<Stretches> stretches(Selection selection) {
        List<Stretches> pieces = new ArrayList<>();
        if (rows > 0 && selection.mayUse(oldest, newest)) {
            table.sortedPieces(rows, selection.to())
                    .forEach(piece -> pieces.add(new PieceStretches(this, piece, selection)));
        }
        return pieces;
    }

    /** One sorted source, which is faster to read to its end than the pieces. */
    public RowSource allRows() {
        return new MemtableRows(this, table.sorted(rows), Interval.ALL, Selection.EVERYTHING);
    }

    public long estimateBytes(Span span) {
        // An odd stride does not fall into step with writers that take turns.
        int stride = (rows / SAMPLES_MAX) | 1;
        long bytes = 0;
        for (int row = 0; row < rows; row += stride) {
            int address = table.address(row);
            byte[] data = table.arena().data(address);
            if (Row.isWithin(data, Arena.offset(address), span) && !isCleared(address)) {
                bytes += Row.bytes(data, Arena.offset(address));
            }
        }
        return bytes * stride + parcels.estimateBytes(Interval.of(span));
    }
}
