package io.stillframe.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import org.jspecify.annotations.Nullable;

/** Compresses and, given a key, encrypts the blocks and the index of one section. */
final class BlockCodec {
    private final Compressor compressor = new Compressor();
    private final String name;
    private final @Nullable SectionCipher cipher;

    BlockCodec(String name, @Nullable EncryptionKey key, byte[] salt) {
        this.name = name;
        cipher = key == null ? null : new SectionCipher(key, name, salt);
    }

    byte[] pack(byte[] raw, long fileOffset) {
        byte[] compressed = compressor.compress(raw);
        return cipher == null ? compressed : cipher.encrypt(compressed, fileOffset);
    }

    byte[] unpack(byte[] stored, long fileOffset, int rawBytes) {
        byte[] compressed = cipher == null ? stored : cipher.decrypt(stored, fileOffset);
        try {
            byte[] raw = Zstd.decompress(compressed, rawBytes);
            if (raw.length != rawBytes) {
                throw ArchiveException.damaged(name, "a block has the wrong size");
            }
            return raw;
        } catch (ZstdException e) {
            throw ArchiveException.damaged(name, "a block does not decompress");
        }
    }
}
