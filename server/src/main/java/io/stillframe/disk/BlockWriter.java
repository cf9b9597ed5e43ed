package io.stillframe.disk;

import static io.stillframe.disk.BlockFile.BLOCK_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a few writes durable with the fewest trips to the disk. It writes whole blocks, since Linux would first read
 * the rest of one that is not cached. Where the system allows, they pass the page cache by, go out together, and share
 * one flush. See {@code journal/one-trip-for-a-batch.md}.
 */
public final class BlockWriter implements AutoCloseable {
    static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private static final Logger LOG = LoggerFactory.getLogger(BlockWriter.class);
    private static final int STAGED_BYTES_MAX = (1 << 20) + 2 * BLOCK_BYTES;
    private static final int STAGED_WRITES_MAX = 4;
    private static final int WAIT_NANOS = 999_999_999;

    private static final MethodHandle PWRITE = LibC.function(
            "pwrite",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.captureCallState("errno"));

    private final Arena arena = Arena.ofAuto();
    private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
    private final MemorySegment memory = arena.allocate(STAGED_BYTES_MAX, BLOCK_BYTES);
    private final ByteBuffer buffer = memory.asByteBuffer();
    private final List<Staged> staged = new ArrayList<>();
    private final List<BlockFile> unsynced = new ArrayList<>();
    private final long[] results = new long[STAGED_WRITES_MAX];
    private @Nullable Aio aio;
    private boolean mayOpenAio;
    private boolean closed;

    private record Staged(BlockFile file, long offset, int at, int length) {}

    /** With {@code together}, several writes go out at once if the system has asynchronous I/O. */
    public BlockWriter(boolean together) {
        mayOpenAio = together;
    }

    /** Takes a copy of the bytes, to write by the next {@link #sync}. The rest of their last block becomes zeros. */
    public synchronized void write(BlockFile file, long offset, ByteBuffer bytes) throws IOException {
        requireOpen();
        if (!unsynced.contains(file)) {
            unsynced.add(file);
        }
        for (int done = 0; done < bytes.remaining(); ) {
            if (buffer.remaining() <= BLOCK_BYTES || staged.size() == STAGED_WRITES_MAX) {
                writeStaged();
            }
            int before = (int) ((offset + done) % BLOCK_BYTES);
            int length = Math.min(bytes.remaining() - done, buffer.remaining() - before);
            int at = buffer.position();
            file.layOut(offset + done, bytes.slice(bytes.position() + done, length), buffer);
            staged.add(new Staged(file, offset + done - before, at, buffer.position() - at));
            done += length;
        }
    }

    /**
     * Makes the writes durable. The first file always gets a sync of its own. The others may share its flush, so they
     * must be in the same folder, and their writes must be over blocks that were written and synced before.
     */
    public synchronized void sync() throws IOException {
        requireOpen();
        writeStaged();
        for (BlockFile file : unsynced) {
            if (file == unsynced.getFirst() || !file.sharesFlushes()) {
                file.channel.force(false);
            }
        }
        unsynced.clear();
    }

    /** Waits for a write that is under way, whose descriptor could otherwise become another file's. */
    @Override
    public synchronized void close() throws IOException {
        Aio open = aio;
        aio = null;
        closed = true;
        if (open != null) {
            open.close();
        }
    }

    private void requireOpen() throws ClosedChannelException {
        if (closed) {
            throw new ClosedChannelException();
        }
    }

    private void writeStaged() throws IOException {
        boolean started = staged.size() > 1 && writeTogether();
        for (int slot = 0; slot < staged.size(); slot++) {
            Staged write = staged.get(slot);
            long done = started ? results[slot] : 0;
            while (done >= 0 && done < write.length()) {
                long count = writeFrom(write, (int) done);
                done = count < 0 ? count : done + count;
            }
            if (done < 0) {
                throw new IOException(LibC.describe((int) -done));
            }
        }
        staged.clear();
        buffer.clear();
    }

    /** Returns false if they have to go one by one. */
    private boolean writeTogether() throws IOException {
        for (Staged write : staged) {
            if (!write.file().isDirect()) {
                return false;
            }
        }
        Aio context = aio();
        if (context == null) {
            return false;
        }
        for (int slot = 0; slot < staged.size(); slot++) {
            Staged write = staged.get(slot);
            context.prepareWrite(
                    slot, write.file().descriptor(), write.offset(), memory.address() + write.at(), write.length());
        }
        // What the kernel does not take is left to a plain call.
        context.submit((slot, _) -> results[slot] = 0);
        while (context.isBusy()) {
            context.reap(WAIT_NANOS, (slot, result) -> results[slot] = result);
        }
        return true;
    }

    private @Nullable Aio aio() {
        if (mayOpenAio) {
            mayOpenAio = false;
            try {
                aio = new Aio(STAGED_WRITES_MAX, arena);
            } catch (IOException e) {
                LOG.info("The log writes its two copies in turn, for want of asynchronous I/O: {}", e.getMessage());
            }
        }
        return aio;
    }

    /** Gives a number of bytes, or an errno with a minus sign. */
    private long writeFrom(Staged write, int done) throws IOException {
        int length = write.length() - done;
        if (!write.file().isDirect()) {
            return write.file().channel.write(buffer.slice(write.at() + done, length), write.offset() + done);
        }
        long count;
        try {
            count = (long) PWRITE.invokeExact(
                    errno,
                    write.file().descriptor(),
                    memory.address() + write.at() + done,
                    (long) length,
                    write.offset() + done);
        } catch (Throwable e) {
            throw LibC.unusable(e);
        }
        int error = errno.get(JAVA_INT, 0);
        return count >= 0 ? count : error == LibC.EINTR ? 0 : -error;
    }
}
