package io.stillframe.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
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
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a new file past the page cache. For a file that would be dropped from there at once, that saves taking,
 * filling and freeing every page. It also leaves nothing dirty, so the file needs one sync and not one for each slice.
 * The disk takes only whole blocks, so the rest of each part waits here for the next. See {@code
 * journal/restore-speed.md}.
 */
public final class DirectWriter implements AutoCloseable {
    private static final int BLOCK_BYTES = 4096;

    /** Of bytes that have to be copied first. */
    private static final int WRITE_BYTES_MAX = 512 << 10;

    private static final MethodHandle WRITE = LibC.function(
            "write",
            FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG),
            Linker.Option.captureCallState("errno"));

    private static final ThreadLocal<ByteBuffer> ALIGNED = ThreadLocal.withInitial(
            () -> Arena.ofAuto().allocate(WRITE_BYTES_MAX, BLOCK_BYTES).asByteBuffer());

    private final Path path;
    private final int descriptor;
    private final MemorySegment errno = Arena.ofAuto().allocate(Linker.Option.captureStateLayout());
    private final ByteBuffer unwritten = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
    private long fileBytes;
    private boolean closed;

    private DirectWriter(Path path, int descriptor) {
        this.path = path;
        this.descriptor = descriptor;
    }

    /** Links the system call, which takes tens of milliseconds. */
    public static void rehearse() {
        ALIGNED.get().clear();
    }

    /** Whether the system, and the size of the directory's blocks, allow such writes. */
    public static boolean suits(Path directory) throws IOException {
        return LibC.LINUX && BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    }

    /** The file must exist and be empty. Null if it cannot be opened in this way. */
    public static @Nullable DirectWriter open(Path path) {
        int descriptor = LibC.open(path, LibC.O_WRONLY | LibC.O_DIRECT);
        return descriptor < 0 ? null : new DirectWriter(path, descriptor);
    }

    /** Leaves the part's position as it is. */
    public synchronized void append(ByteBuffer part) throws IOException {
        int done = writeInPlace(part);
        fileBytes += done;
        append(List.of(part.slice(part.position() + done, part.remaining() - done)));
    }

    /** Appends small parts in few writes. Leaves their positions as they are. */
    public synchronized void append(List<ByteBuffer> parts) throws IOException {
        ByteBuffer aligned = ALIGNED.get().clear().put(unwritten);
        for (ByteBuffer part : parts) {
            for (int done = 0; done < part.remaining(); ) {
                int length = Math.min(aligned.remaining(), part.remaining() - done);
                aligned.put(part.slice(part.position() + done, length));
                done += length;
                if (!aligned.hasRemaining()) {
                    write(aligned.flip());
                    aligned.clear();
                }
            }
            fileBytes += part.remaining();
        }
        int rest = aligned.position() % BLOCK_BYTES;
        int whole = aligned.position() - rest;
        unwritten.clear().put(aligned.slice(whole, rest)).flip();
        write(aligned.slice(0, whole));
    }

    /** Makes the file's contents durable. */
    public synchronized void finish() throws IOException {
        byte[] padding = new byte[(BLOCK_BYTES - unwritten.remaining()) % BLOCK_BYTES];
        write(ALIGNED.get().clear().put(unwritten).put(padding).flip());
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            file.truncate(fileBytes).force(false);
        }
    }

    /** Waits for a write that is under way, whose descriptor could otherwise become another file's. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            LibC.close(descriptor);
        }
    }

    /** Writes the part's whole blocks from where they lie, if the disk can take them from there. Gives their bytes. */
    private int writeInPlace(ByteBuffer part) throws IOException {
        if (unwritten.hasRemaining() || !part.isDirect() || part.alignmentOffset(part.position(), BLOCK_BYTES) != 0) {
            return 0;
        }
        int whole = part.remaining() - part.remaining() % BLOCK_BYTES;
        write(part.slice(part.position(), whole));
        return whole;
    }

    private void write(ByteBuffer blocks) throws IOException {
        if (closed) {
            throw new ClosedChannelException();
        }
        for (MemorySegment rest = MemorySegment.ofBuffer(blocks); rest.byteSize() > 0; ) {
            long count;
            try {
                count = (long) WRITE.invokeExact(errno, descriptor, rest, rest.byteSize());
            } catch (Throwable e) {
                throw LibC.unusable(e);
            }
            if (count < 0 && errno.get(JAVA_INT, 0) != LibC.EINTR) {
                throw new IOException(path + ": " + LibC.describe(errno.get(JAVA_INT, 0)));
            }
            rest = rest.asSlice(Math.max(0, count));
        }
    }
}
