package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.Request;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** A restore's rows, compressed with LZ4: every replica writes them to its log, and the disk sets the pace. */
final class PackedLoads {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    /** The batches that apply entries are bounded by their stored size, so an entry is padded to this share. */
    private static final int EXPANSION_MAX = 8;

    private static final int HEADER_BYTES = 16;

    private PackedLoads() {}

    /** The kind's byte, followed by the load. */
    static byte[] pack(int kind, Request.Load load) {
        int bytes = load.rows().stream()
                .mapToInt(row -> row.logicalBytes() + HEADER_BYTES)
                .sum();
        byte[] plain =
                Codec.writeRequest(new ByteWriter(HEADER_BYTES + bytes), load).toBytes();
        byte[] packed = LZ4.fastCompressor().compress(plain);
        byte[] padding = new byte[Math.max(0, plain.length / EXPANSION_MAX - packed.length)];
        return new ByteWriter(HEADER_BYTES + packed.length + padding.length)
                .writeByte(kind)
                .writeVarint(plain.length)
                .writeBytes(packed)
                .writeBytes(padding)
                .toBytes();
    }

    static Request unpack(ByteReader in) {
        int plainBytes = in.readInt();
        byte[] packed = in.readBytes();
        if (plainBytes / EXPANSION_MAX > packed.length + in.readBytes().length) {
            throw ByteReader.malformed("a load is larger than its entry allows");
        }
        try {
            return Codec.readRequest(new ByteReader(LZ4.safeDecompressor().decompress(packed, plainBytes)));
        } catch (LZ4Exception e) {
            throw ByteReader.malformed("a load does not decompress");
        }
    }
}
