package io.stillframe.range.state;

import static io.stillframe.protocol.Response.Failure.WRITE_RETURNS_TOO_MUCH;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StepResult;
import io.stillframe.protocol.StepResult.Status;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works out one write's conditions and steps, and gives out the versions that result. */
public final class WriteEvaluator {
    private static final List<StepResult> ONE_STEP_DONE = List.of(StepResult.DONE);
    private static final Outcome RETURNS_TOO_MUCH =
            new Outcome.Failed(WRITE_RETURNS_TOO_MUCH.code(), WRITE_RETURNS_TOO_MUCH.message());
    private static final int INTEGER_BYTES_MAX = 20;

    /** Each append copies its whole value, so a write of very many could take minutes. */
    private static final long COPIED_BYTES_MAX = 256 << 20;

    private final Consumer<Version> put;
    private final Deadlines deadlines;
    private final StoredValues stored;
    private final long timestamp;

    /** Null if there is only one step, whose change nothing can read or undo. */
    private final @Nullable Map<Key, Version> changed;

    /** The values that it returns, and the stored ones that it writes again. */
    private long returnedBytes;

    private long copiedBytes;

    private WriteEvaluator(Function<Key, Version> latest, Consumer<Version> put, long timestamp, int steps) {
        this.changed = steps > 1 ? new LinkedHashMap<>() : null;
        this.put = put;
        this.deadlines = new Deadlines(timestamp);
        this.stored = new StoredValues(latest, deadlines);
        this.timestamp = timestamp;
    }

    static Outcome apply(Write write, long timestamp, Function<Key, Version> latest, Consumer<Version> put) {
        boolean single = write.conditions().isEmpty() && write.steps().size() == 1 && !write.hasDeadline();
        if (single
                && write.steps().getFirst() instanceof Step.Set set
                && isBlind(set)
                && set.lifetime().isUnlimited()) {
            put.accept(new Version(set.key(), timestamp, set.value()));
            return new Outcome.Written(timestamp, ONE_STEP_DONE);
        }
        return new WriteEvaluator(latest, put, timestamp, write.steps().size()).evaluate(write);
    }

    static Trial tryOut(Write write, long timestamp, Function<Key, Version> latest) {
        List<Version> versions = new ArrayList<>(1);
        WriteEvaluator evaluator = new WriteEvaluator(
                latest, versions::add, timestamp, write.steps().size());
        Outcome outcome = evaluator.evaluate(write);
        return new Trial(outcome, versions, evaluator.deadlines.moving(), evaluator.deadlines.validBefore());
    }

    /** Runs steps one by one, without writing, to tell which keys they leave with a value. */
    public static final class Rehearsal {
        private final WriteEvaluator evaluator;

        public Rehearsal(Function<Key, Version> latest, long timestamp) {
            evaluator = new WriteEvaluator(latest, _ -> {}, timestamp, Integer.MAX_VALUE);
        }

        public void run(Step step) {
            evaluator.applyStep(step);
            if (evaluator.copiedBytes > COPIED_BYTES_MAX) {
                throw new StillframeException(WRITE_RETURNS_TOO_MUCH.code(), WRITE_RETURNS_TOO_MUCH.message());
            }
        }

        public boolean isLive(Key key) {
            return evaluator.lengthOf(key) != StoredValues.ABSENT;
        }
    }

    private Outcome evaluate(Write write) {
        for (int i = 0; i < write.conditions().size(); i++) {
            if (!holds(write.conditions().get(i))) {
                return new Outcome.ConditionFailed(timestamp);
            }
        }
        // After the conditions, since a false one may show that an earlier copy of this write was applied.
        return timestamp > write.deadline() ? new Outcome.PastDeadline(timestamp, write.deadline()) : applySteps(write);
    }

    /**
     * The reply of a write that was applied at this timestamp, worked out again from the versions just before it. It is the
     * results or UNKNOWN, and never a refusal, which would say that nothing was written.
     */
    public static Response replyOf(Write write, long timestamp, Function<Key, Version> before) {
        List<Step> steps = write.steps();
        if (!write.crossesGroups()) {
            return redo(steps, timestamp, before);
        }
        // Its ranges may have merged since, and each had the limits of one write to itself. So has each key here.
        Map<Key, List<Integer>> placesOfKeys = new LinkedHashMap<>();
        for (int place = 0; place < steps.size(); place++) {
            placesOfKeys
                    .computeIfAbsent(steps.get(place).key(), _ -> new ArrayList<>(1))
                    .add(place);
        }
        StepResult[] results = new StepResult[steps.size()];
        for (List<Integer> places : placesOfKeys.values()) {
            Response ofKey = redo(places.stream().map(steps::get).toList(), timestamp, before);
            if (!(ofKey instanceof Response.Written written)) {
                return ofKey;
            }
            for (int i = 0; i < places.size(); i++) {
                results[places.get(i)] = written.results().get(i);
            }
        }
        return new Response.Written(timestamp, true, List.of(results));
    }

    private static Response redo(List<Step> steps, long timestamp, Function<Key, Version> before) {
        return apply(new Write(List.of(), steps, true), timestamp, before, _ -> {}) instanceof Outcome.Written written
                ? written.forProposer().toResponse()
                : new Response.Failure(
                        ErrorCode.UNKNOWN, "the write was applied, but its results cannot be worked out again");
    }

    /** The keys whose stored versions the write may look at. */
    public static List<Key> keysRead(Write write) {
        List<Key> keys = List.of();
        for (int i = 0; i < write.conditions().size(); i++) {
            keys = TaggedAttempts.plus(keys, write.conditions().get(i).key());
        }
        for (int i = 0; i < write.steps().size(); i++) {
            Step step = write.steps().get(i);
            if (readsItsKey(step)) {
                keys = TaggedAttempts.plus(keys, step.key());
            }
        }
        return keys;
    }

    private boolean holds(Condition condition) {
        return switch (condition) {
            case Condition.HasVersion wanted ->
                wanted.timestamp() == stored.outline(wanted.key()).timestamp();
            case Condition.AtLeast(Key key, long least) -> {
                OptionalLong number = integerOf(key);
                yield number.isPresent() && number.getAsLong() >= least;
            }
            case Condition.UnchangedSince _ -> throw new IllegalStateException("the leader resolves this condition");
        };
    }

    private static boolean readsItsKey(Step step) {
        return !(step instanceof Step.Set set && isBlind(set));
    }

    private static boolean isBlind(Step.Set set) {
        return set.when() == Step.When.ALWAYS
                && !set.returnPrevious()
                && set.lifetime().kind() != Lifetime.Kind.KEPT;
    }

    private Outcome applySteps(Write write) {
        List<StepResult> results = new ArrayList<>(write.steps().size());
        for (Step step : write.steps()) {
            StepResult result = applyStep(step);
            String error = write.continueOnError() ? null : errorOf(result);
            if (error != null) {
                return new Outcome.Failed(ErrorCode.ERR, error);
            }
            byte[] returned = result.value();
            returnedBytes += returned == null ? 0 : returned.length;
            if (returnedBytes > Limits.REQUEST_BYTES_MAX || copiedBytes > COPIED_BYTES_MAX) {
                return RETURNS_TOO_MUCH;
            }
            results.add(result);
        }
        if (changed != null) {
            changed.values().forEach(put);
        }
        // A receipt keeps the results for a while.
        return new Outcome.Written(
                timestamp, results.equals(ONE_STEP_DONE) ? ONE_STEP_DONE : StepResult.compact(results));
    }

    /** Null unless the step has failed. */
    public static @Nullable String errorOf(StepResult result) {
        return switch (result.status()) {
            case NOT_AN_INTEGER -> "value is not an integer or out of range";
            case OVERFLOW -> "increment or decrement would overflow";
            case TOO_LONG -> "the append would make a value of over 4 MiB";
            case DONE, SKIPPED -> null;
        };
    }

    private StepResult applyStep(Step step) {
        return switch (step) {
            case Step.Read read -> StepResult.of(Status.DONE, valueOf(read.key()));
            case Step.Increment increment -> increment(increment);
            case Step.Set set -> set(set);
            case Step.Expire expire -> expire(expire);
            case Step.Append append -> append(append.key(), append.suffix());
            case Step.Inspect(Key key) ->
                StepResult.of(
                        Status.DONE,
                        lengthOf(key) == StoredValues.ABSENT
                                ? null
                                : new Step.Inspect.Summary(lengthOf(key), lifetimeOf(key)).encode());
        };
    }

    /** The version has the whole value, so a backup or a standby needs no older one, which may have expired there. */
    private StepResult expire(Step.Expire step) {
        Key key = step.key();
        boolean wanted = lengthOf(key) != StoredValues.ABSENT && deadlines.allows(step, lifetimeOf(key));
        if (wanted) {
            change(key, valueToRewrite(key), step.lifetime());
        }
        return StepResult.of(wanted ? Status.DONE : Status.SKIPPED, null);
    }

    private StepResult append(Key key, byte[] suffix) {
        int length = Math.max(0, lengthOf(key)) + suffix.length;
        if (length > Limits.VALUE_BYTES_MAX) {
            return new StepResult(Status.TOO_LONG, null);
        }
        byte[] start = valueToRewrite(key);
        byte[] value = start == null ? new byte[length] : Arrays.copyOf(start, length);
        System.arraycopy(suffix, 0, value, length - suffix.length, suffix.length);
        copiedBytes += length;
        change(key, value, Lifetime.KEPT);
        return new StepResult(Status.DONE, Integer.toString(length).getBytes(US_ASCII));
    }

    private byte @Nullable [] valueToRewrite(Key key) {
        returnedBytes += changedVersion(key) == null ? Math.max(0, lengthOf(key)) : 0;
        return valueOf(key);
    }

    private Lifetime lifetimeOf(Key key) {
        Version version = changedVersion(key);
        return deadlines.lifetimeOf(key, version == null ? stored.outline(key).expires() : version.expires());
    }

    private StepResult set(Step.Set set) {
        byte[] previous = set.returnPrevious() ? valueOf(set.key()) : null;
        boolean wanted = switch (set.when()) {
            case ALWAYS -> true;
            case IF_ABSENT -> lengthOf(set.key()) == StoredValues.ABSENT;
            case IF_PRESENT -> lengthOf(set.key()) != StoredValues.ABSENT;
            case IF_EQUAL -> hasValue(set.key(), set.expected());
        };
        if (wanted) {
            change(set.key(), set.value(), set.lifetime());
        }
        return StepResult.of(wanted ? Status.DONE : Status.SKIPPED, previous);
    }

    private boolean hasValue(Key key, byte @Nullable [] expected) {
        return expected != null && lengthOf(key) == expected.length && Arrays.equals(valueOf(key), expected);
    }

    private StepResult increment(Step.Increment increment) {
        OptionalLong current = integerOf(increment.key());
        if (current.isEmpty()) {
            return new StepResult(Status.NOT_AN_INTEGER, null);
        }
        try {
            long sum = Math.addExact(current.getAsLong(), increment.delta());
            byte[] value = Long.toString(sum).getBytes(US_ASCII);
            change(increment.key(), value, Lifetime.KEPT);
            return new StepResult(Status.DONE, value);
        } catch (ArithmeticException overflow) {
            return new StepResult(Status.OVERFLOW, null);
        }
    }

    private OptionalLong integerOf(Key key) {
        return lengthOf(key) > INTEGER_BYTES_MAX ? OptionalLong.empty() : Step.Increment.integerIn(valueOf(key));
    }

    private byte @Nullable [] valueOf(Key key) {
        Version version = changedVersion(key);
        return version == null ? stored.value(key) : version.value();
    }

    private int lengthOf(Key key) {
        Version version = changedVersion(key);
        if (version == null) {
            return stored.outline(key).length();
        }
        byte[] value = version.value();
        return value == null ? StoredValues.ABSENT : value.length;
    }

    private void change(Key key, byte @Nullable [] value, Lifetime lifetime) {
        Version version =
                deadlines.newVersion(key, value, lifetime.kind() == Lifetime.Kind.KEPT ? lifetimeOf(key) : lifetime);
        if (changed == null) {
            put.accept(version);
        } else {
            changed.put(key, version);
        }
    }

    private @Nullable Version changedVersion(Key key) {
        return changed == null ? null : changed.get(key);
    }
}
