package io.stillframe.importer;

import io.stillframe.backup.api.RowFormat;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Limits;
import java.nio.ByteBuffer;

/** Goes through a run's rows. It holds the present row's key but maybe not its value, so large values cost no memory. */
final class RunReader {
    static final int BUFFER_BYTES_MIN = 2 * Limits.KEY_BYTES_MAX;

    private final Run run;
    private final byte[] buffer;
    private final VersionView row = new VersionView();
    private final int sharedBytes;
    private long rank;
    private long bufferStart;
    private long bufferEnd;
    private long position;
    private long nextPosition;

    /** All keys that are ever compared must agree in the first {@code sharedBytes}. */
    RunReader(Run run, long start, int bufferBytes, int sharedBytes) {
        this.sharedBytes = sharedBytes;
        this.run = run;
        this.buffer = new byte[bufferBytes];
        this.nextPosition = start;
    }

    /** Moves to the next row, at first the one at the start. False if there is none. */
    boolean advance() {
        position = nextPosition;
        if (position == run.bytes()) {
            return false;
        }
        long keyStart = position + Run.HEADER_BYTES;
        if (keyStart > bufferEnd || keyStart + RowFormat.keyLength(buffer, offset() + Run.LINE_BYTES) > bufferEnd) {
            fill(position);
        }
        RowFormat.show(buffer, offset() + Run.LINE_BYTES, row);
        nextPosition = keyStart + row.logicalBytes();
        rank = KeyOrder.rank(buffer, row.keyAt + sharedBytes, row.keyLength - sharedBytes);
        return true;
    }

    int compareKey(RunReader other) {
        return rank == other.rank ? row.compareKey(other.row) : Long.compare(rank, other.rank);
    }

    /** Only its key may be used. */
    VersionView row() {
        return row;
    }

    long line() {
        return ByteBuffer.wrap(buffer).getLong(offset());
    }

    /** Copies the row, without its first bytes. Only {@link #advance} may follow. */
    void copyTo(ByteWriter out, int skippedBytes) {
        for (long from = position + skippedBytes; from < nextPosition; from = bufferEnd) {
            if (from == bufferEnd) {
                fill(from);
            }
            out.writeRaw(buffer, (int) (from - bufferStart), (int) (Math.min(nextPosition, bufferEnd) - from));
        }
    }

    private int offset() {
        return (int) (position - bufferStart);
    }

    private void fill(long from) {
        bufferStart = from;
        bufferEnd = Math.min(from + buffer.length, run.bytes());
        run.read(from, buffer, 0, (int) (bufferEnd - from));
    }
}
