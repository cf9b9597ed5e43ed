package io.stillframe.range.state;

import static io.stillframe.range.state.FieldWriter.skippable;
import static io.stillframe.range.state.StoredNumbers.EXPIRE_GUARDS;
import static io.stillframe.range.state.StoredNumbers.LIFETIMES;
import static io.stillframe.range.state.StoredNumbers.WHENS;
import static io.stillframe.runtime.Invariants.check;

import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields of a logged write. Its parts are taken apart by record patterns, so a new component or kind of step does not
 * compile until it has a field here.
 */
final class TaggedAttempts {
    /** The length of its longest list. It comes first, and only in a large write. */
    private static final int ITEMS = 1;

    private static final int SESSION = 2;
    private static final int SEQUENCE = 3;
    private static final int SETTLED_BELOW = 4;
    private static final int ISSUED_AT = 5;
    private static final int FOLLOWS = 6;
    private static final int CONTINUE_ON_ERROR = 7;
    private static final int HAS_VERSION = 8;
    private static final int SET = 9;
    private static final int INCREMENT = 10;
    private static final int READ = 11;
    private static final int DEADLINE = 12;
    private static final int AT_LEAST = 13;
    private static final int ANCHOR = 14;
    private static final int EXPIRE = 15;
    private static final int APPEND = 16;
    private static final int INSPECT = 17;

    // The fields of a condition or a step.
    private static final int KEY = 1;
    private static final int VALUE = 2;
    private static final int WHEN = 3;
    private static final int EXPECTED = 4;
    private static final int RETURN_PREVIOUS = 5;
    private static final int DELTA = 6;
    private static final int TIMESTAMP = 7;
    private static final int LEAST = 8;
    private static final int LIFETIME_KIND = 9;
    private static final int LIFETIME_AMOUNT = 10;

    private static final int HEAD_BYTES = 48;
    private static final int BYTES_PER_STEP = 24;

    private TaggedAttempts() {}

    static byte[] encode(LogCommand.Attempt attempt) {
        Write write = attempt.write();
        ByteWriter bytes = new ByteWriter(expectedBytes(write)).writeByte(TaggedEntries.ATTEMPT);
        FieldWriter out = new FieldWriter(bytes);
        int items = Math.max(
                attempt.follows().length,
                Math.max(write.conditions().size(), write.steps().size()));
        out.varint(skippable(ITEMS), items > Limits.ORDINARY_KEYS_MAX ? items : 0);
        writeAttempt(out, attempt);
        return bytes.toBytes();
    }

    static void writeAttempt(FieldWriter out, LogCommand.Attempt attempt) {
        out.fixed(SESSION, attempt.session()).varint(SEQUENCE, attempt.sequence());
        out.varint(SETTLED_BELOW, attempt.settledBelow()).fixed(ISSUED_AT, attempt.issuedAt());
        for (long sequence : attempt.follows()) {
            out.item(FOLLOWS, sequence);
        }
        writeWrite(out, attempt.write());
    }

    /** By themselves, these fields read as an attempt of no session. */
    static void writeWrite(FieldWriter out, Write write) {
        if (write
                instanceof
                Write(
                        List<Condition> conditions,
                        List<Step> steps,
                        boolean continueOnError,
                        long deadline,
                        var anchor,
                        var scans)) {
            check(scans.isEmpty(), "a coordinator tests the conditions on spans");
            out.nullableBytes(ANCHOR, anchor == null ? null : anchor.bytes());
            if (write.hasDeadline()) {
                out.item(DEADLINE, deadline);
            }
            out.flag(CONTINUE_ON_ERROR, continueOnError);
            for (Condition condition : conditions) {
                writeCondition(out, condition);
            }
            for (Step step : steps) {
                writeStep(out, step);
            }
        }
    }

    static boolean isLarge(FieldReader in) {
        return in.next() && in.number() == ITEMS && in.count() > Limits.ORDINARY_KEYS_MAX;
    }

    static LogCommand.Attempt read(FieldReader in) {
        long session = 0;
        long sequence = 0;
        long settledBelow = 0;
        long issuedAt = 0;
        boolean continueOnError = false;
        long deadline = Write.NO_DEADLINE;
        Key anchor = null;
        List<Long> follows = List.of();
        List<Condition> conditions = List.of();
        List<Step> steps = List.of();
        while (in.next()) {
            switch (in.number()) {
                case SESSION -> session = in.fixed();
                case SEQUENCE -> sequence = in.varint();
                case SETTLED_BELOW -> settledBelow = in.varint();
                case ISSUED_AT -> issuedAt = in.fixed();
                case FOLLOWS -> follows = plus(follows, in.varint());
                case CONTINUE_ON_ERROR -> continueOnError = in.flag();
                case DEADLINE -> deadline = in.varint();
                case ANCHOR -> anchor = in.key();
                case AT_LEAST -> conditions = plus(conditions, readAtLeast(in.fields()));
                case HAS_VERSION -> conditions = plus(conditions, readHasVersion(in.fields()));
                case SET -> steps = plus(steps, readSet(in.fields()));
                case INCREMENT -> steps = plus(steps, readIncrement(in.fields()));
                case READ -> steps = plus(steps, new Step.Read(readKey(in.fields())));
                case INSPECT -> steps = plus(steps, new Step.Inspect(readKey(in.fields())));
                case EXPIRE -> steps = plus(steps, readExpire(in.fields()));
                case APPEND -> steps = plus(steps, readAppend(in.fields()));
                default -> in.skip();
            }
        }
        Write write = new Write(conditions, steps, continueOnError, deadline, anchor, List.of());
        return new LogCommand.Attempt(
                session, sequence, settledBelow, issuedAt, LogCommand.Attempt.sequences(follows), write);
    }

    /** Most lists have one item or none, and need no array. */
    static <T> List<T> plus(List<T> items, T item) {
        if (items.isEmpty()) {
            return List.of(item);
        }
        List<T> more = items.size() == 1 ? new ArrayList<>(items) : items;
        more.add(item);
        return more;
    }

    private static int expectedBytes(Write write) {
        int bytes = HEAD_BYTES;
        for (Condition condition : write.conditions()) {
            bytes += BYTES_PER_STEP + condition.key().length();
        }
        for (Step step : write.steps()) {
            byte[] value = step instanceof Step.Set set ? set.value() : null;
            bytes += BYTES_PER_STEP + step.key().length() + (value == null ? 0 : value.length);
        }
        return bytes;
    }

    private static void writeCondition(FieldWriter out, Condition condition) {
        switch (condition) {
            case Condition.HasVersion(Key key, long timestamp) -> {
                int start = out.begin(HAS_VERSION);
                out.bytes(KEY, key.bytes()).fixed(TIMESTAMP, timestamp).end(start);
            }
            case Condition.AtLeast(Key key, long least) -> {
                int start = out.begin(AT_LEAST);
                out.bytes(KEY, key.bytes()).varint(LEAST, least).end(start);
            }
            case Condition.UnchangedSince _ -> throw new IllegalStateException("the leader resolves this condition");
        }
    }

    private static void writeStep(FieldWriter out, Step step) {
        switch (step) {
            case Step.Set(
                    Key key,
                    var value,
                    Step.When when,
                    var expected,
                    boolean returnPrevious,
                    Lifetime lifetime) -> {
                int start = out.begin(SET);
                out.bytes(KEY, key.bytes()).nullableBytes(VALUE, value).varint(WHEN, WHENS.numberOf(when));
                writeLifetime(out, lifetime)
                        .nullableBytes(EXPECTED, expected)
                        .flag(RETURN_PREVIOUS, returnPrevious)
                        .end(start);
            }
            case Step.Increment(Key key, long delta) -> {
                int start = out.begin(INCREMENT);
                out.bytes(KEY, key.bytes()).varint(DELTA, delta).end(start);
            }
            case Step.Expire(Key key, Lifetime lifetime, Step.Expire.Only only) -> {
                int start = out.begin(EXPIRE);
                writeLifetime(out.bytes(KEY, key.bytes()), lifetime)
                        .varint(WHEN, EXPIRE_GUARDS.numberOf(only))
                        .end(start);
            }
            case Step.Append(Key key, byte[] suffix) -> {
                int start = out.begin(APPEND);
                out.bytes(KEY, key.bytes()).bytes(VALUE, suffix).end(start);
            }
            case Step.Inspect(Key key) -> {
                int start = out.begin(INSPECT);
                out.bytes(KEY, key.bytes()).end(start);
            }
            case Step.Read(Key key) -> {
                int start = out.begin(READ);
                out.bytes(KEY, key.bytes()).end(start);
            }
        }
    }

    private static FieldWriter writeLifetime(FieldWriter out, Lifetime lifetime) {
        return out.varint(LIFETIME_KIND, LIFETIMES.numberOf(lifetime.kind()))
                .varint(LIFETIME_AMOUNT, lifetime.amount());
    }

    static Lifetime lifetimeOf(int kind, long amount) {
        return kind == 0 ? Lifetime.UNLIMITED : new Lifetime(LIFETIMES.constantOf(kind), amount);
    }

    private static Condition readHasVersion(FieldReader in) {
        Key key = Key.EMPTY;
        long timestamp = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case TIMESTAMP -> timestamp = in.fixed();
                default -> in.skip();
            }
        }
        return new Condition.HasVersion(key, timestamp);
    }

    private static Condition readAtLeast(FieldReader in) {
        Key key = Key.EMPTY;
        long least = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case LEAST -> least = in.varint();
                default -> in.skip();
            }
        }
        return new Condition.AtLeast(key, least);
    }

    private static Step readSet(FieldReader in) {
        Key key = Key.EMPTY;
        byte[] value = null;
        Step.When when = Step.When.ALWAYS;
        byte[] expected = null;
        boolean returnPrevious = false;
        int kind = 0;
        long amount = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case VALUE -> value = in.bytes();
                case WHEN -> when = WHENS.constantOf(in.count());
                case EXPECTED -> expected = in.bytes();
                case RETURN_PREVIOUS -> returnPrevious = in.flag();
                case LIFETIME_KIND -> kind = in.count();
                case LIFETIME_AMOUNT -> amount = in.varint();
                default -> in.skip();
            }
        }
        return new Step.Set(key, value, when, expected, returnPrevious, lifetimeOf(kind, amount));
    }

    private static Step readExpire(FieldReader in) {
        Key key = Key.EMPTY;
        int only = 0;
        int kind = 0;
        long amount = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case WHEN -> only = in.count();
                case LIFETIME_KIND -> kind = in.count();
                case LIFETIME_AMOUNT -> amount = in.varint();
                default -> in.skip();
            }
        }
        return new Step.Expire(key, lifetimeOf(kind, amount), EXPIRE_GUARDS.constantOf(only));
    }

    private static Step readAppend(FieldReader in) {
        Key key = Key.EMPTY;
        byte[] suffix = {};
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case VALUE -> suffix = in.bytes();
                default -> in.skip();
            }
        }
        return new Step.Append(key, suffix);
    }

    private static Step readIncrement(FieldReader in) {
        Key key = Key.EMPTY;
        long delta = 0;
        while (in.next()) {
            switch (in.number()) {
                case KEY -> key = in.key();
                case DELTA -> delta = in.varint();
                default -> in.skip();
            }
        }
        return new Step.Increment(key, delta);
    }

    private static Key readKey(FieldReader in) {
        Key key = Key.EMPTY;
        while (in.next()) {
            if (in.number() == KEY) {
                key = in.key();
            } else {
                in.skip();
            }
        }
        return key;
    }
}
