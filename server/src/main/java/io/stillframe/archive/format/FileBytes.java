package io.stillframe.archive.format;

import io.stillframe.archive.destination.Fetched;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One file's contents. */
@FunctionalInterface
public interface FileBytes {
    /** As {@link Destination#read}. */
    byte @Nullable [] read(long offset, int length);

    /** The same for a caller that may release the bytes. */
    default @Nullable Fetched fetch(long offset, int length) {
        return Fetched.of(read(offset, length));
    }

    /** Reads that start at or after the offset go to the other. */
    default FileBytes until(long otherFrom, FileBytes other) {
        FileBytes first = this;
        return new FileBytes() {
            @Override
            public byte @Nullable [] read(long offset, int length) {
                return (offset >= otherFrom ? other : first).read(offset, length);
            }

            @Override
            public @Nullable Fetched fetch(long offset, int length) {
                return (offset >= otherFrom ? other : first).fetch(offset, length);
            }
        };
    }

    /** The same file, past any cache, which may hold a bad download. */
    default FileBytes uncached() {
        return this;
    }

    /** Reads a stretch of the file now, and answers reads that start within it from memory. */
    default FileBytes holding(long start, int bytes) {
        Fetched held = Fetched.of(read(start, bytes));
        return held == null ? (_, _) -> null : of(held, start);
    }

    /** A stretch of a file that is in memory. */
    static FileBytes of(Fetched held, long start) {
        return (offset, length) -> Arrays.copyOfRange(held.array(), (int) Math.min(offset - start, held.length()), (int)
                Math.min(offset - start + length, held.length()));
    }
}
