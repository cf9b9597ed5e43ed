package io.stillframe.storage.run;

import io.stillframe.environment.Courtesy;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import java.nio.ByteBuffer;

/** A segment that is handed out as it is packed, and never written here. */
final class PackedFile implements FileParts {
    private static final int ROWS_PER_COURTESY = 16;

    private final RowSource rows;
    private final SegmentWriter writer;
    private int offset;

    PackedFile(RowSource rows, StoreSizes sizes) {
        this.rows = rows;
        // The receiver numbers the file. This number only salts its checksums.
        this.writer =
                new SegmentWriter(sizes, Math.abs(Row.hashOfKey(rows.data(), rows.at()) % Integer.MAX_VALUE), null);
    }

    @Override
    public Part next(int bytes) {
        long rowBytes = 0;
        // Nothing comes out of the writer until a block has ended, and only the first part may be at offset 0.
        for (int count = 1; !isFinished() && (rowBytes < bytes || writer.untakenBytes() == 0); count++) {
            rowBytes += rows.rowBytes();
            writer.add(rows);
            rows.next();
            if (count % ROWS_PER_COURTESY == 0) {
                Courtesy.giveWay();
            }
        }
        CopiedSlice finished = isFinished() ? writer.sealAsCopy() : null;
        ByteBuffer taken = writer.takeBytes();
        Part part = new Part(offset, new byte[taken.remaining()], rowBytes, finished);
        taken.get(part.bytes());
        offset += part.bytes().length;
        return part;
    }

    private boolean isFinished() {
        return !rows.hasRow() || writer.endsBefore(rows);
    }
}
