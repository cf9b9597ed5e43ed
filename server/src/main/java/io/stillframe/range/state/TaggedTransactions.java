package io.stillframe.range.state;

import static io.stillframe.protocol.ByteReader.malformed;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Write;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Hold;
import io.stillframe.range.hold.Holds;
import io.stillframe.range.hold.KeyUse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@linkplain FieldWriter fields} of transactions' entries, holds and decisions. No number ever changes its meaning. */
final class TaggedTransactions {
    // The fields of a range's holds.
    private static final int HOLD = 1;
    private static final int DECISION = 2;

    // Of an entry, a hold or a decision. Each number of a try belongs to the coordinator before it.
    private static final int COORDINATOR = 1;
    private static final int NUMBER = 2;
    private static final int ANCHOR = 3;
    private static final int KEY = 4;
    private static final int TIMESTAMP = 5;
    private static final int ATTEMPT = 6;
    private static final int PART_START = 7;
    private static final int PART_END = 8;
    private static final int ACCESS = 9;
    private static final int VALUE = 10;
    private static final int DELTA = 11;
    private static final int LEAST = 12;
    private static final int BASE = 13;
    private static final int RISEN_BY = 14;
    private static final int COMMITTED = 15;
    private static final int CODE = 16;
    private static final int MESSAGE = 17;
    private static final int VALID_BEFORE = 18;
    private static final int LIFETIME_KIND = 19;
    private static final int LIFETIME_AMOUNT = 20;

    /** In place of a hold's anchor, since 0.7.1: see {@link Anchors}. */
    private static final int SHARES_ANCHOR = 21;

    /** Of a prepare, since 0.7.1. */
    private static final int PASSES_OWN_SPANS = 25;

    private final List<TryId> ids = new ArrayList<>(1);
    private List<Span> parts = List.of();
    private Key anchor = Key.EMPTY;
    private Key key = Key.EMPTY;
    private long timestamp;
    private LogCommand.@Nullable Attempt attempt;
    private int access;
    private byte @Nullable [] value;
    private long delta;
    private long least = KeyUse.UNBOUNDED;
    private long base;
    private long risenBy;
    private long validBefore = Long.MAX_VALUE;
    private int lifetimeKind;
    private long lifetimeAmount;
    private boolean committed;
    private boolean sharesAnchor;
    private boolean passesOwnSpans;
    private Response.@Nullable Failure failure;

    private TaggedTransactions(FieldReader in) {
        long coordinator = 0;
        Key partStart = Key.EMPTY;
        int code = 0;
        while (in.next()) {
            switch (in.number()) {
                case COORDINATOR -> coordinator = in.fixed();
                case NUMBER -> ids.add(new TryId(coordinator, in.varint()));
                case ANCHOR -> anchor = in.key();
                case SHARES_ANCHOR -> sharesAnchor = in.flag();
                case PASSES_OWN_SPANS -> passesOwnSpans = in.flag();
                case KEY -> key = in.key();
                case TIMESTAMP -> timestamp = in.fixed();
                case ATTEMPT -> attempt = TaggedAttempts.read(in.fields());
                case PART_START -> partStart = in.key();
                case PART_END -> parts = TaggedAttempts.plus(parts, new Span(partStart, in.key()));
                case ACCESS -> access = in.count();
                case VALUE -> value = in.bytes();
                case DELTA -> delta = in.varint();
                case LEAST -> least = in.varint();
                case BASE -> base = in.varint();
                case RISEN_BY -> risenBy = in.varint();
                case COMMITTED -> committed = in.flag();
                case VALID_BEFORE -> validBefore = in.fixed();
                case LIFETIME_KIND -> lifetimeKind = in.count();
                case LIFETIME_AMOUNT -> lifetimeAmount = in.varint();
                case CODE -> code = in.count();
                case MESSAGE ->
                    failure = new Response.Failure(
                            StoredNumbers.ERROR_CODES.constantOf(code), new String(in.bytes(), UTF_8));
                default -> in.skip();
            }
        }
        if (ids.isEmpty()) {
            throw malformed("a transaction's record names no try");
        }
    }

    static byte[] encode(LogCommand.OfTransaction command) {
        return switch (command) {
            case LogCommand.Prepare(TryId id, Key anchor, Write write, boolean passesOwnSpans) ->
                TaggedEntries.encode(TaggedEntries.PREPARE, out -> {
                    int start = writeTry(out, id).bytes(ANCHOR, anchor.bytes()).begin(ATTEMPT);
                    TaggedAttempts.writeWrite(out, write);
                    out.end(start);
                    out.flag(PASSES_OWN_SPANS, passesOwnSpans);
                });
            case LogCommand.HoldSpan(TryId id, Key anchor, Span span) ->
                TaggedEntries.encode(
                        TaggedEntries.HOLD_SPAN,
                        out -> writeParts(writeTry(out, id).bytes(ANCHOR, anchor.bytes()), List.of(span)));
            case LogCommand.Decide decide ->
                TaggedEntries.encode(TaggedEntries.DECIDE, out -> writeDecide(out, decide));
            case LogCommand.Resolve(Key key, TryId id, long commit) ->
                TaggedEntries.encode(
                        TaggedEntries.RESOLVE,
                        out -> writeTry(out, id).bytes(KEY, key.bytes()).fixed(TIMESTAMP, commit));
            case LogCommand.Raise(Key key, TryId id, long floor) ->
                TaggedEntries.encode(
                        TaggedEntries.RAISE,
                        out -> writeTry(out, id).bytes(KEY, key.bytes()).fixed(TIMESTAMP, floor));
            case LogCommand.Forget(Key key, List<TryId> ids) ->
                TaggedEntries.encode(TaggedEntries.FORGET, out -> {
                    out.bytes(KEY, key.bytes());
                    ids.forEach(id -> writeTry(out, id));
                });
        };
    }

    static LogCommand read(int kind, FieldReader in) {
        TaggedTransactions read = new TaggedTransactions(in);
        TryId id = read.ids.getFirst();
        return switch (kind) {
            case TaggedEntries.PREPARE ->
                new LogCommand.Prepare(id, read.anchor, read.attempt().write(), read.passesOwnSpans);
            case TaggedEntries.DECIDE ->
                new LogCommand.Decide(id, read.attempt(), read.parts, read.timestamp, read.failure, read.validBefore);
            case TaggedEntries.RESOLVE -> new LogCommand.Resolve(read.key, id, read.timestamp);
            case TaggedEntries.HOLD_SPAN ->
                new LogCommand.HoldSpan(
                        id,
                        read.anchor,
                        read.parts.stream().findFirst().orElseThrow(() -> malformed("a hold has no span")));
            case TaggedEntries.RAISE -> new LogCommand.Raise(read.key, id, read.timestamp);
            default -> new LogCommand.Forget(read.key, read.ids);
        };
    }

    private LogCommand.Attempt attempt() {
        if (attempt == null) {
            throw malformed("a transaction's entry has no write");
        }
        return attempt;
    }

    private static void writeDecide(FieldWriter out, LogCommand.Decide decide) {
        int start =
                writeTry(out, decide.id()).fixed(TIMESTAMP, decide.falseAt()).begin(ATTEMPT);
        TaggedAttempts.writeAttempt(out, decide.attempt());
        out.end(start);
        writeParts(out, decide.parts());
        if (decide.validBefore() != Long.MAX_VALUE) {
            out.fixed(VALID_BEFORE, decide.validBefore());
        }
        Response.Failure failure = decide.failure();
        if (failure != null) {
            out.varint(CODE, StoredNumbers.ERROR_CODES.numberOf(failure.code()))
                    .bytes(MESSAGE, failure.message().getBytes(UTF_8));
        }
    }

    static void writeAll(FieldWriter out, Holds holds) {
        Anchors anchors = new Anchors();
        holds.all().forEach(hold -> writeHold(out, hold, holds.baseOf(hold), anchors));
        holds.decisions().forEach(decision -> writeDecision(out, decision));
    }

    static void writeHold(FieldWriter out, Hold hold, long base, Anchors anchors) {
        int start = out.begin(HOLD);
        writeTry(out, hold.id);
        if (anchors.omits(hold.anchor)) {
            out.flag(SHARES_ANCHOR, true);
        } else {
            out.bytes(ANCHOR, hold.anchor.bytes());
        }
        out.bytes(KEY, hold.key.bytes());
        out.varint(ACCESS, StoredNumbers.ACCESSES.numberOf(hold.use.access())).nullableBytes(VALUE, hold.value);
        out.varint(DELTA, hold.use.delta()).varint(BASE, base);
        out.varint(LIFETIME_KIND, StoredNumbers.LIFETIMES.numberOf(hold.lifetime.kind()));
        out.varint(LIFETIME_AMOUNT, hold.lifetime.amount());
        if (hold.use.least() != KeyUse.UNBOUNDED) {
            out.item(LEAST, hold.use.least());
        }
        out.fixed(TIMESTAMP, hold.preparedAt).varint(RISEN_BY, hold.floor() - hold.preparedAt);
        writeParts(out, hold.span == null ? List.of() : List.of(hold.span));
        out.flag(COMMITTED, hold.isCommitted()).end(start);
    }

    static void writeDecision(FieldWriter out, Decision decision) {
        int start = out.begin(DECISION);
        writeTry(out, decision.id()).bytes(ANCHOR, decision.anchor().bytes()).fixed(TIMESTAMP, decision.commit());
        writeParts(out, decision.parts());
        out.end(start);
    }

    /** Adds any number of holds and decisions. */
    static void readInto(Holds holds, FieldReader in) {
        readInto(holds, in, new Anchors());
    }

    /** The same within a page, whose holds share anchors across its records. */
    static void readInto(Holds holds, FieldReader in, Anchors anchors) {
        while (in.next()) {
            switch (in.number()) {
                case HOLD -> new TaggedTransactions(in.fields()).addHoldTo(holds, anchors);
                case DECISION -> {
                    TaggedTransactions read = new TaggedTransactions(in.fields());
                    holds.keep(new Decision(read.ids.getFirst(), read.anchor, read.timestamp, read.parts));
                }
                default -> in.skip();
            }
        }
    }

    private void addHoldTo(Holds holds, Anchors anchors) {
        anchor = anchors.read(sharesAnchor ? null : anchor);
        KeyUse use = new KeyUse(StoredNumbers.ACCESSES.constantOf(access), delta, least);
        Hold hold = parts.isEmpty()
                ? new Hold(
                        ids.getFirst(),
                        anchor,
                        key,
                        use,
                        value,
                        TaggedAttempts.lifetimeOf(lifetimeKind, lifetimeAmount),
                        timestamp)
                : new Hold(ids.getFirst(), anchor, parts.getFirst(), timestamp);
        holds.add(hold.resumedAt(timestamp + risenBy, committed), base);
    }

    private static FieldWriter writeTry(FieldWriter out, TryId id) {
        return out.fixed(COORDINATOR, id.coordinator()).item(NUMBER, id.number());
    }

    private static void writeParts(FieldWriter out, List<Span> parts) {
        for (Span part : parts) {
            out.bytes(PART_START, part.start().bytes())
                    .bytes(PART_END, part.end().bytes());
        }
    }
}
