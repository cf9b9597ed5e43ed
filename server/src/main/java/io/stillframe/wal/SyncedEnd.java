package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches, and keeps the file that shows how far the log was synced. A log whose end was wiped looks like one
 * whose last write was torn, and only this file tells them apart. It holds an {@link EndCopy}, or {@link EndNotes} while
 * the node may still go back to 0.7.1. Every method blocks.
 */
final class SyncedEnd {
    static final long UNREADABLE = -1;

    private static final String NAME = "synced-to";
    private static final String DRAFT = NAME + ".new";

    /** An operator makes this file to accept the log's end as it is found, for one start. */
    private static final String EXCUSE = NAME + ".lost";

    private final LogDirectory directory;
    private final WalOptions options;
    private final LogDirectory.Writer writer;
    private final EndNotes notes = new EndNotes();
    private @Nullable EndCopy copy;
    private LogDirectory.File file;

    /** What the last run left. A file that is missing, or has nothing sound in it, is a pair of unreadable notes. */
    record Found(EndNotes.Found notes, @Nullable FoundCopy copy) {
        static Found in(LogDirectory directory) throws IOException {
            ByteBuffer content = ByteBuffer.allocate(0);
            if (directory.list().contains(NAME)) {
                LogDirectory.File file = directory.open(NAME);
                content = file.read(0, (int) Math.min(file.size(), EndCopy.RING_BYTES_MAX));
                file.close();
            }
            FoundCopy copy = new FoundCopy(content);
            return new Found(EndNotes.Found.in(content), copy.synced() == UNREADABLE ? null : copy);
        }

        /** Earlier releases may leave the file missing or torn, so after them that proves nothing. */
        void requireReached(LogDirectory directory, Recovery.Result log, Wal.Past past) throws IOException {
            long end = log.end();
            long synced = copy == null ? notes.synced() : copy.synced();
            if (end < synced) {
                throw new DamagedLogException("it ends at byte " + end + ", and had been synced up to " + synced);
            }
            boolean required = (copy != null || past == Wal.Past.THIS_RELEASE)
                    && !directory.list().contains(EXCUSE);
            if (required && !showsNoBatchBehind(log)) {
                throw new DamagedLogException(NAME + " is missing or unreadable, so the log may have lost its end");
            }
        }

        private boolean showsNoBatchBehind(Recovery.Result log) {
            if (copy == null) {
                return notes.showsNoBatchAt(log.end());
            }
            return !log.segments().isEmpty()
                    && copy.showsNoBatchAt(log.end(), log.segments().getLast().source());
        }
    }

    /** Writes the file anew, in the form that it had. The log must be on disk up to {@code end}. */
    SyncedEnd(LogDirectory directory, WalOptions options, Found found, long end) throws IOException {
        this.directory = directory;
        this.options = options;
        writer = directory.newWriter();
        copy = found.copy() == null ? null : new EndCopy(options, end);
        file = replace(directory, writer, copy == null ? EndNotes.content(end) : copy.content());
        if (directory.list().contains(EXCUSE)) {
            directory.delete(EXCUSE);
            directory.sync();
        }
    }

    /** Changes to the copy, for good. The log must be on disk up to {@code end}. */
    void keepCopy(long end) throws IOException {
        if (copy == null) {
            copy = new EndCopy(options, end);
            file.close();
            file = replace(directory, writer, copy.content());
        }
    }

    /** Writes the empty batch with which a run begins. */
    void writeFirst(LogSegment segment, long location, ByteBuffer batch) throws IOException {
        if (copy != null) {
            copy.write(writer, file, segment, location, batch);
        } else {
            segment.write(writer, location, batch);
            writer.sync();
        }
    }

    /** The loss of a batch that is not {@code needed} need not show. */
    void write(LogSegment segment, long location, ByteBuffer batch, boolean needed) throws IOException {
        writeFirst(segment, location, batch);
        if (copy == null && needed) {
            notes.enclose(writer, file, location, location + batch.limit());
        } else if (copy == null) {
            notes.moveTo(writer, file, location);
        }
    }

    private static LogDirectory.File replace(LogDirectory directory, LogDirectory.Writer writer, ByteBuffer content)
            throws IOException {
        if (directory.list().contains(DRAFT)) {
            // It may be longer, and the ring's size is the file's.
            directory.delete(DRAFT);
            directory.sync();
        }
        LogDirectory.File draft = directory.open(DRAFT);
        writer.write(draft, 0, content);
        writer.sync();
        draft.close();
        directory.rename(DRAFT, NAME);
        directory.sync();
        return directory.open(NAME);
    }
}
