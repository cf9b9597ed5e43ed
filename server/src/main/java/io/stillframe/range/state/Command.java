package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import java.util.List;

/** The payload of a log entry. A leader proposes a control command only when it is valid, and one at a time. */
public sealed interface Command {
    /** An attempt at a write, or a restore's fence, load or unfence. */
    record Client(Request request) implements Command {}

    /** Sets and deletes rows of the metadata group. */
    record SetRows(List<Version> rows) implements Command {}

    /** Splits at the key. If the key already starts the range, only pins it. */
    record Split(Key key, long rightId, boolean pinned) implements Command {}

    /** Begins, gives up or ends the left range's part in a merge, or freezes or thaws the right range. */
    record TakeRole(MergeRole role) implements Command {}

    /** Takes in the right range, every replica of which knows that its freeze at this index is committed. */
    record Merge(long rightId, long freezeIndex) implements Command {}

    default Entry.Kind kind() {
        return this instanceof Client || this instanceof SetRows ? Entry.Kind.DATA : Entry.Kind.CONTROL;
    }

    default byte[] encode() {
        ByteWriter out = new ByteWriter(400);
        switch (this) {
            case Client(Request.Load load) -> {
                return PackedLoads.pack(6, load);
            }
            case Client(Request request) -> Codec.writeRequest(out.writeByte(1), request);
            case SetRows(List<Version> rows) -> out.writeByte(2).writeList(rows, ByteWriter::writeVersion);
            case Split split ->
                out.writeByte(3)
                        .writeKey(split.key())
                        .writeVarint(split.rightId())
                        .writeBoolean(split.pinned());
            case TakeRole(MergeRole role) -> role.write(out.writeByte(4));
            case Merge merge -> out.writeByte(5).writeVarint(merge.rightId()).writeVarint(merge.freezeIndex());
        }
        return out.toBytes();
    }

    /** Whether the payload is a write that names very many keys. It costs little, however many there are. */
    static boolean isLargeWrite(byte[] payload) {
        if (payload.length <= Limits.ORDINARY_KEYS_MAX) {
            return false;
        }
        ByteReader in = new ByteReader(payload);
        return in.readByte() == 1 && Codec.isLargeRequest(in);
    }

    static Command decode(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        return switch (in.readByte()) {
            case 1 -> new Client(Codec.readRequest(in));
            case 2 -> new SetRows(in.readList(ByteReader::readVersion));
            case 3 -> new Split(in.readKey(), in.readVarint(), in.readBoolean());
            case 4 -> new TakeRole(MergeRole.read(in));
            case 5 -> new Merge(in.readVarint(), in.readVarint());
            case 6 -> new Client(PackedLoads.unpack(in));
            default -> throw ByteReader.malformed("unknown command");
        };
    }
}
