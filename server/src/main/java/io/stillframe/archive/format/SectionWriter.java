package io.stillframe.archive.format;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import java.security.SecureRandom;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes versions, given in order, as one section. */
final class SectionWriter {
    private static final int LOGICAL_BYTES_FULL = 128 << 20;
    private static final int INDEX_BYTES_FULL = 128 << 10;

    private final String file;
    private final long offset;
    private final ObjIntConsumer<byte[]> output;
    private final boolean encrypted;
    private final byte[] salt = new byte[Footer.SALT_BYTES];
    private final BlockCodec codec;
    private final ByteWriter index = new ByteWriter(256);
    private final CRC32C checksum = new CRC32C();
    private ByteWriter block = new ByteWriter(1024);
    private Key blockFirstKey = Key.EMPTY;
    private Cursor position = Positions.EDGE;
    private long end;
    private long logicalBytes;
    private long versions;
    private boolean hasDeadlines;

    /** The output is given the start of an array, which it must copy. */
    SectionWriter(String file, long offset, @Nullable EncryptionKey key, ObjIntConsumer<byte[]> output) {
        this.file = file;
        this.offset = offset;
        this.output = output;
        end = offset;
        encrypted = key != null;
        if (encrypted) {
            // Not the caller's generator: a repeated seed would repeat a key and its nonces.
            new SecureRandom().nextBytes(salt);
        }
        codec = new BlockCodec(file, key, salt);
    }

    void add(Pack pack) {
        check(Positions.compare(pack.first(), position) > 0, "a section's versions are in order");
        ByteWriter encoded = pack.encoded();
        if (block.size() + encoded.size() > Block.SHARED_BYTES_MAX) {
            endBlock();
        }
        if (block.size() == 0) {
            blockFirstKey = pack.first().key();
        }
        block.writeRaw(encoded.array(), 0, encoded.size());
        position = pack.last();
        logicalBytes += pack.logicalBytes();
        versions += pack.versions();
        hasDeadlines |= pack.hasDeadlines();
        if (block.size() > Block.SHARED_BYTES_MAX) {
            endBlock();
            block = new ByteWriter(Block.SHARED_BYTES_MAX);
        }
    }

    /** Keeps the index small, since a restore holds one for each backup in its chain. */
    boolean isFull() {
        return logicalBytes >= LOGICAL_BYTES_FULL || index.size() >= INDEX_BYTES_FULL;
    }

    /** Describes the section as the last of its file. */
    Section finish() {
        endBlock();
        check(index.size() <= Footer.INDEX_BYTES_MAX, "an index can be read back");
        byte[] tail =
                new Footer(salt, index.size(), encrypted, hasDeadlines).appendTo(codec.pack(index.toBytes(), end));
        emit(tail, tail.length);
        return new Section(
                file, end, offset, end - offset, tail.length, Digests.sha256Hex(tail), versions, logicalBytes);
    }

    /** See {@link Piece#checksum}. Ask once it is finished. */
    long checksum() {
        return checksum.getValue();
    }

    private void endBlock() {
        if (block.size() == 0) {
            return;
        }
        checksum.update(block.array(), 0, block.size());
        BlockCodec.Packed stored = codec.pack(block.array(), block.size(), end);
        int length = stored.length();
        check(Math.max(block.size(), length) <= Block.BYTES_MAX, "a block can be read back");
        new Block(end, length, block.size(), Digests.crc32c(stored.array(), 0, length), blockFirstKey).writeTo(index);
        emit(stored.array(), length);
        block.clear();
    }

    private void emit(byte[] bytes, int length) {
        output.accept(bytes, length);
        end += length;
    }
}
