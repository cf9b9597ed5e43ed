package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The form of {@link SyncedEnd}'s file that release 0.7.1 reads: two notes of how far the log was synced. They are written
 * in turn, each after a batch is on disk, which costs a second wait. So a crash can tear only one, and then the log goes
 * on beyond the other.
 */
final class EndNotes {
    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

    /** In a sector of its own, also on a disk with large ones. Up to release 0.7.0, the file has only the first note. */
    private static final int SECOND_OFFSET = ParitySums.SECTOR_BYTES;

    private int nextOffset;
    private long noted;

    /** The notes as a start finds them. */
    record Found(long first, long second) {
        static Found in(ByteBuffer file) {
            return new Found(read(file, 0), read(file, SECOND_OFFSET));
        }

        long synced() {
            return Math.max(first, second);
        }

        /** Whether no batch behind the log's end can have been acknowledged. */
        boolean showsNoBatchAt(long end) {
            boolean mayBeTorn = synced() != SyncedEnd.UNREADABLE && end > synced();
            return mayBeTorn || Math.min(first, second) != SyncedEnd.UNREADABLE;
        }
    }

    static ByteBuffer content(long synced) {
        return ByteBuffer.allocate(SECOND_OFFSET + BYTES)
                .put(note(synced))
                .position(SECOND_OFFSET)
                .put(note(synced))
                .flip();
    }

    /** Leaves a note at each end of a synced batch, so that its loss shows even if the newer note is lost with it. */
    void enclose(LogDirectory.Writer writer, LogDirectory.File file, long start, long end) throws IOException {
        if (noted != start) {
            moveTo(writer, file, start);
        }
        moveTo(writer, file, end);
    }

    /** Call it after a new batch has been synced, which begins or ends there. */
    void moveTo(LogDirectory.Writer writer, LogDirectory.File file, long end) throws IOException {
        writer.write(file, nextOffset, note(end));
        writer.sync();
        nextOffset = SECOND_OFFSET - nextOffset;
        noted = end;
    }

    private static ByteBuffer note(long end) {
        return Checksums.putTrailer(
                        ByteBuffer.allocate(BYTES).putInt(FORMAT_VERSION).putLong(end))
                .flip();
    }

    private static long read(ByteBuffer file, int offset) {
        if (file.limit() < offset + BYTES) {
            return SyncedEnd.UNREADABLE;
        }
        ByteBuffer bytes = file.slice(offset, BYTES);
        return Checksums.trailerMatches(bytes, BYTES) && bytes.getInt() == FORMAT_VERSION
                ? bytes.getLong()
                : SyncedEnd.UNREADABLE;
    }
}
