package io.stillframe.storage.row;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;

/** EngineRows in the order of key and then timestamp. A source starts at its first row, and only moves forwards. */
public abstract class RowSource implements AutoCloseable {
    private static final int EXHAUSTED = -1;

    private byte[] data = Bytes.NONE;
    private int at = EXHAUSTED;

    public abstract void next();

    /** Moves to the first row after the position, unless it is beyond that already. */
    public abstract void skipTo(Cursor position);

    /**
     * Moves on to a later row of the present key, if that is cheap, but not past the bound, which the present row must
     * be at or before. Gives the bytes of the rows that it had to read on the way.
     */
    public long skipOverwritten(long bound) {
        return 0;
    }

    /**
     * Where the rows end that lie back to back in {@link #data} from the present one on, whole and in this source's order.
     * A source that does not keep rows so gives 0.
     */
    public int endOfAdjacentRows() {
        return 0;
    }

    /** Moves on to a row that starts before {@link #endOfAdjacentRows}. */
    public void moveToAdjacent(int rowAt) {
        land(data, rowAt);
    }

    /** A source whose present row is this one's, with its value. Until this is called, the value may not have been read. */
    public RowSource whole() {
        return this;
    }

    @Override
    public void close() {}

    /** The present row as a version, given its key. */
    public final Version version(Key key) {
        RowSource row = whole();
        return Row.version(row.data, row.at, key);
    }

    public final boolean hasRow() {
        return at != EXHAUSTED;
    }

    /** The array that holds the present {@link Row} as far as its key, until the source moves. */
    public final byte[] data() {
        return data;
    }

    public final int at() {
        return at;
    }

    public final Key key() {
        return Row.key(data, at);
    }

    public final long timestamp() {
        return Row.timestamp(data, at);
    }

    public final int rowBytes() {
        return Row.bytes(data, at);
    }

    public final int scannedBytes() {
        return Row.scannedBytes(data, at);
    }

    /** The position just before the present row, or the very end if there is none. */
    public final Cursor position() {
        return hasRow() ? new Cursor(key(), timestamp() - 1) : Interval.END;
    }

    /** Whether a skip to the position would move this source. */
    public final boolean isBehind(Cursor position) {
        return hasRow() && !Row.isAfter(data, at, position);
    }

    /** Whether another row has the present key, at or before the bound. */
    public final boolean isRepeatedIn(byte[] rows, int rowAt, long bound) {
        return Row.haveSameKey(data, at, rows, rowAt) && Row.timestamp(rows, rowAt) <= bound;
    }

    public final void land(byte[] rowData, int rowAt) {
        data = rowData;
        at = rowAt;
    }

    public final void landOn(RowSource other) {
        land(other.data, other.at);
    }

    public final void exhaust() {
        land(Bytes.NONE, EXHAUSTED);
    }
}
