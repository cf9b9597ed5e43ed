package io.stillframe.archive;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;

/**
 * What a reader must know of a stored file. Its tail is its index and footer. The index has each block's checksum, so
 * {@code tailSha256} vouches for every byte.
 */
public record DataFile(
        String name, long storedBytes, int tailBytes, String tailSha256, long versions, long logicalBytes) {
    public void writeTo(ByteWriter out) {
        out.writeString(name).writeVarint(storedBytes).writeVarint(tailBytes).writeString(tailSha256);
        out.writeVarint(versions).writeVarint(logicalBytes);
    }

    public static DataFile readFrom(ByteReader in) {
        return new DataFile(
                in.readString(), in.readVarint(), in.readInt(), in.readString(), in.readVarint(), in.readVarint());
    }
}
