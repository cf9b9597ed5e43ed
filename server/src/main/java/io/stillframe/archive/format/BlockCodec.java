package io.stillframe.archive.format;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.stillframe.archive.destination.ArchiveException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Compresses and, given a key, encrypts the blocks and the index of one section. */
public final class BlockCodec {
    /** Making one asks the processor for its features, which is slow in a virtual machine. */
    private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ArrayBlockingQueue<>(Parallel.UNFINISHED_MAX);

    private final Compressor compressor = new Compressor();
    private final String name;
    private final @Nullable SectionCipher cipher;
    private byte[] decrypted = {};

    public BlockCodec(String name, @Nullable EncryptionKey key, byte[] salt) {
        this.name = name;
        cipher = key == null ? null : new SectionCipher(key, name, salt);
    }

    public byte[] pack(byte[] raw, long fileOffset) {
        return pack(raw, raw.length, fileOffset);
    }

    /** Packs the start of the array. */
    public byte[] pack(byte[] raw, int length, long fileOffset) {
        byte[] compressed = compressor.compress(raw, length);
        return cipher == null ? compressed : cipher.encrypt(compressed, fileOffset);
    }

    public byte[] unpack(byte[] stored, long fileOffset, int rawBytes) {
        byte[] raw = new byte[rawBytes];
        unpack(stored, 0, stored.length, fileOffset, raw, rawBytes);
        return raw;
    }

    /** Unpacks part of one array into the start of another. */
    public void unpack(byte[] stored, int at, int length, long fileOffset, byte[] raw, int rawBytes) {
        if (cipher == null) {
            decompress(stored, at, length, raw, rawBytes);
        } else {
            byte[] plain = decrypted.length < length ? new byte[length] : decrypted;
            decompress(plain, 0, cipher.decrypt(stored, at, length, fileOffset, plain), raw, rawBytes);
            decrypted = plain.length > Block.SHARED_BYTES_MAX ? decrypted : plain;
        }
    }

    private void decompress(byte[] compressed, int at, int length, byte[] raw, int rawBytes) {
        ZstdDecompressCtx zstd = Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdDecompressCtx::new);
        try {
            int found = zstd.decompressByteArray(raw, 0, rawBytes, compressed, at, length);
            if (found != rawBytes) {
                throw ArchiveException.damaged(name, "a block has the wrong size");
            }
        } catch (ZstdException e) {
            throw ArchiveException.damaged(name, "a block does not decompress");
        } finally {
            if (!IDLE_CONTEXTS.offer(zstd)) {
                zstd.close();
            }
        }
    }
}
