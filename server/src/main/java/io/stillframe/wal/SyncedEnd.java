package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A file that says how far the log was synced. A log whose end was wiped looks like one whose last write was torn, and
 * only this tells them apart. Each move costs a sync.
 *
 * <p>Its two notes are written in turn, each after a batch is on disk. So a crash can tear only one, and then the log
 * goes on beyond the other. Anything else is damage.
 */
final class SyncedEnd {
    private static final String NAME = "synced-to";
    private static final String DRAFT = NAME + ".new";

    /** An operator makes this file to accept the log's end as it is found, for one start. */
    private static final String EXCUSE = NAME + ".lost";

    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;
    private static final long UNREADABLE = -1;

    /** In a sector of its own, also on a disk with large ones. Up to release 0.7.0, the file has only the first note. */
    private static final int SECOND_OFFSET = ParitySums.SECTOR_BYTES;

    private final LogDirectory.File file;
    private final LogDirectory.Writer writer;
    private int nextOffset;
    private long noted;

    /** Blocks. The log must be on disk up to {@code end}. */
    SyncedEnd(LogDirectory directory, long end) throws IOException {
        LogDirectory.File draft = directory.open(DRAFT);
        ByteBuffer both = ByteBuffer.allocate(SECOND_OFFSET + BYTES);
        draft.write(
                0, both.put(note(end)).position(SECOND_OFFSET).put(note(end)).flip());
        draft.sync();
        draft.close();
        directory.rename(DRAFT, NAME);
        directory.sync();
        if (directory.list().contains(EXCUSE)) {
            directory.delete(EXCUSE);
            directory.sync();
        }
        file = directory.open(NAME);
        writer = directory.newWriter();
    }

    /** Earlier releases may leave the file missing or torn, so after them that proves nothing. */
    static void requireReached(LogDirectory directory, long end, Wal.Past past) throws IOException {
        long first = UNREADABLE;
        long second = UNREADABLE;
        if (directory.list().contains(NAME)) {
            LogDirectory.File found = directory.open(NAME);
            first = read(found, 0);
            second = read(found, SECOND_OFFSET);
            found.close();
        }
        long synced = Math.max(first, second);
        if (end < synced) {
            throw new DamagedLogException("it ends at byte " + end + ", and had been synced up to " + synced);
        }
        boolean mayBeTorn = synced != UNREADABLE && end > synced;
        boolean required = past == Wal.Past.THIS_RELEASE && !directory.list().contains(EXCUSE);
        if (required && Math.min(first, second) == UNREADABLE && !mayBeTorn) {
            throw new DamagedLogException(NAME + " is missing or unreadable, so the log may have lost its end");
        }
    }

    /** Blocks until the batch is on disk. The loss of one that is not {@code needed} is no damage. */
    void write(LogSegment segment, long location, ByteBuffer batch, boolean needed) throws IOException {
        segment.write(writer, location, batch);
        writer.sync();
        if (needed) {
            enclose(location, location + batch.limit());
        } else {
            moveTo(location);
        }
    }

    /** Call it after a new batch has been synced, which begins or ends there. */
    private void moveTo(long end) throws IOException {
        writer.write(file, nextOffset, note(end));
        writer.sync();
        nextOffset = SECOND_OFFSET - nextOffset;
        noted = end;
    }

    /** Leaves a note at each end of a new batch, so that its loss shows even if the newer note is lost with it. */
    private void enclose(long start, long end) throws IOException {
        if (noted != start) {
            moveTo(start);
        }
        moveTo(end);
    }

    private static ByteBuffer note(long end) {
        return Checksums.putTrailer(
                        ByteBuffer.allocate(BYTES).putInt(FORMAT_VERSION).putLong(end))
                .flip();
    }

    private static long read(LogDirectory.File file, int offset) throws IOException {
        ByteBuffer bytes = file.read(offset, BYTES);
        return Checksums.trailerMatches(bytes, BYTES) && bytes.getInt() == FORMAT_VERSION
                ? bytes.getLong()
                : UNREADABLE;
    }
}
