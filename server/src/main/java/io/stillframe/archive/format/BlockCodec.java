package io.stillframe.archive.format;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.stillframe.archive.destination.ArchiveException;
import java.util.Arrays;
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
    private byte[] compressed = {};
    private byte[] encrypted = {};

    /** The start of an array, which the next block overwrites. */
    record Packed(byte[] array, int length) {}

    public BlockCodec(String name, @Nullable EncryptionKey key, byte[] salt) {
        this.name = name;
        cipher = key == null ? null : new SectionCipher(key, name, salt);
    }

    public byte[] pack(byte[] raw, long fileOffset) {
        Packed packed = pack(raw, raw.length, fileOffset);
        return Arrays.copyOf(packed.array(), packed.length());
    }

    /** Packs the start of the array. */
    Packed pack(byte[] raw, int length, long fileOffset) {
        boolean ordinary = length <= Block.SHARED_BYTES_MAX;
        byte[] plain = atLeast(compressed, Compressor.boundOf(length));
        compressed = ordinary ? plain : compressed;
        int plainBytes = compressor.compress(raw, length, plain);
        if (cipher == null) {
            return new Packed(plain, plainBytes);
        }
        byte[] sealed = atLeast(encrypted, SectionCipher.sealedBytes(plainBytes));
        encrypted = ordinary ? sealed : encrypted;
        return new Packed(sealed, cipher.encrypt(plain, plainBytes, fileOffset, sealed));
    }

    /** With room to spare, since the next block may be a little longer. */
    private static byte[] atLeast(byte[] kept, int bytes) {
        return kept.length >= bytes ? kept : new byte[bytes + Math.min(bytes, Block.SHARED_BYTES_MAX) / 16];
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

    private void decompress(byte[] packed, int at, int length, byte[] raw, int rawBytes) {
        ZstdDecompressCtx zstd = Objects.requireNonNullElseGet(IDLE_CONTEXTS.poll(), ZstdDecompressCtx::new);
        try {
            int found = zstd.decompressByteArray(raw, 0, rawBytes, packed, at, length);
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
