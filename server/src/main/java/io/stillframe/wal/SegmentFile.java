package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * A file that is ready for batches. It gets its name only once its header is on disk, so a bad header is always damage.
 *
 * @param salt a random number that marks this use of the file
 * @param bytes the file's size when it was opened; writing past that is correct, but slower
 */
record SegmentFile(long sequence, long salt, long bytes, LogDirectory.File file) {
    static final int HEADER_BYTES = 28;
    static final int FORMAT_VERSION = 1;
    private static final int MAGIC = 0x5346574c; // "SFWL"

    static ByteBuffer header(long sequence, long salt) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
        header.putInt(MAGIC).putInt(FORMAT_VERSION).putLong(sequence).putLong(salt);
        return Checksums.putTrailer(header).flip();
    }

    static SegmentFile open(LogDirectory directory, String name) throws IOException {
        long sequence = sequenceOf(name);
        LogDirectory.File file = directory.open(name);
        ByteBuffer header = file.read(0, HEADER_BYTES);
        if (!Checksums.trailerMatches(header, HEADER_BYTES) || header.getInt() != MAGIC) {
            throw new DamagedLogException(name + " has no valid header");
        }
        int version = header.getInt();
        if (version != FORMAT_VERSION) {
            throw new IOException("The log in " + directory + " has format " + version
                    + ", and this release reads only " + FORMAT_VERSION + ". Run the release that wrote it.");
        }
        if (header.getLong() != sequence) {
            throw new DamagedLogException(name + " holds another segment's data");
        }
        return new SegmentFile(sequence, header.getLong(), file.size(), file);
    }

    static String name(long sequence) {
        return String.format(Locale.ROOT, "%012d.log", sequence);
    }

    /** The digits may be those of any script. */
    static long sequenceOf(String name) {
        return Long.parseLong(name.substring(0, name.indexOf('.')));
    }

    String name() {
        return name(sequence);
    }
}
