package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static io.stillframe.range.state.StoredNumbers.TRUSTS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.hold.Holds;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain FieldWriter fields} of a range's state since 0.7.0. No number ever changes its meaning. Its receipts
 * have {@link TaggedReceipts}.
 */
final class TaggedStates {
    private static final int DESCRIPTOR = 1;
    private static final int ROLE = 2;
    private static final int PROGRESS = 4;
    private static final int SESSIONS = 5;
    private static final int TRUST = 6;

    /** A copy sends this field behind the sessions of its receipts. */
    static final int HOLDS = 12;

    /** Since 0.7.1, this one too. */
    static final int FENCE = 3;

    private static final int UNREADABLE = 13;

    // The fields of unreadable keys, beside UNTIL.
    private static final int KEY = 1;
    private static final int REASON = 2;

    // The fields of a descriptor or a fence.
    private static final int ID = 1;
    private static final int START = 2;
    private static final int END = 3;
    private static final int GENERATION = 4;
    private static final int VOTER = 5;
    private static final int LEARNER = 6;
    private static final int PINNED = 7;
    private static final int SINCE = 8;
    private static final int UNTIL = 9;

    // Of a replica's progress, or its part in a merge.
    private static final int INDEX = 1;
    private static final int TERM = 2;
    private static final int TIMESTAMP = 3;
    private static final int HASH = 4;
    private static final int PART = 5;
    private static final int OTHER_ID = 6;
    private static final int OTHER_GENERATION = 7;
    private static final int GIVEN_UP = 8;
    private static final int CONFIRMED = 9;

    private static final int NO_PART = 0;
    private static final int LEFT_PART = 1;
    private static final int FROZEN_PART = 2;

    /** The part of a state that every entry changes. */
    record Progress(LogPosition applied, long hash, boolean confirmed) {
        void applyTo(RangeState state) {
            state.applied = applied;
            state.hash = hash;
            state.confirmedIndex = confirmed ? applied.index() : 0;
        }
    }

    private TaggedStates() {}

    static void writeState(FieldWriter out, RangeState state, Fences fences, Sessions sessions) {
        int start = out.begin(DESCRIPTOR);
        writeDescriptor(out, state.shape.descriptor());
        out.end(start);
        start = out.begin(ROLE);
        writeRole(out, state.shape.merge());
        out.end(start);
        writeFences(out, fences);
        writeProgress(out, PROGRESS, state);
        out.varint(TRUST, TRUSTS.numberOf(state.trust));
        writeUnreadable(out, state.unreadable);
        start = out.begin(SESSIONS);
        TaggedReceipts.writeSessions(out, sessions);
        out.end(start);
    }

    static void writeFences(FieldWriter out, Fences fences) {
        for (Fences.Fence fence : fences.stored()) {
            int start = out.begin(FENCE);
            writeSpan(out.varint(ID, fence.job()), fence.span());
            out.fixed(SINCE, fence.since()).fixed(UNTIL, fence.until()).end(start);
        }
    }

    static void writeHolds(FieldWriter out, @Nullable Holds holds) {
        if (holds != null && !holds.isEmpty()) {
            int start = out.begin(HOLDS);
            TaggedTransactions.writeAll(out, holds);
            out.end(start);
        }
    }

    static RangeState readState(FieldReader in) {
        RangeDescriptor descriptor = null;
        MergeRole role = new MergeRole.None();
        List<Fences.Fence> fences = new ArrayList<>(0);
        Progress progress = null;
        Sessions sessions = new Sessions();
        Trust trust = Trust.TRUSTED;
        Holds holds = null;
        UnreadableKeys unreadable = UnreadableKeys.NONE;
        while (in.next()) {
            switch (in.number()) {
                case DESCRIPTOR -> descriptor = readDescriptor(in.fields());
                case ROLE -> role = readRole(in.fields());
                case FENCE -> fences.add(readFence(in.fields()));
                case PROGRESS -> progress = readProgress(in.fields());
                case SESSIONS -> sessions = TaggedReceipts.readSessions(in.fields());
                case HOLDS -> {
                    holds = new Holds();
                    TaggedTransactions.readInto(holds, in.fields());
                }
                case UNREADABLE -> unreadable = readUnreadable(in.fields());
                case TRUST -> trust = TRUSTS.constantOf(in.count());
                default -> in.skip();
            }
        }
        if (descriptor == null || progress == null) {
            throw malformed("a range's state lacks its descriptor or its position");
        }
        RangeShape shape = new RangeShape(descriptor, role, new Fences(List.copyOf(fences)));
        RangeState state = new RangeState(shape, progress.applied(), sessions);
        state.form = LogForm.TAGGED;
        progress.applyTo(state);
        state.trust = trust;
        state.holds = holds;
        state.unreadable = unreadable;
        return state;
    }

    private static void writeUnreadable(FieldWriter out, UnreadableKeys unreadable) {
        if (!unreadable.keys().isEmpty()) {
            int start = out.begin(UNREADABLE);
            unreadable.keys().forEach(key -> out.bytes(KEY, key.bytes()));
            out.bytes(REASON, unreadable.reason().getBytes(UTF_8));
            out.fixed(UNTIL, unreadable.until()).end(start);
        }
    }

    private static UnreadableKeys readUnreadable(FieldReader in) {
        Set<Key> keys = new LinkedHashSet<>();
        String reason = "";
        long until = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> keys.add(in.key());
                case REASON -> reason = new String(in.bytes(), UTF_8);
                case UNTIL -> until = in.fixed();
                default -> in.skip();
            }
        }
        return new UnreadableKeys(keys, reason, until);
    }

    static void writeProgress(FieldWriter out, int number, RangeState state) {
        int start = out.begin(number);
        out.varint(INDEX, state.applied.index()).varint(TERM, state.applied.term());
        out.fixed(TIMESTAMP, state.applied.timestamp()).fixed(HASH, state.hash);
        if (state.confirmedIndex != 0 && state.confirmedIndex == state.applied.index()) {
            out.flag(CONFIRMED, true);
        }
        out.end(start);
    }

    static Progress readProgress(FieldReader in) {
        long index = 0;
        long term = 0;
        long timestamp = 0;
        long hash = 0;
        boolean confirmed = false;
        while (in.next()) {
            switch (in.number()) {
                case INDEX -> index = in.varint();
                case TERM -> term = in.varint();
                case TIMESTAMP -> timestamp = in.fixed();
                case HASH -> hash = in.fixed();
                case CONFIRMED -> confirmed = in.flag();
                default -> in.skip();
            }
        }
        return new Progress(new LogPosition(index, term, timestamp), hash, confirmed);
    }

    static void writeRole(FieldWriter out, MergeRole role) {
        switch (role) {
            case MergeRole.None() -> out.varint(PART, NO_PART);
            case MergeRole.Left(long rightId, long rightGeneration, boolean givenUp) -> {
                out.varint(PART, LEFT_PART).varint(OTHER_ID, rightId).varint(OTHER_GENERATION, rightGeneration);
                out.flag(GIVEN_UP, givenUp);
            }
            case MergeRole.Frozen(long leftId, long leftGeneration, long index, long timestamp) -> {
                out.varint(PART, FROZEN_PART).varint(OTHER_ID, leftId).varint(OTHER_GENERATION, leftGeneration);
                out.varint(INDEX, index).fixed(TIMESTAMP, timestamp);
            }
        }
    }

    static MergeRole readRole(FieldReader in) {
        int part = NO_PART;
        long id = 0;
        long generation = 0;
        boolean givenUp = false;
        long index = 0;
        long timestamp = 0;
        while (in.next()) {
            switch (in.number()) {
                case PART -> part = in.count();
                case OTHER_ID -> id = in.varint();
                case OTHER_GENERATION -> generation = in.varint();
                case GIVEN_UP -> givenUp = in.flag();
                case INDEX -> index = in.varint();
                case TIMESTAMP -> timestamp = in.fixed();
                default -> in.skip();
            }
        }
        return switch (part) {
            case NO_PART -> new MergeRole.None();
            case LEFT_PART -> new MergeRole.Left(id, generation, givenUp);
            case FROZEN_PART -> new MergeRole.Frozen(id, generation, index, timestamp);
            default -> throw malformed("unknown part in a merge");
        };
    }

    private static void writeSpan(FieldWriter out, Span span) {
        out.bytes(START, span.start().bytes()).bytes(END, span.end().bytes());
    }

    private static void writeDescriptor(FieldWriter out, RangeDescriptor range) {
        writeSpan(out.varint(ID, range.id()), range.span());
        out.varint(GENERATION, range.generation());
        range.voters().forEach(node -> out.item(VOTER, node));
        range.learners().forEach(node -> out.item(LEARNER, node));
        out.flag(PINNED, range.pinned());
    }

    private static RangeDescriptor readDescriptor(FieldReader in) {
        long id = 0;
        Key start = Key.EMPTY;
        Key end = Key.EMPTY;
        long generation = 0;
        List<Integer> voters = new ArrayList<>();
        List<Integer> learners = new ArrayList<>();
        boolean pinned = false;
        while (in.next()) {
            switch (in.number()) {
                case ID -> id = in.varint();
                case START -> start = in.key();
                case END -> end = in.key();
                case GENERATION -> generation = in.varint();
                case VOTER -> voters.add(in.count());
                case LEARNER -> learners.add(in.count());
                case PINNED -> pinned = in.flag();
                default -> in.skip();
            }
        }
        return new RangeDescriptor(
                id, generation, new Span(start, end), List.copyOf(voters), List.copyOf(learners), pinned);
    }

    static Fences.Fence readFence(FieldReader in) {
        long job = 0;
        Key start = Key.EMPTY;
        Key end = Key.EMPTY;
        long since = 0;
        long until = 0;
        while (in.next()) {
            switch (in.number()) {
                case ID -> job = in.varint();
                case START -> start = in.key();
                case END -> end = in.key();
                case SINCE -> since = in.fixed();
                case UNTIL -> until = in.fixed();
                default -> in.skip();
            }
        }
        return new Fences.Fence(job, new Span(start, end), since, until);
    }
}
