package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * An open file that any threads read at any place, and of which the kernel reads nothing ahead. A {@code FileChannel}
 * cannot ask for that, and some machines read 8 MiB whenever two reads happen to be neighbours.
 */
public final class RandomReader {

    /** Noting a file's time of access may wait for the file system's journal. Only the file's owner can forgo that. */
    private static final int O_NOATIME = 0x40000;

    private static final int EPERM = 1;
    private static final int ENOENT = 2;
    private static final int EINVAL = 22;

    /** A direct read covers whole sectors. Most disks have small ones, which nearly halves what a lookup transfers. */
    private static final int SMALL_SECTOR_BYTES = 512;

    static final int LARGE_SECTOR_BYTES = 4096;

    private static final int BUFFER_BYTES_MIN = 16 << 10;

    /** Other reads wait behind one on the disk, so a long one is made in pieces. */
    private static final int BUFFER_BYTES_MAX = 128 << 10;

    private static final Linker.Option ERRNO = Linker.Option.captureCallState("errno");
    private static final MethodHandle OPEN =
            LibC.function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), ERRNO);
    private static final MethodHandle PREAD =
            LibC.function("pread", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_LONG), ERRNO);
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final Path path;
    private final int descriptor;
    private volatile int sectorBytes;

    /** The owner counts as one. A descriptor that was closed under a read could by then be another file's. */
    private final AtomicInteger users = new AtomicInteger(1);

    /** A thread's native memory. */
    private static final class Scratch {
        final MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
        private MemorySegment buffer = MemorySegment.NULL;

        MemorySegment buffer(int bytes) {
            if (buffer.byteSize() < bytes) {
                buffer = Arena.ofAuto()
                        .allocate(Math.max(BUFFER_BYTES_MIN, 2 * Integer.highestOneBit(bytes - 1)), LARGE_SECTOR_BYTES);
            }
            return buffer;
        }

        int errno() {
            return errno.get(JAVA_INT, 0);
        }
    }

    private RandomReader(Path path, int descriptor, int sectorBytes) {
        this.path = path;
        this.descriptor = descriptor;
        this.sectorBytes = sectorBytes;
    }

    /** A direct one bypasses the page cache, where the system and the file system allow that. */
    public static RandomReader open(Path path, boolean direct) throws IOException {
        return open(path, LibC.LINUX ? LibC.O_RDONLY | O_NOATIME | (direct ? LibC.O_DIRECT : 0) : LibC.O_RDONLY);
    }

    private static RandomReader open(Path path, int flags) throws IOException {
        Scratch scratch = SCRATCH.get();
        boolean direct = (flags & LibC.O_DIRECT) != 0;
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) OPEN.invokeExact(scratch.errno, arena.allocateFrom(path.toString()), flags);
        } catch (Throwable e) {
            throw LibC.unusable(e);
        }
        if (descriptor >= 0) {
            PageCache.expectRandomReads(descriptor);
            return new RandomReader(path, descriptor, direct ? SMALL_SECTOR_BYTES : 1);
        }
        if (direct && scratch.errno() == EINVAL) {
            return open(path, flags & ~LibC.O_DIRECT);
        }
        if ((flags & O_NOATIME) != 0 && scratch.errno() == EPERM) {
            return open(path, flags & ~O_NOATIME);
        }
        throw failure(path, scratch.errno());
    }

    /** Fills the start of the array. Returns false, having read nothing, if the file has been closed. */
    public boolean tryRead(long offset, byte[] into, int length) throws IOException {
        if (!tryAcquire()) {
            return false;
        }
        try {
            for (int done = 0; done < length; ) {
                done += readSome(offset + done, into, done, length - done);
            }
            return true;
        } finally {
            release();
        }
    }

    /** The owner calls this once. The file closes when the reads in progress have ended. */
    public void release() {
        if (users.decrementAndGet() == 0) {
            LibC.close(descriptor);
        }
    }

    /** Keeps the file open until {@link #release}, unless it has been closed. */
    boolean tryAcquire() {
        return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    int descriptor() {
        return descriptor;
    }

    /** What a read has to be aligned to, as far as is known. */
    int sectorBytes() {
        return sectorBytes;
    }

    static int inWholeSectors(int bytes, int sectorBytes) {
        return Math.ceilDiv(bytes, sectorBytes) * sectorBytes;
    }

    private int readSome(long offset, byte[] into, int at, int length) throws IOException {
        Scratch scratch = SCRATCH.get();
        int alignment = sectorBytes;
        int skipped = (int) (offset % alignment);
        int asked = Math.min(BUFFER_BYTES_MAX, inWholeSectors(skipped + length, alignment));
        MemorySegment buffer = scratch.buffer(asked);
        long count;
        try {
            count = (long) PREAD.invokeExact(scratch.errno, descriptor, buffer, (long) asked, offset - skipped);
        } catch (Throwable e) {
            throw LibC.unusable(e);
        }
        if (count < 0 && scratch.errno() == LibC.EINTR) {
            return 0;
        }
        if (count < 0 && scratch.errno() == EINVAL && alignment == SMALL_SECTOR_BYTES) {
            sectorBytes = LARGE_SECTOR_BYTES;
            return 0;
        }
        if (count < 0) {
            throw new FailedReadException(path, failure(path, scratch.errno()));
        }
        if (count <= skipped) {
            throw new EOFException(path.toString());
        }
        int taken = (int) Math.min(length, count - skipped);
        MemorySegment.copy(buffer, JAVA_BYTE, skipped, into, at, taken);
        return taken;
    }

    private static IOException failure(Path path, int errno) {
        if (errno == ENOENT) {
            return new NoSuchFileException(path.toString());
        }
        return new IOException(path + ": " + LibC.describe(errno));
    }
}
