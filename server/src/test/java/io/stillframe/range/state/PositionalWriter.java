package io.stillframe.range.state;

import static io.stillframe.range.state.StoredNumbers.WHENS;
import static io.stillframe.runtime.Invariants.check;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.storage.run.Parcel;
import java.util.List;

/** Writes log entries as versions up to 0.6.0 did. {@link StoredBytesTest} holds it to their bytes. */
public final class PositionalWriter {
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

    private PositionalWriter() {}

    public static byte[] encode(LogCommand command, LogForm form) {
        return form == LogForm.TAGGED ? command.encode() : encode(command);
    }

    private static byte[] encode(LogCommand command) {
        ByteWriter out = new ByteWriter(400);
        switch (command) {
            case LogCommand.Attempt attempt ->
                writeAttempt(out.writeByte(REQUEST).writeByte(ATTEMPT), attempt);
            case LogCommand.Fence(long job, Span span) -> writeJob(out, FENCE, job, span);
            case LogCommand.Discard(long job, Span span) -> writeJob(out, DISCARD, job, span);
            case LogCommand.Unfence(long job, Span span, long visibleAt) ->
                writeJob(out, UNFENCE, job, span).writeLong(visibleAt);
            case LogCommand.Load load -> out = pack(load);
            case LogCommand.TakeBack _ -> throw new IllegalStateException("0.6.0 takes no versions back");
            case LogCommand.Supply _ -> throw new IllegalStateException("0.6.0 has no online restores");
            case LogCommand.OfTransaction _ -> throw new IllegalStateException("0.6.0 has no transactions");
            case LogCommand.Ingest(long job, long generation, Parcel parcel) ->
                writeParcel(out.writeByte(INGEST).writeVarint(job).writeVarint(generation), parcel);
            case LogCommand.SetRows(List<Version> rows) ->
                out.writeByte(SET_ROWS).writeList(rows, PositionalWriter::writeRow);
            case LogCommand.Split(Key key, long rightId, boolean pinned) ->
                out.writeByte(SPLIT).writeKey(key).writeVarint(rightId).writeBoolean(pinned);
            case LogCommand.TakeRole(MergeRole role) -> PositionalStates.writeRole(out.writeByte(TAKE_ROLE), role);
            case LogCommand.Merge(long rightId, long freezeIndex, boolean _) ->
                out.writeByte(MERGE).writeVarint(rightId).writeVarint(freezeIndex);
        }
        return out.toBytes();
    }

    private static ByteWriter writeJob(ByteWriter out, int kind, long job, Span span) {
        return out.writeByte(REQUEST).writeByte(kind).writeVarint(job).writeSpan(span);
    }

    private static ByteWriter pack(LogCommand.Load load) {
        PackedLoad rows = PackedLoad.pack(PackedLoad.writerFor(load.rows())
                .writeByte(LOAD)
                .writeVarint(load.job())
                .writeList(load.rows(), PositionalWriter::writeRow));
        return rows.newWriter()
                .writeByte(PACKED_REQUEST)
                .writeVarint(rows.plainBytes())
                .writeBytes(rows.packed())
                .writeBytes(rows.padding());
    }

    /** The 0 stands where the client's highest timestamp did, which only the leader ever needed. */
    private static void writeAttempt(ByteWriter out, LogCommand.Attempt attempt) {
        out.writeLong(attempt.session()).writeVarint(attempt.sequence()).writeVarint(attempt.settledBelow());
        out.writeLong(attempt.issuedAt()).writeLong(0).writeVarint(attempt.follows().length);
        for (long sequence : attempt.follows()) {
            out.writeVarint(sequence);
        }
        if (attempt.write()
                instanceof
                Write(
                        List<Condition> conditions,
                        List<Step> steps,
                        boolean continueOnError,
                        long deadline,
                        var _,
                        var _)) {
            check(deadline == Write.NO_DEADLINE, "only a tagged entry has a deadline");
            out.writeList(conditions, PositionalWriter::writeCondition)
                    .writeList(steps, PositionalWriter::writeStep)
                    .writeBoolean(continueOnError);
        }
    }

    private static void writeCondition(ByteWriter out, Condition condition) {
        switch (condition) {
            case Condition.HasVersion(Key key, long timestamp) ->
                out.writeByte(HAS_VERSION).writeKey(key).writeLong(timestamp);
            case Condition.AtLeast _ -> throw new IllegalStateException("0.6.0 has no such condition");
            case Condition.UnchangedSince _ -> throw new IllegalStateException("the leader resolves this condition");
        }
    }

    private static void writeStep(ByteWriter out, Step step) {
        switch (step) {
            case Step.Set(Key key, var value, Step.When when, var expected, boolean returnPrevious, Lifetime lifetime)
            when lifetime.isUnlimited() -> {
                out.writeByte(SET).writeKey(key).writeNullableBytes(value).writeByte(WHENS.numberOf(when));
                out.writeNullableBytes(expected).writeBoolean(returnPrevious);
            }
            case Step.Increment(Key key, long delta) ->
                out.writeByte(INCREMENT).writeKey(key).writeVarint(delta);
            case Step.Read(Key key) -> out.writeByte(READ).writeKey(key);
            default -> throw new IllegalStateException("the step waits for the upgrade");
        }
    }

    private static void writeRow(ByteWriter out, Version row) {
        out.writeKey(row.key()).writeLong(row.timestamp()).writeNullableBytes(row.value());
    }

    private static void writeParcel(ByteWriter out, Parcel parcel) {
        out.writeLong(parcel.id()).writeSpan(parcel.span()).writeVarint(parcel.rowBytes());
        out.writeVarint(parcel.indexOffset()).writeVarint(parcel.fileBytes()).writeLong(parcel.indexChecksum());
    }
}
