package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread have many small reads in flight, and start and finish them in batches.
 *
 * <p>It handles only the read that goes well. One that is too long, would make this thread wait, fails or comes up
 * short is <i>declined</i>. Its owner then makes it with {@link RandomReader#tryRead}, which is the one place that retries,
 * learns the size of sectors and reports errors.
 *
 * <p>AIO cannot wait for a buffered read. But when the page cache lacks one, the kernel starts to fetch it as it refuses.
 * So a refused read is tried again in the next few batches before it is declined.
 *
 * <p>It uses Linux's AIO. io_uring costs the same CPU, and Docker and several distributions forbid it. See
 * journal/asynchronous-reads.md.
 */
public final class AsyncReader implements AutoCloseable {
    /** Enough for a block of ordinary rows, with the sectors at its ends. */
    private static final int SLOT_BYTES = 24 << 10;

    /** A solid-state disk has answered by then. */
    private static final int TRIES_MAX = 5;

    private static final int EAGAIN = 11;
    private static final int EOPNOTSUPP = 95;

    private final Arena arena = Arena.ofShared();
    private final Aio aio;
    private final Aio.Results results = this::onEnded;
    private final MemorySegment buffers;
    private final byte[] delivered = new byte[SLOT_BYTES];
    private final @Nullable Read[] reads;
    private final int[] freeSlots;
    private final int[] tries;
    private int freeCount;
    private boolean hasRetries;
    private boolean supported = true;

    /** Hears once how a read ended, and may start another. */
    public interface Receiver {
        /** The bytes are at the start of the array, until this returns. */
        void onRead(byte[] bytes);

        void onDeclined();
    }

    private record Read(RandomReader file, int skipped, int length, Receiver receiver) {}

    /** Fails where the system has no asynchronous reads, or refuses them. */
    public AsyncReader(int depth) throws IOException {
        try {
            aio = new Aio(depth, arena);
        } catch (IOException e) {
            arena.close();
            throw e;
        }
        buffers = arena.allocate((long) depth * SLOT_BYTES, RandomReader.LARGE_SECTOR_BYTES);
        reads = new Read[depth];
        freeSlots = IntStream.range(0, depth).toArray();
        tries = new int[depth];
        freeCount = depth;
    }

    /** False once the file system has said that it cannot read without waiting. */
    public boolean isSupported() {
        return supported;
    }

    /** Adds a read to the next batch, or declines it at once. The file stays open until it has ended. */
    public void add(RandomReader file, long offset, int length, Receiver receiver) {
        int alignment = file.sectorBytes();
        int skipped = (int) (offset % alignment);
        int asked = RandomReader.inWholeSectors(skipped + length, alignment);
        if (asked > SLOT_BYTES || freeCount == 0 || !file.tryAcquire()) {
            receiver.onDeclined();
            return;
        }
        int slot = freeSlots[--freeCount];
        reads[slot] = new Read(file, skipped, length, receiver);
        tries[slot] = 1;
        aio.prepare(slot, file.descriptor(), offset - skipped, buffers.address() + (long) slot * SLOT_BYTES, asked);
    }

    /** Starts the batch, waits until no read is in flight or this part of a second has passed, and tells the receivers. */
    public void exchange(int nanos) throws IOException {
        long start = System.nanoTime();
        hasRetries = false;
        aio.submit(results);
        aio.reap(nanos, results);
        if (hasRetries) {
            LockSupport.parkNanos(nanos / 2 - (System.nanoTime() - start));
        }
    }

    /** Waits for the reads in flight, and declines them. */
    @Override
    public void close() throws IOException {
        aio.close();
        arena.close();
        for (int slot = 0; slot < reads.length; slot++) {
            if (reads[slot] != null) {
                free(slot).receiver().onDeclined();
            }
        }
    }

    private void onEnded(int slot, long result) {
        if (result == -EAGAIN && tries[slot]++ < TRIES_MAX) {
            hasRetries = true;
            aio.prepareAgain(slot);
            return;
        }
        Read read = free(slot);
        if (result >= read.skipped() + read.length()) {
            long at = (long) slot * SLOT_BYTES + read.skipped();
            MemorySegment.copy(buffers, JAVA_BYTE, at, delivered, 0, read.length());
            read.receiver().onRead(delivered);
        } else {
            supported &= result != -EOPNOTSUPP;
            read.receiver().onDeclined();
        }
    }

    private Read free(int slot) {
        Read read = Objects.requireNonNull(reads[slot]);
        reads[slot] = null;
        freeSlots[freeCount++] = slot;
        read.file().release();
        return read;
    }
}
