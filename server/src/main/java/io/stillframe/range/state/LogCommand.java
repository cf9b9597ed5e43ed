package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Codec;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import io.stillframe.storage.run.Parcel;
import java.util.List;

/** The payload of a log entry. A leader proposes a control command only when it is valid, and one at a time. */
public sealed interface LogCommand {
    /** An attempt at a write, or a restore's fence, load or unfence. */
    record Client(Request request) implements LogCommand {}

    /** Adds a parcel's rows behind a restore's fence. Every member of this generation has the file on its disk. */
    record Ingest(long job, long generation, Parcel parcel) implements LogCommand {
        private static final int TAG = 7;

        public static boolean isIn(Entry entry) {
            return entry.kind() == Entry.Kind.DATA && entry.payload().length > 0 && entry.payload()[0] == TAG;
        }

        /** If not, the entry has no effect, and needs no file. */
        public boolean fits(RangeShape shape) {
            return shape.generation() == generation
                    && !shape.isFrozen()
                    && shape.fences().admitLoad(job, parcel.span());
        }
    }

    /** Sets and deletes rows of the metadata group. */
    record SetRows(List<Version> rows) implements LogCommand {}

    /** Splits at the key. If the key already starts the range, only pins it. */
    record Split(Key key, long rightId, boolean pinned) implements LogCommand {}

    /** Begins, gives up or ends the left range's part in a merge, or freezes or thaws the right range. */
    record TakeRole(MergeRole role) implements LogCommand {}

    /** Takes in the right range, every replica of which knows that its freeze at this index is committed. */
    record Merge(long rightId, long freezeIndex) implements LogCommand {}

    default Entry.Kind kind() {
        return this instanceof Client || this instanceof Ingest || this instanceof SetRows
                ? Entry.Kind.DATA
                : Entry.Kind.CONTROL;
    }

    default byte[] encode() {
        ByteWriter out = new ByteWriter(400);
        switch (this) {
            case Client(Request.Load load) -> {
                return PackedLoads.pack(6, load);
            }
            case Client(Request request) -> Codec.writeRequest(out.writeByte(1), request);
            case Ingest(long job, long generation, Parcel parcel) ->
                parcel.write(out.writeByte(Ingest.TAG).writeVarint(job).writeVarint(generation));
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

    /** The payload must hold an attempt at a write. */
    static Request.Attempt attemptIn(byte[] payload) {
        return (Request.Attempt) ((Client) decode(payload)).request();
    }

    static LogCommand decode(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        return switch (in.readByte()) {
            case 1 -> new Client(Codec.readRequest(in));
            case 2 -> new SetRows(in.readList(ByteReader::readVersion));
            case 3 -> new Split(in.readKey(), in.readVarint(), in.readBoolean());
            case 4 -> new TakeRole(MergeRole.read(in));
            case 5 -> new Merge(in.readVarint(), in.readVarint());
            case 6 -> new Client(PackedLoads.unpack(in));
            case Ingest.TAG -> new Ingest(in.readVarint(), in.readVarint(), Parcel.read(in));
            default -> throw ByteReader.malformed("unknown command");
        };
    }
}
