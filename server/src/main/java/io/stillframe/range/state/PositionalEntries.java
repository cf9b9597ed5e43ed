package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.StoredNumbers.WHENS;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.storage.run.Parcel;
import java.util.function.Consumer;

/** Reads log entries as versions up to 0.6.0 wrote them. */
final class PositionalEntries {
    private static final int REQUEST = 1;
    private static final int SET_ROWS = 2;
    private static final int SPLIT = 3;
    private static final int TAKE_ROLE = 4;
    private static final int MERGE = 5;
    private static final int PACKED_REQUEST = 6;
    static final int INGEST = 7;

    private static final int ATTEMPT = 3;
    private static final int FENCE = 4;
    private static final int LOAD = 5;
    private static final int UNFENCE = 6;
    private static final int DISCARD = 7;

    private static final int HAS_VERSION = 0;
    private static final int SET = 0;
    private static final int INCREMENT = 1;
    private static final int READ = 2;

    private static final int ITEMS_MAX = 1 << 20;

    private PositionalEntries() {}

    static LogCommand decode(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        return switch (in.readByte()) {
            case REQUEST -> readRequest(in);
            case SET_ROWS -> new LogCommand.SetRows(in.readList(PositionalEntries::readRow));
            case SPLIT -> new LogCommand.Split(in.readKey(), in.readVarint(), in.readBoolean());
            case TAKE_ROLE -> new LogCommand.TakeRole(PositionalStates.readRole(in));
            case MERGE -> new LogCommand.Merge(in.readVarint(), in.readVarint());
            case PACKED_REQUEST ->
                readRequest(new ByteReader(new PackedLoad(in.readInt(), in.readBytes(), in.readBytes()).unpack()));
            case INGEST -> new LogCommand.Ingest(in.readVarint(), in.readVarint(), readParcel(in));
            default -> throw malformed("unknown command");
        };
    }

    static boolean isLargeWrite(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        if (in.readByte() != REQUEST || in.readByte() != ATTEMPT) {
            return false;
        }
        in.readLong();
        in.readVarint();
        in.readVarint();
        in.skip(2 * Long.BYTES);
        return skipUnlessMany(in, ByteReader::readVarint)
                || skipUnlessMany(in, PositionalEntries::readCondition)
                || in.readInt() > Limits.ORDINARY_KEYS_MAX;
    }

    /** Returns whether the list is too long to skip. */
    private static boolean skipUnlessMany(ByteReader in, Consumer<ByteReader> skipItem) {
        int count = in.readInt();
        if (count > Limits.ORDINARY_KEYS_MAX) {
            return true;
        }
        for (int i = 0; i < count; i++) {
            skipItem.accept(in);
        }
        return false;
    }

    private static LogCommand readRequest(ByteReader in) {
        return switch (in.readByte()) {
            case ATTEMPT -> readAttempt(in);
            case FENCE -> new LogCommand.Fence(in.readVarint(), in.readSpan());
            case LOAD -> new LogCommand.Load(in.readVarint(), in.readList(ITEMS_MAX, PositionalEntries::readRow));
            case UNFENCE -> new LogCommand.Unfence(in.readVarint(), in.readSpan(), in.readLong());
            case DISCARD -> new LogCommand.Discard(in.readVarint(), in.readSpan());
            default -> throw malformed("unknown kind of request");
        };
    }

    private static LogCommand.Attempt readAttempt(ByteReader in) {
        long session = in.readLong();
        long sequence = in.readVarint();
        long settledBelow = in.readVarint();
        long issuedAt = in.readLong();
        in.skip(Long.BYTES);
        long[] follows = LogCommand.Attempt.sequences(in.readList(ITEMS_MAX, ByteReader::readVarint));
        Write write = new Write(
                in.readList(ITEMS_MAX, PositionalEntries::readCondition),
                in.readList(ITEMS_MAX, PositionalEntries::readStep),
                in.readBoolean());
        return new LogCommand.Attempt(session, sequence, settledBelow, issuedAt, follows, write);
    }

    private static Condition readCondition(ByteReader in) {
        if (in.readByte() != HAS_VERSION) {
            throw malformed("unknown kind of condition");
        }
        return new Condition.HasVersion(in.readKey(), in.readLong());
    }

    private static Step readStep(ByteReader in) {
        return switch (in.readByte()) {
            case SET ->
                new Step.Set(
                        in.readKey(),
                        in.readNullableBytes(),
                        WHENS.constantOf(in.readByte()),
                        in.readNullableBytes(),
                        in.readBoolean());
            case INCREMENT -> new Step.Increment(in.readKey(), in.readVarint());
            case READ -> new Step.Read(in.readKey());
            default -> throw malformed("unknown kind of step");
        };
    }

    private static Version readRow(ByteReader in) {
        return new Version(in.readKey(), in.readLong(), in.readNullableBytes());
    }

    private static Parcel readParcel(ByteReader in) {
        return new Parcel(in.readLong(), in.readSpan(), in.readInt(), in.readInt(), in.readInt(), (int) in.readLong());
    }
}
