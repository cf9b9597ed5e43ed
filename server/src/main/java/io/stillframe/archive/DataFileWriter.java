package io.stillframe.archive;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Cursor;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds one file in memory and stores it with one call, so a failed upload can simply be repeated and an abandoned
 * writer leaves nothing behind. One thread at a time may use it.
 */
public final class DataFileWriter {
    private static final int STORED_BYTES_FULL = 8 << 20;
    private static final int LOGICAL_BYTES_FULL = 128 << 20;
    private static final int INDEX_BYTES_FULL = 128 << 10;
    private static final int VERSION_OVERHEAD_BYTES_MAX = 16;

    private final Destination destination;
    private final String name;
    private final boolean encrypted;
    private final byte[] salt = new byte[Footer.SALT_BYTES];
    private final BlockCodec codec;
    private final List<byte[]> parts = new ArrayList<>();
    private final ByteWriter index = new ByteWriter(256);
    private ByteWriter block = new ByteWriter(1024);
    private Key blockFirstKey = Key.EMPTY;
    private Cursor position = Positions.EDGE;
    private long storedBytes;
    private long logicalBytes;
    private long versions;
    private @Nullable DataFile finished;

    DataFileWriter(Destination destination, String name, @Nullable EncryptionKey key) {
        this.destination = destination;
        this.name = name;
        encrypted = key != null;
        if (encrypted) {
            // Not the caller's generator: a repeated seed would repeat a key and its nonces.
            new SecureRandom().nextBytes(salt);
        }
        codec = new BlockCodec(name, key, salt);
    }

    /** Versions must come by key and then by rising timestamp. It never touches the destination. */
    public void add(Version version) {
        check(finished == null, "nothing is added to a file after its upload began");
        check(Positions.isAfter(version, position), "a file's versions are in order");
        if (block.size() + version.logicalBytes() + VERSION_OVERHEAD_BYTES_MAX > Block.SHARED_BYTES_MAX) {
            endBlock();
        }
        if (block.size() == 0) {
            blockFirstKey = version.key();
        }
        block.writeVersion(version);
        position = Positions.justAfter(version);
        logicalBytes += version.logicalBytes();
        versions++;
        if (block.size() > Block.SHARED_BYTES_MAX) {
            endBlock();
            block = new ByteWriter(Block.SHARED_BYTES_MAX);
        }
    }

    public boolean isEmpty() {
        return versions == 0;
    }

    /** Whether it is time to upload. More may still be added, such as the rest of a page. */
    public boolean isFull() {
        return storedBytes >= STORED_BYTES_FULL
                || logicalBytes >= LOGICAL_BYTES_FULL
                || index.size() >= INDEX_BYTES_FULL;
    }

    /** Key and value bytes added so far. */
    public long logicalBytes() {
        return logicalBytes;
    }

    /** Ends the file and makes it durable. After a failure it may be called again. */
    public DataFile upload() {
        if (finished == null) {
            finished = finish();
        }
        destination.put(name, parts);
        return finished;
    }

    private DataFile finish() {
        endBlock();
        check(index.size() <= Footer.INDEX_BYTES_MAX, "a file's index can be read back");
        byte[] tail = new Footer(salt, index.size(), encrypted).appendTo(codec.pack(index.toBytes(), storedBytes));
        parts.add(tail);
        return new DataFile(
                name, storedBytes + tail.length, tail.length, Digests.sha256Hex(tail), versions, logicalBytes);
    }

    private void endBlock() {
        if (block.size() == 0) {
            return;
        }
        byte[] stored = codec.pack(block.toBytes(), storedBytes);
        check(Math.max(block.size(), stored.length) <= Block.BYTES_MAX, "a block can be read back");
        new Block(storedBytes, stored.length, block.size(), Digests.crc32c(stored), blockFirstKey).writeTo(index);
        parts.add(stored);
        storedBytes += stored.length;
        block.clear();
    }
}
