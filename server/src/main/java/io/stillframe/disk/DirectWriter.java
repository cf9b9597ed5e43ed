package io.stillframe.disk;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Appends to a new file past the page cache. For a file that would be dropped from there at once, that saves taking,
 * filling and freeing every page. It also leaves nothing dirty, so the file needs one sync and not one for each slice.
 * The disk takes only whole blocks, so the rest of each part waits here for the next. One thread at a time uses it. See
 * {@code journal/restore-speed.md}.
 */
public final class DirectWriter implements Closeable {
    private static final int BLOCK_BYTES = 4096;

    /** Reads wait behind a write on the disk, so a long one is made in pieces. */
    private static final int WRITE_BYTES_MAX = 512 << 10;

    private static final ThreadLocal<ByteBuffer> ALIGNED = ThreadLocal.withInitial(
            () -> Arena.ofAuto().allocate(WRITE_BYTES_MAX, BLOCK_BYTES).asByteBuffer());

    private final FileChannel file;
    private final ByteBuffer unwritten = ByteBuffer.allocate(BLOCK_BYTES).limit(0);
    private long fileBytes;

    private DirectWriter(FileChannel file) {
        this.file = file;
    }

    /** The file must exist and be empty. Null if its file system cannot write in this way. */
    public static @Nullable DirectWriter open(Path path) throws IOException {
        FileChannel file;
        try {
            file = FileChannel.open(path, StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
        } catch (IOException | UnsupportedOperationException _) {
            // Any other trouble shows again when the caller writes in the usual way.
            return null;
        }
        return new DirectWriter(file);
    }

    /** Whether the directory's file system has blocks that this can write. */
    public static boolean suits(Path directory) throws IOException {
        return BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    }

    /** Leaves the part's position as it is. */
    public void append(ByteBuffer part) throws IOException {
        ByteBuffer aligned = ALIGNED.get();
        for (int done = 0; done < part.remaining(); ) {
            aligned.clear().put(unwritten);
            int length = Math.min(aligned.remaining(), part.remaining() - done);
            aligned.put(part.slice(part.position() + done, length));
            done += length;
            int rest = aligned.position() % BLOCK_BYTES;
            unwritten
                    .clear()
                    .put(aligned.slice(aligned.position() - rest, rest))
                    .flip();
            write(aligned.limit(aligned.position() - rest).rewind());
        }
        fileBytes += part.remaining();
    }

    /** Makes the file's contents durable. */
    public void finish() throws IOException {
        if (unwritten.hasRemaining()) {
            byte[] padding = new byte[BLOCK_BYTES - unwritten.remaining()];
            write(ALIGNED.get().clear().put(unwritten).put(padding).flip());
            file.truncate(fileBytes);
        }
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void write(ByteBuffer blocks) throws IOException {
        while (blocks.hasRemaining()) {
            file.write(blocks);
        }
    }
}
