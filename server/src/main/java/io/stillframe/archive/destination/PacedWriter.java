package io.stillframe.archive.destination;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes one file in slices, with a sync and a pause between them. Another fsync on the same disk, such as the log's,
 * then waits behind one slice, and not behind whole files from every slot.
 */
final class PacedWriter {
    /** A write that hangs keeps its bytes on the heap. */
    private static final int WRITE_BYTES = 256 << 10;

    private final FileChannel file;
    private final UploadPace pace;
    private final List<ByteBuffer> slice = new ArrayList<>();
    private long addedBytes;
    private long writtenBytes;

    PacedWriter(FileChannel file, long bytesPerSecond) {
        this.file = file;
        this.pace = new UploadPace(bytesPerSecond);
    }

    /** The caller syncs the last slice. */
    void write(List<byte[]> parts) throws IOException {
        for (byte[] part : parts) {
            if (pace.endsSlice(addedBytes)) {
                writeSlice();
                file.force(false);
                pace.awaitNextSlice(writtenBytes);
            }
            slice.add(ByteBuffer.wrap(part));
            addedBytes += part.length;
            if (addedBytes - writtenBytes >= WRITE_BYTES) {
                writeSlice();
            }
        }
        writeSlice();
    }

    private void writeSlice() throws IOException {
        ByteBuffer[] buffers = slice.toArray(ByteBuffer[]::new);
        while (writtenBytes < addedBytes) {
            writtenBytes += file.write(buffers);
        }
        slice.clear();
    }
}
