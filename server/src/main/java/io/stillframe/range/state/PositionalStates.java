package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.StoredNumbers.ERROR_CODES;
import static io.stillframe.range.state.StoredNumbers.STATUSES;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StepResult;
import java.util.List;
import java.util.function.Function;

/** States and receipts as versions up to 0.6.0 wrote them. Nothing may be added: what is new goes in {@link TaggedStates}. */
final class PositionalStates {
    private static final int WRITTEN = 2;
    private static final int RESULTS_DROPPED = 3;
    private static final int UNTOLD = 4;
    private static final int FAILED = 5;

    private PositionalStates() {}

    static void writeState(ByteWriter out, RangeState state, Sessions sessions) {
        RangeDescriptor range = state.shape.descriptor();
        out.writeVarint(range.id()).writeVarint(range.generation()).writeSpan(range.span());
        out.writeList(range.voters(), (_, node) -> out.writeVarint(node));
        out.writeList(range.learners(), (_, node) -> out.writeVarint(node)).writeBoolean(range.pinned());
        writeRole(out, state.shape.merge());
        out.writeList(state.shape.fences().all(), (_, fence) -> {
            out.writeLong(fence.job()).writeSpan(fence.span());
            out.writeLong(fence.since()).writeLong(fence.until());
        });
        writePosition(out, state.applied);
        writeSessions(out, sessions);
    }

    static RangeState readState(ByteReader in, Function<ByteReader, Sessions> readSessions) {
        RangeDescriptor range = new RangeDescriptor(
                in.readVarint(),
                in.readVarint(),
                in.readSpan(),
                in.readList(ByteReader::readInt),
                in.readList(ByteReader::readInt),
                in.readBoolean());
        MergeRole role = readRole(in);
        Fences fences = new Fences(
                in.readList(_ -> new Fences.Fence(in.readLong(), in.readSpan(), in.readLong(), in.readLong())));
        return new RangeState(new RangeShape(range, role, fences), readPosition(in), readSessions.apply(in));
    }

    static void writeRole(ByteWriter out, MergeRole role) {
        switch (role) {
            case MergeRole.None() -> out.writeByte(0);
            case MergeRole.Left(long rightId, long rightGeneration, boolean givenUp) ->
                out.writeByte(1)
                        .writeVarint(rightId)
                        .writeVarint(rightGeneration)
                        .writeBoolean(givenUp);
            case MergeRole.Frozen(long leftId, long leftGeneration, long index, long timestamp) -> {
                out.writeByte(2).writeVarint(leftId).writeVarint(leftGeneration);
                out.writeVarint(index).writeLong(timestamp);
            }
        }
    }

    static MergeRole readRole(ByteReader in) {
        return switch (in.readByte()) {
            case 0 -> new MergeRole.None();
            case 1 -> new MergeRole.Left(in.readVarint(), in.readVarint(), in.readBoolean());
            case 2 -> new MergeRole.Frozen(in.readVarint(), in.readVarint(), in.readVarint(), in.readLong());
            default -> throw malformed("unknown part in a merge");
        };
    }

    static void writePosition(ByteWriter out, LogPosition position) {
        out.writeVarint(position.index()).writeVarint(position.term()).writeLong(position.timestamp());
    }

    static LogPosition readPosition(ByteReader in) {
        return new LogPosition(in.readVarint(), in.readVarint(), in.readLong());
    }

    static void writeSessions(ByteWriter out, Sessions sessions) {
        out.writeList(sessions.byId(), (_, session) -> {
            out.writeLong(session.id).writeVarint(session.settledBelow()).writeLong(session.newestIssuedAt());
            out.writeList(session.numbers().toSteps(), ByteWriter::writeVarint);
            out.writeList(
                    session.receipts(),
                    (_, receipt) -> writeOutcome(
                            out.writeVarint(receipt.sequence() - session.settledBelow()), receipt.outcome()));
        });
    }

    static Sessions readSessions(ByteReader in) {
        Sessions sessions = new Sessions();
        for (int left = in.readInt(); left > 0; left--) {
            Session session = new Session(
                    in.readLong(),
                    in.readVarint(),
                    in.readLong(),
                    SequenceSet.ofSteps(in.readList(ByteReader::readVarint)));
            for (int receipts = in.readInt(); receipts > 0; receipts--) {
                session.addSaved(session.settledBelow() + in.readVarint(), readOutcome(in));
            }
            sessions.addSaved(session);
        }
        return sessions;
    }

    /** Reads the form of version 0.5.0 and earlier, which is one list of receipts. */
    static Sessions readFlatSessions(ByteReader in) {
        Sessions sessions = new Sessions();
        for (int left = in.readInt(); left > 0; left--) {
            sessions.add(readReceipt(in), 0);
        }
        return sessions;
    }

    static void writeReceipt(ByteWriter out, Receipt receipt) {
        out.writeLong(receipt.session()).writeVarint(receipt.sequence()).writeVarint(receipt.settledBelow());
        writeOutcome(out.writeLong(receipt.issuedAt()), receipt.outcome());
    }

    static Receipt readReceipt(ByteReader in) {
        return new Receipt(in.readLong(), in.readVarint(), in.readVarint(), in.readLong(), readOutcome(in), null);
    }

    private static void writeOutcome(ByteWriter out, Outcome outcome) {
        switch (outcome) {
            case Outcome.Written(long timestamp, List<StepResult> results) ->
                out.writeByte(WRITTEN)
                        .writeLong(timestamp)
                        .writeBoolean(true)
                        .writeList(results, PositionalStates::writeResult);
            case Outcome.ConditionFailed(long timestamp) ->
                out.writeByte(WRITTEN).writeLong(timestamp).writeBoolean(false).writeVarint(0);
            case Outcome.ResultsDropped(long timestamp) ->
                out.writeByte(RESULTS_DROPPED).writeLong(timestamp).writeSpan(Span.ALL);
            case Outcome.PastDeadline _ -> throw new IllegalStateException("only a tagged entry has a deadline");
            case Outcome.Untold() -> out.writeByte(UNTOLD).writeBoolean(false);
            case Outcome.Failed(ErrorCode code, String message) ->
                out.writeByte(FAILED).writeByte(ERROR_CODES.numberOf(code)).writeString(message);
        }
    }

    private static Outcome readOutcome(ByteReader in) {
        return switch (in.readByte()) {
            case WRITTEN -> {
                long timestamp = in.readLong();
                boolean applied = in.readBoolean();
                List<StepResult> results = StepResult.compact(in.readList(PositionalStates::readResult));
                yield applied ? new Outcome.Written(timestamp, results) : new Outcome.ConditionFailed(timestamp);
            }
            case RESULTS_DROPPED -> {
                long timestamp = in.readLong();
                in.readSpan();
                yield new Outcome.ResultsDropped(timestamp);
            }
            case UNTOLD -> {
                in.readBoolean();
                yield new Outcome.Untold();
            }
            case FAILED -> new Outcome.Failed(ERROR_CODES.constantOf(in.readByte()), in.readString());
            default -> throw malformed("unknown kind of outcome");
        };
    }

    private static void writeResult(ByteWriter out, StepResult result) {
        out.writeByte(STATUSES.numberOf(result.status())).writeNullableBytes(result.value());
    }

    private static StepResult readResult(ByteReader in) {
        return StepResult.of(STATUSES.constantOf(in.readByte()), in.readNullableBytes());
    }
}
