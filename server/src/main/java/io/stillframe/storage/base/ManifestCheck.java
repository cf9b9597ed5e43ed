package io.stillframe.storage.base;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.disk.FailedReadException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;

/**
 * Tells damage from a torn write in RocksDB's list of tables, where RocksDB itself does not.
 *
 * <ul>
 *   <li>It takes a record with a damaged length for a torn one, drops the later flushes, and deletes their tables.
 *   <li>It reads a record with a damaged type for ever.
 *   <li>It takes for damage a last write of which a power cut kept the length and not every sector.
 * </ul>
 *
 * <p>The file is cut into blocks, and a record has a checksum of four bytes, a length of two, a type and its content.
 */
final class ManifestCheck {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int LENGTH_AT = 4;
    private static final int TYPE_AT = 6;
    private static final int HEADER_BYTES = 7;
    private static final int TYPE_MAX = 4;

    private final Path path;
    private final FileChannel file;

    private ManifestCheck(Path path, FileChannel file) {
        this.path = path;
        this.file = file;
    }

    static void run(Path directory) {
        try (DirectoryStream<Path> manifests = Files.newDirectoryStream(directory, "MANIFEST-*")) {
            for (Path manifest : manifests) {
                try (FileChannel file = FileChannel.open(manifest, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                    new ManifestCheck(manifest, file).run();
                }
            }
        } catch (IOException e) {
            throw new DiskFailureException(e.toString(), e);
        }
    }

    /** Only the first unsound record matters. One that is neither of these is left for RocksDB to judge. */
    private void run() throws IOException {
        for (long start = 0; start < file.size(); start += BLOCK_BYTES) {
            ByteBuffer block = read(start);
            for (int at = 0; at + HEADER_BYTES <= block.limit(); at = endOf(block, at)) {
                int end = endOf(block, at);
                if (end <= block.limit() && isWholeUpTo(block, at, end)) {
                    continue;
                }
                if (Byte.toUnsignedInt(block.get(at + TYPE_AT)) > TYPE_MAX || isWholeAtAnotherLength(block, at)) {
                    throw new DamagedStoreException(path + " has a record with a wrong length or type", null);
                }
                if (hasLostSector(block, at, Math.min(end, block.limit()))) {
                    file.truncate(start + at).force(true);
                }
                return;
            }
        }
    }

    /**
     * Whether some sector that the record reaches into has only zeros from the record's start on. Later records may be whole, since
     * one append can hold several. If they were synced after all, the start finds a table missing, or the log too short.
     */
    private static boolean hasLostSector(ByteBuffer block, int record, int end) {
        for (int from = record; from < end; from += SECTOR_BYTES - from % SECTOR_BYTES) {
            int bytes = Math.min(SECTOR_BYTES - from % SECTOR_BYTES, block.limit() - from);
            if (block.slice(from, bytes).equals(ByteBuffer.allocate(bytes))) {
                return true;
            }
        }
        return false;
    }

    private ByteBuffer read(long start) throws FailedReadException {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        try {
            while (block.hasRemaining() && file.read(block, start + block.position()) >= 0) {
                // Until the block is full, or the file ends.
            }
        } catch (IOException e) {
            throw new FailedReadException(path, e);
        }
        return block.flip();
    }

    private static int endOf(ByteBuffer block, int record) {
        return record + HEADER_BYTES + Short.toUnsignedInt(block.getShort(record + LENGTH_AT));
    }

    private static boolean isWholeUpTo(ByteBuffer block, int record, int end) {
        CRC32C checksum = new CRC32C();
        checksum.update(block.slice(record + TYPE_AT, end - record - TYPE_AT));
        return asStored(checksum) == block.getInt(record);
    }

    private static boolean isWholeAtAnotherLength(ByteBuffer block, int record) {
        CRC32C checksum = new CRC32C();
        for (int at = record + TYPE_AT; at < block.limit(); at++) {
            checksum.update(block.get(at));
            if (asStored(checksum) == block.getInt(record)) {
                return true;
            }
        }
        return false;
    }

    private static int asStored(CRC32C checksum) {
        return Integer.rotateRight((int) checksum.getValue(), 15) + 0xa282ead8;
    }
}
