package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads a file a chunk at a time, so that small reads near each other share a system call. */
final class FileWindow {
    private final LogDirectory.File file;
    private final int usualChunkBytes;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private long chunkOffset;

    FileWindow(LogDirectory.File file, int chunkBytes) {
        this.file = file;
        this.usualChunkBytes = chunkBytes;
    }

    /** Fewer bytes than asked for only at the end of the file. */
    ByteBuffer read(long offset, int length) throws IOException {
        return read(offset, length, usualChunkBytes);
    }

    /** The same, for a caller who knows how far it is worth reading ahead. */
    ByteBuffer read(long offset, int length, int chunkBytes) throws IOException {
        if (offset < chunkOffset || offset + length > chunkOffset + chunk.limit()) {
            // A damaged length must not decide how much memory is taken.
            long bytes = length <= chunkBytes ? chunkBytes : Math.clamp(file.size() - offset, 0, length);
            chunk = file.read(offset, (int) bytes);
            chunkOffset = offset;
        }
        int from = (int) (offset - chunkOffset);
        return chunk.slice(from, Math.min(length, chunk.limit() - from));
    }
}
