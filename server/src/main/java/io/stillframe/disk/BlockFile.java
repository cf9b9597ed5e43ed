package io.stillframe.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * A file as a {@link BlockWriter} sees it. It remembers the block in which the last write ended, so that the next can
 * begin there without reading it. One thread at a time uses it.
 */
public final class BlockFile implements AutoCloseable {
    public static final int BLOCK_BYTES = 4096;

    /** These overwrite in place, and end each fdatasync with a flush of the whole device. */
    private static final Set<String> FLUSH_THE_DEVICE = Set.of("ext4", "xfs");

    private static final int NOT_DIRECT = -1;

    final FileChannel channel;
    private final byte[] lastBlock = new byte[BLOCK_BYTES];
    private final boolean sharesFlushes;
    private int descriptor;
    private long lastEnd;

    /** What a folder's file system offers. */
    public enum Access {
        CACHED,
        DIRECT,

        /** A sync of any file also makes the finished direct overwrites of the others durable. */
        DIRECT_WITH_SHARED_FLUSHES;

        public static Access of(Path folder) {
            try {
                if (!DirectWriter.suits(folder)) {
                    return CACHED;
                }
                return FLUSH_THE_DEVICE.contains(Files.getFileStore(folder).type())
                        ? DIRECT_WITH_SHARED_FLUSHES
                        : DIRECT;
            } catch (IOException _) {
                // Java finds no mount point in some containers.
                return CACHED;
            }
        }
    }

    /** The channel is the same file's, and stays the caller's to close. It serves if direct writes are refused. */
    public BlockFile(Path path, FileChannel channel, Access access) {
        this.channel = channel;
        descriptor = access == Access.CACHED ? NOT_DIRECT : LibC.open(path, LibC.O_WRONLY | LibC.O_DIRECT);
        sharesFlushes = isDirect() && access == Access.DIRECT_WITH_SHARED_FLUSHES;
    }

    /** Call it after any write that does not come from a {@link BlockWriter}. */
    public void forgetLastBlock() {
        lastEnd = 0;
    }

    /** No write may be under way. */
    @Override
    public synchronized void close() {
        if (isDirect()) {
            LibC.close(descriptor);
            descriptor = NOT_DIRECT;
        }
    }

    boolean isDirect() {
        return descriptor >= 0;
    }

    boolean sharesFlushes() {
        return sharesFlushes;
    }

    int descriptor() {
        return descriptor;
    }

    /** Puts the whole blocks that hold these bytes into a buffer, at the start of a block. Zeros follow the bytes. */
    void layOut(long offset, ByteBuffer bytes, ByteBuffer into) throws IOException {
        int before = (int) (offset % BLOCK_BYTES);
        if (offset != lastEnd) {
            ByteBuffer found = ByteBuffer.allocate(before);
            while (found.hasRemaining() && channel.read(found, offset - found.remaining()) >= 0) {
                // What lies beyond the file's end stays zero.
            }
            found.get(0, lastBlock, 0, before);
        }
        into.put(lastBlock, 0, before).put(bytes);
        lastEnd = offset + bytes.limit();
        int inLastBlock = (int) (lastEnd % BLOCK_BYTES);
        into.get(into.position() - inLastBlock, lastBlock, 0, inLastBlock);
        into.put(BlockWriter.ZEROS, 0, (BLOCK_BYTES - inLastBlock) % BLOCK_BYTES);
    }
}
