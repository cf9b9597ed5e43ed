package io.stillframe.wal;

import java.nio.ByteBuffer;
import java.util.List;

/** Where the log's writer encodes each batch. Range loops would queue for each other if they did that under its lock. */
final class BatchBuffer {
    private static final int KEPT_BYTES_MAX = 4 << 20;

    private ByteBuffer kept = ByteBuffer.allocate(0);

    /** The records, after room for the header. The result is valid until the next call. */
    ByteBuffer fill(List<LogRecord> records, int bytes) {
        if (bytes > kept.capacity() && bytes <= KEPT_BYTES_MAX) {
            kept = ByteBuffer.allocate(Math.min(2 * bytes, KEPT_BYTES_MAX));
        }
        ByteBuffer batch = bytes <= kept.capacity() ? kept.clear() : ByteBuffer.allocate(bytes);
        batch.position(BatchHeader.BYTES);
        records.forEach(record -> record.writeTo(batch));
        return batch.flip();
    }
}
