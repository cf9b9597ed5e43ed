package io.stillframe.slow;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a request pays for: it is counted in its grade, and so are its keys. Only the few dozen of each grade that are kept in a
 * second allocate anything. Any thread may record.
 */
public final class Recorder implements Trace.Listener {
    /** So that threads seldom share a counter. */
    private static final int STRIPES = 8;

    private static final int SAMPLES_PER_GRADE = 8;
    private static final int KEYS_PER_STRIPE = 256;
    private static final int KEYS_PER_REQUEST_MAX = 64;

    private final LongSupplier nanoTime;
    private final List<Stripe> stripes =
            Stream.generate(Stripe::new).limit(STRIPES).toList();

    /** What was recorded since the last harvest. */
    record Harvest(List<Graded> requests, List<Sample> slowest, List<Reservoir.Draw<Key>> keys) {}

    record Graded(Kind kind, int grade, Reservoir.Draw<Sample> draw) {}

    private static final class Stripe {
        final List<Reservoir<Sample>> requests = Stream.generate(() -> new Reservoir<Sample>(SAMPLES_PER_GRADE))
                .limit((long) Kind.ALL.size() * Grades.COUNT)
                .toList();
        final Reservoir<Key> keys = new Reservoir<>(KEYS_PER_STRIPE);
        final AtomicReference<@Nullable Sample> slowest = new AtomicReference<>();

        Reservoir<Sample> of(Kind kind, int grade) {
            return requests.get(kind.ordinal() * Grades.COUNT + grade);
        }

        boolean isSlowest(Kind kind, long nanos) {
            Sample before = slowest.get();
            return kind != Kind.PREPARE && (before == null || nanos > before.totalNanos());
        }

        void keep(Sample sample, int place) {
            if (place != Reservoir.NO_PLACE) {
                of(sample.kind(), Grades.of(sample.totalNanos())).put(place, sample);
            }
            if (isSlowest(sample.kind(), sample.totalNanos())) {
                slowest.set(sample);
            }
        }

        void count(Key key) {
            int place = keys.count();
            if (place != Reservoir.NO_PLACE) {
                keys.put(place, key);
            }
        }
    }

    public Recorder(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    /** The keys of a relayed request were counted by its gateway, which answers some reads itself. */
    @Override
    public void onAnswered(Request request, boolean relayed, Response response, Trace trace) {
        Kind kind = kindOf(request);
        if (kind == null) {
            return;
        }
        Stripe stripe = ownStripe();
        int grade = Grades.of(trace.totalNanos());
        int place = stripe.of(kind, grade).count();
        if (grade > 0 && (place != Reservoir.NO_PLACE || stripe.isSlowest(kind, trace.totalNanos()))) {
            stripe.keep(Sample.of(kind, trace, keysOf(request)), place);
        }
        if (!relayed && !(response instanceof Response.Redirect)) {
            if (request instanceof Request.Get get) {
                countKeys(get.keys());
            } else if (request instanceof Request.Attempt attempt) {
                countKeys(attempt.write(), stripe);
            }
        }
    }

    /** The wait has just ended. The keys are asked for only if it is kept. */
    public void onGatewayWait(long nanos, long forKeysNanos, Supplier<List<Key>> keys) {
        int grade = Grades.of(nanos);
        if (grade > 0) {
            Stripe stripe = ownStripe();
            int place = stripe.of(Kind.GATEWAY, grade).count();
            if (place != Reservoir.NO_PLACE || stripe.isSlowest(Kind.GATEWAY, nanos)) {
                stripe.keep(
                        Sample.inGateway(nanoTime.getAsLong(), nanos, forKeysNanos, first(keys.get().stream())), place);
            }
        }
    }

    public void countKeys(List<Key> keys) {
        Stripe stripe = ownStripe();
        for (int i = 0; i < Math.min(keys.size(), KEYS_PER_REQUEST_MAX); i++) {
            stripe.count(keys.get(i));
        }
    }

    Harvest harvest() {
        Harvest harvest = new Harvest(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (Stripe stripe : stripes) {
            for (Kind kind : Kind.ALL) {
                for (int grade = 0; grade < Grades.COUNT; grade++) {
                    if (!stripe.of(kind, grade).isEmpty()) {
                        harvest.requests()
                                .add(new Graded(
                                        kind, grade, stripe.of(kind, grade).draw()));
                    }
                }
            }
            Stream.ofNullable(stripe.slowest.getAndSet(null)).forEach(harvest.slowest()::add);
            harvest.keys().add(stripe.keys.draw());
        }
        return harvest;
    }

    private static void countKeys(Write write, Stripe stripe) {
        int steps = Math.min(write.steps().size(), KEYS_PER_REQUEST_MAX);
        for (int i = 0; i < steps; i++) {
            stripe.count(write.steps().get(i).key());
        }
        for (int i = 0; i < Math.min(write.conditions().size(), KEYS_PER_REQUEST_MAX - steps); i++) {
            Key key = write.conditions().get(i).key();
            if (!isAmongSteps(key, write)) {
                stripe.count(key);
            }
        }
    }

    private static boolean isAmongSteps(Key key, Write write) {
        for (int i = 0; i < write.steps().size(); i++) {
            if (write.steps().get(i).key().equals(key)) {
                return true;
            }
        }
        return false;
    }

    private Stripe ownStripe() {
        return stripes.get((int) (Thread.currentThread().threadId() % STRIPES));
    }

    /** Null for the requests of jobs. */
    private static @Nullable Kind kindOf(Request request) {
        if (request instanceof Request.Get) {
            return Kind.GET;
        } else if (request instanceof Request.Attempt) {
            return Kind.WRITE;
        } else if (request instanceof Request.Prepare) {
            return Kind.PREPARE;
        }
        return request instanceof Request.Scan scan && scan.restoreJob() == Request.NO_JOB ? Kind.SCAN : null;
    }

    private static List<Key> keysOf(Request request) {
        Stream<Key> named = switch (request) {
            case Request.Get get -> get.keys().stream();
            case Request.Attempt attempt -> attempt.write().steps().stream().map(Step::key);
            default -> Stream.empty();
        };
        return first(Stream.concat(Stream.of(request.routingKey()), named));
    }

    private static List<Key> first(Stream<Key> keys) {
        return keys.limit(KEYS_PER_REQUEST_MAX).toList();
    }
}
