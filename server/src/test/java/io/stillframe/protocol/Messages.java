package io.stillframe.protocol;

import static net.jqwik.api.Arbitraries.oneOf;
import static net.jqwik.api.Combinators.combine;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;

/** Arbitrary messages of every kind, valid or not. */
public final class Messages {
    private static final Arbitrary<Long> LONGS = Arbitraries.longs();
    private static final Arbitrary<Integer> COUNTS = Arbitraries.integers().greaterOrEqual(0);
    private static final Arbitrary<Boolean> FLAGS = Arbitraries.of(true, false);
    private static final Arbitrary<byte[]> BYTES =
            Arbitraries.bytes().array(byte[].class).ofMaxSize(200);
    private static final Arbitrary<byte[]> VALUES = BYTES.injectNull(0.2);
    private static final Arbitrary<Key> KEYS = BYTES.map(Key::of);
    private static final Arbitrary<Span> SPANS = combine(KEYS, KEYS).as(Span::new);
    private static final Arbitrary<Version> VERSIONS =
            combine(KEYS, LONGS, VALUES).as(Version::new);

    private Messages() {}

    public static Arbitrary<Request> requests() {
        Arbitrary<long[]> follows = LONGS.array(long[].class).ofMaxSize(3);
        Arbitrary<TryId> tries = combine(LONGS, LONGS).as(TryId::new);
        Arbitrary<Write> parts =
                writes().map(write -> new Write(write.conditions(), write.steps(), write.continueOnError()));
        return oneOf(List.of(
                combine(few(KEYS), LONGS).as(Request.Get::new),
                combine(SPANS, LONGS, COUNTS, LONGS).as(Request.Scan::new),
                combine(KEYS, FLAGS).as(Request.Time::new),
                combine(tries, KEYS, SPANS, LONGS).as(Request.HoldSpan::new),
                combine(SPANS, LONGS, LONGS).as(Request.Scan::anyChange),
                combine(LONGS, LONGS, LONGS, LONGS, LONGS, follows, writes()).as(Request.Attempt::new),
                combine(tries, KEYS, parts, FLAGS, LONGS).as(Request.Prepare::new),
                combine(tries, LONGS, SPANS, few(KEYS)).as(Request.Resolve::new),
                combine(tries, KEYS).as(Request.Inquire::new),
                combine(LONGS, SPANS).as(Request.Fence::new),
                combine(LONGS, SPANS).as(Request.Discard::new),
                combine(LONGS, SPANS, LONGS).as(Request.TakeBack::new),
                combine(SPANS, LONGS, COUNTS, LONGS)
                        .filter((_, _, _, job) -> job != Request.NO_JOB)
                        .as((span, asOf, limit, job) -> new Request.Scan(span, asOf, limit, job, true)),
                combine(KEYS, LONGS, LONGS, COUNTS).as(Request.Scan::versionsOf),
                combine(SPANS, LONGS, COUNTS, LONGS).as(Request.Scan::undoing),
                combine(LONGS, few(VERSIONS)).as(Request.Load::new),
                combine(SPANS, few(VERSIONS)).as(Request.Supply::new),
                combine(LONGS, SPANS, LONGS).as(Request.Unfence::new)));
    }

    static Arbitrary<Response> responses() {
        Arbitrary<StepResult> results =
                combine(Arbitraries.of(StepResult.Status.class), VALUES).as(StepResult::new);
        Arbitrary<RangeDescriptor> ranges =
                combine(LONGS, LONGS, SPANS, few(COUNTS), few(COUNTS), FLAGS).as(RangeDescriptor::new);
        return oneOf(List.of(
                few(VERSIONS).map(Response.Values::new),
                combine(few(VERSIONS), KEYS.injectNull(0.3)).as(Response.Rows::new),
                combine(LONGS, FLAGS, few(results)).as(Response.Written::new),
                combine(LONGS, SPANS).as(Response.Done::new),
                combine(ranges, COUNTS, LONGS).as(Route::new).injectNull(0.2).map(Response.Redirect::new),
                combine(Arbitraries.of(ErrorCode.class), Arbitraries.strings()).as(Response.Failure::new)));
    }

    private static Arbitrary<Write> writes() {
        Arbitrary<Condition> conditions = oneOf(List.of(
                combine(KEYS, LONGS).as(Condition.HasVersion::new),
                combine(KEYS, LONGS).as(Condition.AtLeast::new),
                combine(KEYS, LONGS).as(Condition.UnchangedSince::new)));
        Arbitrary<Step> steps = oneOf(List.of(
                combine(KEYS, VALUES, Arbitraries.of(Step.When.class), VALUES, FLAGS, lifetimes())
                        .as(Step.Set::new),
                combine(KEYS, lifetimes(), Arbitraries.of(Step.Expire.Only.class))
                        .as(Step.Expire::new),
                KEYS.map(key -> new Step.Append(key, key.bytes())),
                KEYS.map(Step.Inspect::new),
                combine(KEYS, LONGS).as(Step.Increment::new),
                KEYS.map(Step.Read::new)));
        Arbitrary<Long> deadlines = oneOf(List.of(LONGS, Arbitraries.just(Write.NO_DEADLINE)));
        return combine(
                        few(conditions),
                        few(steps),
                        FLAGS,
                        deadlines,
                        KEYS.map(Key::next).injectNull(0.5),
                        few(combine(SPANS, LONGS).as(Scanned::new)))
                .as(Write::new);
    }

    private static <T> Arbitrary<List<T>> few(Arbitrary<T> items) {
        return items.list().ofMaxSize(3);
    }

    private static Arbitrary<Lifetime> lifetimes() {
        return combine(Arbitraries.of(Lifetime.Kind.class), LONGS)
                .as((kind, amount) ->
                        kind == Lifetime.Kind.UNLIMITED ? Lifetime.UNLIMITED : new Lifetime(kind, amount));
    }
}
