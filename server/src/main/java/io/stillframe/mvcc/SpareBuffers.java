package io.stillframe.mvcc;

import io.stillframe.protocol.ByteWriter;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * The buffers of {@link Pack}s that an export has done with. Without this, a backup makes as much garbage as it saves
 * bytes, and every page is written to memory that the processor has not cached. See {@code journal/backup-speed.md}.
 */
public final class SpareBuffers {
    /** A page or two at the rates that exports have beside requests. */
    private static final int BYTES_MAX = 4 << 20;

    /** The last to be used comes first. */
    private static final BlockingDeque<ByteWriter> SPARE = new LinkedBlockingDeque<>(BYTES_MAX / Pack.SHARED_BYTES_MAX);

    private SpareBuffers() {}

    /** An empty writer with room for this many bytes. */
    public static ByteWriter take(int bytes) {
        ByteWriter spare = bytes == Pack.SHARED_BYTES_MAX ? SPARE.pollFirst() : null;
        return spare != null ? spare : new ByteWriter(bytes);
    }

    /** Nobody may use the pack's bytes afterwards. */
    public static void giveBack(Pack pack) {
        ByteWriter buffer = pack.encoded();
        if (buffer.array().length == Pack.SHARED_BYTES_MAX) {
            buffer.clear();
            var _ = SPARE.offerFirst(buffer);
        }
    }
}
