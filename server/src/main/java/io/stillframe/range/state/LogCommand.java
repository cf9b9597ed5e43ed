package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.raft.Entry;
import io.stillframe.storage.run.Parcel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The payload of a log entry. A leader proposes a control command only when it is valid, and one at a time. */
public sealed interface LogCommand {
    /** What a client or a restore asked for. It has no effect if the range no longer serves its key. */
    sealed interface Routed extends LogCommand {
        Key routingKey();
    }

    /** One that evaluates conditions and steps. */
    sealed interface OfWrite extends Routed {
        Write write();

        OfWrite with(Write other);
    }

    /** A step of a transaction across ranges. It has only the tagged form. */
    sealed interface OfTransaction extends Routed {}

    /** What replicas need of a {@link Request.Attempt}. The leader has resolved its watches. */
    record Attempt(long session, long sequence, long settledBelow, long issuedAt, long[] follows, Write write)
            implements OfWrite {
        private static final long[] NO_SEQUENCES = {};

        public static Attempt of(Request.Attempt attempt) {
            return new Attempt(
                    attempt.session(),
                    attempt.sequence(),
                    attempt.settledBelow(),
                    attempt.issuedAt(),
                    attempt.follows(),
                    attempt.write());
        }

        static long[] sequences(List<Long> numbers) {
            return numbers.isEmpty()
                    ? NO_SEQUENCES
                    : numbers.stream().mapToLong(Long::longValue).toArray();
        }

        @Override
        public Key routingKey() {
            return write.routingKey();
        }

        @Override
        public Attempt with(Write other) {
            return new Attempt(session, sequence, settledBelow, issuedAt, follows, other);
        }
    }

    /**
     * Votes on one range's part of a transaction, and holds its keys unless a condition is false.
     *
     * @param passesOwnSpans if not, it is refused where its own try holds a span that starts at one of its keys, as in 0.7.0
     */
    record Prepare(TryId id, Key anchor, Write write, boolean passesOwnSpans) implements OfWrite, OfTransaction {
        /** As 0.7.0 logs it. */
        public Prepare(TryId id, Key anchor, Write write) {
            this(id, anchor, write, false);
        }

        @Override
        public Key routingKey() {
            return write.routingKey();
        }

        @Override
        public Prepare with(Write other) {
            return new Prepare(id, anchor, other, passesOwnSpans);
        }
    }

    /**
     * Ends a transaction at its anchor. If the attempt is applied, the try has committed at this entry's timestamp.
     *
     * @param attempt has what no part has prepared, which may be nothing, and names the anchor
     * @param parts the spans in which the try has holds
     * @param falseAt if not 0, a part found a condition false at this timestamp, or at the entry's if that is lower
     * @param failure of a step in some part
     * @param validBefore from this timestamp on some part's vote no longer holds, and the entry has no effect
     */
    record Decide(
            TryId id,
            Attempt attempt,
            List<Span> parts,
            long falseAt,
            Response.@Nullable Failure failure,
            long validBefore)
            implements OfWrite, OfTransaction {
        @Override
        public Key routingKey() {
            return attempt.routingKey();
        }

        @Override
        public Write write() {
            return attempt.write();
        }

        @Override
        public Decide with(Write other) {
            return new Decide(id, attempt.with(other), parts, falseAt, failure, validBefore);
        }
    }

    /** Keeps other writes out of the part of the span that lies in this range. */
    record HoldSpan(TryId id, Key anchor, Span span) implements OfTransaction {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Ends a try's holds in this range. The commit is its timestamp, or {@link Request.Resolve#ABORTED}. */
    record Resolve(Key routingKey, TryId id, long commit) implements OfTransaction {}

    /** Notes that an undecided try cannot commit at or below the floor. */
    record Raise(Key routingKey, TryId id, long floor) implements OfTransaction {}

    /** Drops decisions of which every part has heard. */
    record Forget(Key routingKey, List<TryId> ids) implements OfTransaction {}

    /** Closes the span to all but a restore job. */
    record Fence(long job, Span span) implements Routed {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Writes rows behind the job's fence. They take the entry's timestamp. */
    record Load(long job, List<Version> rows) implements Routed {
        @Override
        public Key routingKey() {
            return rows.getFirst().key();
        }
    }

    /** Writes those of the rows that are {@link Unloaded}, and opens the span. It has only the tagged form. */
    record Supply(Span span, List<Version> rows) implements Routed {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Removes every version behind the fence of a job that is undoing its work. */
    record Discard(long job, Span span) implements Routed {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Removes only the versions that such a job has loaded, all of which are later than the timestamp. It has only the tagged form. */
    record TakeBack(long job, Span span, long after) implements Routed {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Lifts the job's fence for good. */
    record Unfence(long job, Span span, long visibleAt) implements Routed {
        @Override
        public Key routingKey() {
            return span.start();
        }
    }

    /** Adds a parcel's rows behind a restore's fence. Every member of this generation has the file on its disk. */
    record Ingest(long job, long generation, Parcel parcel) implements LogCommand {
        public static boolean isIn(Entry entry) {
            byte[] payload = entry.payload();
            return entry.kind() == Entry.Kind.DATA
                    && payload.length > 0
                    && (payload[0] == PositionalEntries.INGEST || payload[0] == TaggedEntries.INGEST);
        }

        /** If not, the entry has no effect, and needs no file. */
        public boolean fits(RangeShape shape) {
            return shape.generation() == generation
                    && !shape.isFrozen()
                    && (isOnline()
                            ? shape.fences().unloaded().overlaps(parcel.span())
                            : shape.fences().admitLoad(job, parcel.span()));
        }

        /** If so, it acts as a {@link Supply} of the parcel's span. */
        public boolean isOnline() {
            return job == FenceToken.UNLOADED;
        }
    }

    /** Sets and deletes rows of the metadata group. */
    record SetRows(List<Version> rows) implements LogCommand {}

    /** Splits at the key. If the key already starts the range, only pins it. */
    record Split(Key key, long rightId, boolean pinned) implements LogCommand {}

    /** Begins, gives up or ends the left range's part in a merge, or freezes or thaws the right range. */
    record TakeRole(MergeRole role) implements LogCommand {}

    /**
     * Takes in the right range, every replica of which knows that its freeze at this index is committed.
     *
     * @param joinsFences whether it joins the pieces of standing fences too. Release 0.8.0 would ignore that
     */
    record Merge(long rightId, long freezeIndex, boolean joinsFences) implements LogCommand {
        public Merge(long rightId, long freezeIndex) {
            this(rightId, freezeIndex, false);
        }
    }

    /** The request must not be a read. */
    static Routed of(Request request) {
        return switch (request) {
            case Request.Attempt attempt -> Attempt.of(attempt);
            case Request.Fence(long job, Span span) -> new Fence(job, span);
            case Request.Load(long job, List<Version> rows) -> new Load(job, rows);
            case Request.Supply(Span span, List<Version> rows) -> new Supply(span, rows);
            case Request.Discard(long job, Span span) -> new Discard(job, span);
            case Request.TakeBack(long job, Span span, long after) -> new TakeBack(job, span, after);
            case Request.Unfence(long job, Span span, long visibleAt) -> new Unfence(job, span, visibleAt);
            default -> throw new IllegalArgumentException("reads are not logged");
        };
    }

    default Entry.Kind kind() {
        return switch (this) {
            case Routed _, Ingest _, SetRows _ -> Entry.Kind.DATA;
            case Split _, TakeRole _, Merge _ -> Entry.Kind.CONTROL;
        };
    }

    default byte[] encode() {
        return TaggedEntries.encode(this);
    }

    /** Whether the payload raises or lifts a fence, or removes what was loaded. Those are few and small, and add no version. */
    static boolean isFencing(byte[] payload) {
        return payload.length > 0 && TaggedEntries.isFencing(payload[0]);
    }

    static LogForm formOf(byte[] payload) {
        return payload.length > 0 && payload[0] >= TaggedEntries.FIRST_KIND ? LogForm.TAGGED : LogForm.POSITIONAL;
    }

    static LogCommand decode(byte[] payload) {
        return switch (formOf(payload)) {
            case POSITIONAL -> PositionalEntries.decode(payload);
            case TAGGED -> TaggedEntries.decode(payload);
        };
    }

    /** Whether the payload is a write that names very many keys. It costs little, however many there are. */
    static boolean isLargeWrite(byte[] payload) {
        return payload.length > Limits.ORDINARY_KEYS_MAX
                && switch (formOf(payload)) {
                    case POSITIONAL -> PositionalEntries.isLargeWrite(payload);
                    case TAGGED -> TaggedEntries.isLargeWrite(payload);
                };
    }

    /** The payload must hold an attempt at a write. */
    static Attempt attemptIn(byte[] payload) {
        return (Attempt) decode(payload);
    }
}
