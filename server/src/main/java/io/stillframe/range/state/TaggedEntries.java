package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.FieldWriter.skippable;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.run.Parcel;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * Log entries since 0.7.0: a byte for the kind of command, and then its {@linkplain FieldWriter fields}. No kind or field
 * number ever changes its meaning. Writes have {@link TaggedAttempts}.
 */
final class TaggedEntries {
    /** Positional entries start with a lower byte. */
    static final int FIRST_KIND = 0x20;

    static final int ATTEMPT = 0x20;
    private static final int FENCE = 0x21;
    private static final int LOAD = 0x22;
    private static final int DISCARD = 0x23;
    private static final int UNFENCE = 0x24;
    static final int INGEST = 0x25;
    private static final int SET_ROWS = 0x26;
    private static final int SPLIT = 0x27;
    private static final int TAKE_ROLE = 0x28;
    private static final int MERGE = 0x29;
    private static final int TAKE_BACK = 0x2a;
    private static final int SUPPLY = 0x2b;
    static final int PREPARE = 0x30;
    static final int DECIDE = 0x31;
    static final int RESOLVE = 0x32;
    static final int RAISE = 0x33;
    static final int FORGET = 0x34;
    static final int HOLD_SPAN = 0x35;

    // The fields of a restore's commands.
    private static final int JOB = 1;
    private static final int START = 2;
    private static final int END = 3;
    private static final int VISIBLE_AT = 4;
    private static final int PLAIN_BYTES = 5;
    private static final int PACKED_ROWS = 6;
    private static final int PADDING = 7;
    private static final int GENERATION = 8;
    private static final int PARCEL_ID = 9;
    private static final int ROW_BYTES = 10;
    private static final int INDEX_OFFSET = 11;
    private static final int FILE_BYTES = 12;
    private static final int INDEX_CHECKSUM = 13;
    private static final int AFTER = 14;

    // Of a list of rows, and of each row.
    private static final int ROW = 1;
    private static final int ROW_KEY = 1;
    private static final int ROW_VALUE = 2;
    private static final int ROW_EXPIRES = 3;

    // Of a split or a merge.
    private static final int RIGHT_ID = 1;
    private static final int SPLIT_KEY = 2;
    private static final int PINNED = 3;
    private static final int FREEZE_INDEX = 4;
    private static final int JOINS_FENCES = 5;

    private TaggedEntries() {}

    static byte[] encode(LogCommand command) {
        return switch (command) {
            case LogCommand.Attempt attempt -> TaggedAttempts.encode(attempt);
            case LogCommand.OfTransaction step -> TaggedTransactions.encode(step);
            case LogCommand.Fence(long job, Span span) -> encode(FENCE, out -> writeJob(out, job, span));
            case LogCommand.Discard(long job, Span span) -> encode(DISCARD, out -> writeJob(out, job, span));
            case LogCommand.TakeBack(long job, Span span, long after) ->
                encode(TAKE_BACK, out -> writeJob(out, job, span).fixed(AFTER, after));
            case LogCommand.Unfence(long job, Span span, long visibleAt) ->
                encode(UNFENCE, out -> writeJob(out, job, span).fixed(VISIBLE_AT, visibleAt));
            case LogCommand.Load(long job, List<Version> rows) -> encodeRows(LOAD, out -> out.varint(JOB, job), rows);
            case LogCommand.Supply(Span span, List<Version> rows) ->
                encodeRows(SUPPLY, out -> writeSpan(out, span), rows);
            case LogCommand.Ingest(long job, long generation, Parcel parcel) ->
                encode(
                        INGEST,
                        out -> writeJob(out, job, parcel.span())
                                .varint(GENERATION, generation)
                                .fixed(PARCEL_ID, parcel.id())
                                .varint(ROW_BYTES, parcel.rowBytes())
                                .varint(INDEX_OFFSET, parcel.indexOffset())
                                .varint(FILE_BYTES, parcel.fileBytes())
                                .fixed(INDEX_CHECKSUM, parcel.indexChecksum()));
            case LogCommand.SetRows(List<Version> rows) -> encode(SET_ROWS, out -> writeRows(out, rows));
            case LogCommand.Split(Key key, long rightId, boolean pinned) ->
                encode(
                        SPLIT,
                        out -> out.varint(RIGHT_ID, rightId)
                                .bytes(SPLIT_KEY, key.bytes())
                                .flag(PINNED, pinned));
            case LogCommand.TakeRole(MergeRole role) -> encode(TAKE_ROLE, out -> TaggedStates.writeRole(out, role));
            case LogCommand.Merge(long rightId, long freezeIndex, boolean joinsFences) ->
                encode(
                        MERGE,
                        out -> out.varint(RIGHT_ID, rightId)
                                .varint(FREEZE_INDEX, freezeIndex)
                                .flag(JOINS_FENCES, joinsFences));
        };
    }

    static LogCommand decode(byte[] payload) {
        int kind = payload[0];
        FieldReader in = FieldReader.of(payload, 1);
        return switch (kind) {
            case ATTEMPT -> TaggedAttempts.read(in);
            case PREPARE, DECIDE, RESOLVE, RAISE, FORGET, HOLD_SPAN -> TaggedTransactions.read(kind, in);
            case FENCE, DISCARD, TAKE_BACK, UNFENCE -> readFencing(kind, in);
            case LOAD, SUPPLY -> readLoad(kind, in);
            case INGEST -> readIngest(in);
            case SET_ROWS -> new LogCommand.SetRows(readRows(in));
            case SPLIT -> readSplit(in);
            case TAKE_ROLE -> new LogCommand.TakeRole(TaggedStates.readRole(in));
            case MERGE -> readMerge(in);
            default -> throw malformed("unknown command, which a newer Stillframe wrote; upgrade this node");
        };
    }

    static boolean isFencing(int kind) {
        return kind == FENCE || kind == DISCARD || kind == TAKE_BACK || kind == UNFENCE;
    }

    static boolean isLargeWrite(byte[] payload) {
        return payload[0] == ATTEMPT && TaggedAttempts.isLarge(FieldReader.of(payload, 1));
    }

    static byte[] encode(int kind, Consumer<FieldWriter> fields) {
        ByteWriter out = new ByteWriter(128).writeByte(kind);
        fields.accept(new FieldWriter(out));
        return out.toBytes();
    }

    private static FieldWriter writeJob(FieldWriter out, long job, Span span) {
        return writeSpan(out.varint(JOB, job), span);
    }

    private static FieldWriter writeSpan(FieldWriter out, Span span) {
        return out.bytes(START, span.start().bytes()).bytes(END, span.end().bytes());
    }

    private static LogCommand readFencing(int kind, FieldReader in) {
        long job = 0;
        Key start = Key.EMPTY;
        Key end = Key.EMPTY;
        long visibleAt = 0;
        long after = 0;
        while (in.next()) {
            switch (in.number()) {
                case JOB -> job = in.varint();
                case START -> start = in.key();
                case END -> end = in.key();
                case VISIBLE_AT -> visibleAt = in.fixed();
                case AFTER -> after = in.fixed();
                default -> in.skip();
            }
        }
        Span span = new Span(start, end);
        return switch (kind) {
            case FENCE -> new LogCommand.Fence(job, span);
            case DISCARD -> new LogCommand.Discard(job, span);
            case TAKE_BACK -> new LogCommand.TakeBack(job, span, after);
            default -> new LogCommand.Unfence(job, span, visibleAt);
        };
    }

    private static byte[] encodeRows(int kind, UnaryOperator<FieldWriter> head, List<Version> rows) {
        ByteWriter plain = PackedLoad.writerFor(rows);
        writeRows(new FieldWriter(plain), rows);
        PackedLoad load = PackedLoad.pack(plain);
        ByteWriter out = load.newWriter().writeByte(kind);
        head.apply(new FieldWriter(out))
                .varint(PLAIN_BYTES, load.plainBytes())
                .bytes(PACKED_ROWS, load.packed())
                .bytes(skippable(PADDING), load.padding());
        return out.toBytes();
    }

    private static LogCommand readLoad(int kind, FieldReader in) {
        long job = 0;
        Key start = Key.EMPTY;
        Key end = Key.EMPTY;
        int plainBytes = 0;
        byte[] packed = {};
        byte[] padding = {};
        while (in.next()) {
            switch (in.number()) {
                case JOB -> job = in.varint();
                case START -> start = in.key();
                case END -> end = in.key();
                case PLAIN_BYTES -> plainBytes = in.count();
                case PACKED_ROWS -> packed = in.bytes();
                case PADDING -> padding = in.bytes();
                default -> in.skip();
            }
        }
        List<Version> rows = readRows(FieldReader.of(new PackedLoad(plainBytes, packed, padding).unpack(), 0));
        return kind == LOAD ? new LogCommand.Load(job, rows) : new LogCommand.Supply(new Span(start, end), rows);
    }

    private static LogCommand readIngest(FieldReader in) {
        long job = 0;
        Key start = Key.EMPTY;
        Key end = Key.EMPTY;
        long generation = 0;
        long id = 0;
        int rowBytes = 0;
        int indexOffset = 0;
        int fileBytes = 0;
        int indexChecksum = 0;
        while (in.next()) {
            switch (in.number()) {
                case JOB -> job = in.varint();
                case START -> start = in.key();
                case END -> end = in.key();
                case GENERATION -> generation = in.varint();
                case PARCEL_ID -> id = in.fixed();
                case ROW_BYTES -> rowBytes = in.count();
                case INDEX_OFFSET -> indexOffset = in.count();
                case FILE_BYTES -> fileBytes = in.count();
                case INDEX_CHECKSUM -> indexChecksum = (int) in.fixed();
                default -> in.skip();
            }
        }
        return new LogCommand.Ingest(
                job, generation, new Parcel(id, new Span(start, end), rowBytes, indexOffset, fileBytes, indexChecksum));
    }

    /** Their timestamps are not logged. */
    private static void writeRows(FieldWriter out, List<Version> rows) {
        for (Version row : rows) {
            int start = out.begin(ROW);
            out.bytes(ROW_KEY, row.key().bytes())
                    .nullableBytes(ROW_VALUE, row.value())
                    .fixed(ROW_EXPIRES, row.expires());
            out.end(start);
        }
    }

    private static List<Version> readRows(FieldReader in) {
        List<Version> rows = new ArrayList<>();
        while (in.next()) {
            if (in.number() == ROW) {
                rows.add(readRow(in.fields()));
            } else {
                in.skip();
            }
        }
        return rows;
    }

    private static Version readRow(FieldReader in) {
        Key key = Key.EMPTY;
        byte[] value = null;
        long expires = Version.NEVER;
        while (in.next()) {
            switch (in.number()) {
                case ROW_KEY -> key = in.key();
                case ROW_VALUE -> value = in.bytes();
                case ROW_EXPIRES -> expires = in.fixed();
                default -> in.skip();
            }
        }
        return new Version(key, 0, value, expires);
    }

    private static LogCommand readSplit(FieldReader in) {
        long rightId = 0;
        Key key = Key.EMPTY;
        boolean pinned = false;
        while (in.next()) {
            switch (in.number()) {
                case RIGHT_ID -> rightId = in.varint();
                case SPLIT_KEY -> key = in.key();
                case PINNED -> pinned = in.flag();
                default -> in.skip();
            }
        }
        return new LogCommand.Split(key, rightId, pinned);
    }

    private static LogCommand readMerge(FieldReader in) {
        long rightId = 0;
        long freezeIndex = 0;
        boolean joinsFences = false;
        while (in.next()) {
            switch (in.number()) {
                case RIGHT_ID -> rightId = in.varint();
                case FREEZE_INDEX -> freezeIndex = in.varint();
                case JOINS_FENCES -> joinsFences = in.flag();
                default -> in.skip();
            }
        }
        return new LogCommand.Merge(rightId, freezeIndex, joinsFences);
    }
}
