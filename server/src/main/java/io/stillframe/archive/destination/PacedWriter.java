package io.stillframe.archive.destination;

import io.stillframe.disk.DirectWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file in slices, each of which is on the disk before a pause and the next. Another fsync on the same disk, such
 * as the log's, then waits behind one slice, and not behind whole files from every slot.
 */
final class PacedWriter {
    /** A write that hangs keeps its bytes. */
    private static final int WRITE_BYTES = 384 << 10;

    private final FileChannel file;
    private final @Nullable DirectWriter direct;
    private final UploadPace pace;
    private final List<ByteBuffer> unwritten = new ArrayList<>();
    private long addedBytes;
    private long writtenBytes;

    /** Given a direct writer of the file, it needs no sync for a slice. */
    PacedWriter(FileChannel file, @Nullable DirectWriter direct, long bytesPerSecond) {
        this.file = file;
        this.direct = direct;
        this.pace = new UploadPace(bytesPerSecond);
    }

    /** Makes the file durable. */
    void write(List<ByteBuffer> parts) throws IOException {
        for (ByteBuffer part : parts) {
            if (pace.endsSlice(addedBytes)) {
                writeAdded();
                if (direct == null) {
                    file.force(false);
                }
                pace.awaitNextSlice(writtenBytes);
            }
            unwritten.add(part.duplicate());
            addedBytes += part.remaining();
            if (addedBytes - writtenBytes >= WRITE_BYTES) {
                writeAdded();
            }
        }
        writeAdded();
        if (direct != null) {
            direct.finish();
        }
        file.force(true);
    }

    private void writeAdded() throws IOException {
        if (direct != null) {
            direct.append(unwritten);
            writtenBytes = addedBytes;
        }
        ByteBuffer[] buffers = unwritten.toArray(ByteBuffer[]::new);
        while (writtenBytes < addedBytes) {
            writtenBytes += file.write(buffers);
        }
        unwritten.clear();
    }
}
