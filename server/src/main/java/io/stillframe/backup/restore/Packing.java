package io.stillframe.backup.restore;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.work.Totals;
import io.stillframe.environment.Courtesy;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Span;
import io.stillframe.storage.run.Parcel;
import io.stillframe.storage.run.ParcelWriter;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Packs one parcel, and cuts its file into parts of exactly the sizes asked for. One thread at a time uses it. */
final class Packing {
    /** Counts for a row's header, so that a step of tiny rows is not huge. */
    private static final int ROW_OVERHEAD_BYTES = 16;

    /** Of rows. Their packed bytes are moved on while they are still in the processor's cache. */
    private static final int BATCH_BYTES = 64 << 10;

    private final ParcelWriter writer;
    private final Span range;
    private final BooleanSupplier hasCompany;

    /** Taken from the writer, but in no part yet. The writer must not be used until they are. */
    private ByteBuffer packed = ByteBuffer.allocate(0);

    private @Nullable Parcel sealed;
    private long versions;
    private long logicalBytes;

    /** Giving way wakes a loop every half millisecond, so it does that only while it has company. */
    Packing(ParcelWriter writer, Span range, BooleanSupplier hasCompany) {
        this.hasCompany = hasCompany;
        this.writer = writer;
        this.range = range;
    }

    /**
     * Adds to the part until it is full, the file has ended, or about this many bytes of rows have been read.
     *
     * @param overdue ends the parcel after a few more rows
     */
    void fill(ByteBuffer part, VersionSource rows, int rowBytes, boolean overdue) {
        long weightMax = weight() + rowBytes;
        moveTo(part);
        while (part.hasRemaining() && sealed == null && weight() < weightMax) {
            long batchEnd = Math.min(weightMax, weight() + BATCH_BYTES);
            rows.offerTo(row -> weight() < batchEnd && tryAdd(row));
            if (overdue || !hasRoomFor(rows.peek())) {
                sealed = writer.finish();
            }
            packed = writer.takePart();
            moveTo(part);
            if (hasCompany.getAsBoolean()) {
                Courtesy.giveWay();
            }
        }
    }

    /** Null until the file's last byte is in a part. */
    @Nullable
    Parcel finished() {
        return packed.hasRemaining() ? null : sealed;
    }

    Totals totals() {
        return new Totals(versions, logicalBytes, 0, 0);
    }

    private void moveTo(ByteBuffer part) {
        int bytes = Math.min(packed.remaining(), part.remaining());
        part.put(packed.slice(packed.position(), bytes));
        packed.position(packed.position() + bytes);
    }

    private boolean hasRoomFor(@Nullable VersionView row) {
        return row != null && row.isBeforeEndOf(range) && !writer.isFull();
    }

    private long weight() {
        return logicalBytes + versions * ROW_OVERHEAD_BYTES;
    }

    private boolean tryAdd(VersionView row) {
        if (!hasRoomFor(row)) {
            return false;
        }
        writer.add(row);
        versions++;
        logicalBytes += row.logicalBytes();
        return true;
    }
}
