package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;

/**
 * A range's part in a merge. The left range decides the outcome in its own log, and the right one stays frozen until
 * it is either taken in or thawed. While it has a part, a range neither splits nor changes members.
 */
public sealed interface MergeRole {
    record None() implements MergeRole {}

    /** The left range, which wants the right one frozen or, once it has given up, thawed. */
    record Left(long rightId, long rightGeneration, boolean givenUp) implements MergeRole {}

    /** The right range, which has served nothing since the entry with this index and timestamp. */
    record Frozen(long leftId, long leftGeneration, long index, long timestamp) implements MergeRole {}

    static MergeRole read(ByteReader in) {
        return switch (in.readByte()) {
            case 0 -> new None();
            case 1 -> new Left(in.readVarint(), in.readVarint(), in.readBoolean());
            case 2 -> new Frozen(in.readVarint(), in.readVarint(), in.readVarint(), in.readLong());
            default -> throw ByteReader.malformed("unknown part in a merge");
        };
    }

    default void write(ByteWriter out) {
        switch (this) {
            case None _ -> out.writeByte(0);
            case Left left -> {
                out.writeByte(1).writeVarint(left.rightId()).writeVarint(left.rightGeneration());
                out.writeBoolean(left.givenUp());
            }
            case Frozen frozen -> {
                out.writeByte(2).writeVarint(frozen.leftId()).writeVarint(frozen.leftGeneration());
                out.writeVarint(frozen.index()).writeLong(frozen.timestamp());
            }
        }
    }
}
