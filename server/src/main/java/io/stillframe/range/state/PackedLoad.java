package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Version;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** A restore's rows, compressed with LZ4: every replica writes them to its log, and the disk sets the pace. */
record PackedLoad(int plainBytes, byte[] packed, byte[] padding) {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    /** The batches that apply entries are bounded by their stored size, so an entry is padded to this share. */
    private static final int EXPANSION_MAX = 8;

    private static final int HEADER_BYTES = 16;

    /** With room for the rows in either form. */
    static ByteWriter writerFor(List<Version> rows) {
        return new ByteWriter(HEADER_BYTES
                + rows.stream()
                        .mapToInt(row -> row.logicalBytes() + HEADER_BYTES)
                        .sum());
    }

    static PackedLoad pack(ByteWriter plain) {
        byte[] packed = LZ4.fastCompressor().compress(plain.array(), 0, plain.size());
        return new PackedLoad(
                plain.size(), packed, new byte[Math.max(0, plain.size() / EXPANSION_MAX - packed.length)]);
    }

    /** With room for this in either form. */
    ByteWriter newWriter() {
        return new ByteWriter(2 * HEADER_BYTES + packed.length + padding.length);
    }

    byte[] unpack() {
        if (plainBytes / EXPANSION_MAX > packed.length + padding.length) {
            throw ByteReader.malformed("a load is larger than its entry allows");
        }
        try {
            return LZ4.safeDecompressor().decompress(packed, plainBytes);
        } catch (LZ4Exception e) {
            throw ByteReader.malformed("a load does not decompress");
        }
    }
}
