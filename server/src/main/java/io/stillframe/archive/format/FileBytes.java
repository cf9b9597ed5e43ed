package io.stillframe.archive.format;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One file's contents. */
@FunctionalInterface
public interface FileBytes {
    /** As {@link Destination#read}. */
    byte @Nullable [] read(long offset, int length);

    /** The same file, past any cache, which may hold a bad download. */
    default FileBytes uncached() {
        return this;
    }

    /** Reads a stretch of the file now, and answers reads that start within it from memory. */
    default FileBytes holding(long start, int bytes) {
        byte[] held = read(start, bytes);
        return held == null ? (_, _) -> null : of(held, start);
    }

    /** A stretch of a file that is in memory. */
    static FileBytes of(byte[] held, long start) {
        return (offset, length) -> Arrays.copyOfRange(held, (int) Math.min(offset - start, held.length), (int)
                Math.min(offset - start + length, held.length));
    }
}
