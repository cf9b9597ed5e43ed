package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A file that says how far the log was synced. A log whose end was wiped looks like one whose last write was torn, and
 * where no peer has the entries, only this tells them apart. Each move costs a sync.
 */
final class SyncedEnd {
    private static final String NAME = "synced-to";
    private static final int FORMAT_VERSION = 1;
    private static final int BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

    private final LogDirectory directory;
    private LogDirectory.@Nullable File file;

    SyncedEnd(LogDirectory directory) {
        this.directory = directory;
    }

    /** A file that is missing or torn proves nothing. */
    void requireReached(long end) throws IOException {
        if (!directory.list().contains(NAME)) {
            return;
        }
        LogDirectory.File found = directory.open(NAME);
        ByteBuffer bytes = found.read(0, BYTES);
        found.close();
        long synced = Checksums.trailerMatches(bytes, BYTES) && bytes.getInt() == FORMAT_VERSION ? bytes.getLong() : 0;
        if (end < synced) {
            throw new DamagedLogException("it ends at byte " + end + ", and had been synced up to " + synced);
        }
    }

    /** Blocks. Call it once the log is on disk up to there. */
    void moveTo(long end) throws IOException {
        if (file == null) {
            file = directory.open(NAME);
            directory.sync();
        }
        ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(FORMAT_VERSION).putLong(end);
        file.write(0, Checksums.putTrailer(bytes).flip());
        file.sync();
    }
}
