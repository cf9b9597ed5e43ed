package io.stillframe.trace;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time that one request has spent in each stage. A subclass is that request's reply, so that tracing allocates nothing. It passes
 * from thread to thread with its request, so only one uses it at a time.
 */
public abstract class Trace implements Traced {
    /** For work that no client waits for. */
    public static final Trace NONE = new Trace(() -> 0) {
        @Override
        protected void onAnswer(Response response) {}
    };

    private static final float NANOS_PER_MILLI = 1e6f;
    private static final float HALF_FLOAT_MAX = 65_504;
    private static final long HALF_FLOAT_MASK = 0xFFFF;

    private final LongSupplier nanoTime;
    private long startNanos;
    private long sinceNanos;
    private Stage stage = Stage.QUEUE;
    private @Nullable Key awaitedKey;

    // Each has the milliseconds of four stages, as half floats. An array would be a second object.
    private long first;
    private long second;
    private long third;
    private long fourth;

    protected Trace(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        startNanos = nanoTime.getAsLong();
        sinceNanos = startNanos;
    }

    /** Hears of each request once its answer is on its way, on any thread. */
    public interface Listener {
        /** A request is relayed if a node sent it, for a Redis client or for work of its own. */
        void onAnswered(Request request, boolean relayed, Response response, Trace trace);
    }

    public static Trace of(Consumer<Response> reply) {
        return reply instanceof Traced traced ? traced.trace() : NONE;
    }

    protected abstract void onAnswer(Response response);

    @Override
    public final Trace trace() {
        return this;
    }

    @Override
    public final void accept(Response response) {
        begin(Stage.REPLY);
        onAnswer(response);
    }

    /** Ends the stage that was running. */
    public final void begin(Stage next) {
        if (next != stage && this != NONE) {
            end();
            stage = next;
        }
    }

    public final boolean isIn(Stage running) {
        return stage == running;
    }

    public final void awaitKey(Key key) {
        if (this != NONE) {
            begin(Stage.KEY);
            awaitedKey = key;
        }
    }

    /** Counts time that passed before this trace began. */
    public final void prepend(Stage earlier, long nanos) {
        if (this != NONE) {
            add(earlier, nanos);
            startNanos -= nanos;
        }
    }

    /** Counts the running stage up to now. */
    public final void end() {
        endAs(stage);
    }

    /** Counts the time since the last step as another stage's. The running one goes on. */
    public final void endAs(Stage actual) {
        if (this != NONE) {
            long nowNanos = nanoTime.getAsLong();
            add(actual, nowNanos - sinceNanos);
            sinceNanos = nowNanos;
        }
    }

    /** To three digits, and at most 65 s. */
    public final long nanos(Stage of) {
        return (long) (millis(of) * NANOS_PER_MILLI);
    }

    public final long totalNanos() {
        return sinceNanos - startNanos;
    }

    public final long endNanos() {
        return sinceNanos;
    }

    /** From reading the request to having its answer. */
    public final long serviceNanos() {
        return Math.max(0, totalNanos() - nanos(Stage.ARRIVAL) - nanos(Stage.REPLY));
    }

    /** Leaves out a read's waits for writes and followers. They tell of the writes' latency, and would hide a change in that of reads. */
    public final long ownReadNanos() {
        return nanos(Stage.LEASE) + nanos(Stage.STORE) + nanos(Stage.COMMIT_WAIT);
    }

    /** The last that it waited for, if that is known. */
    public final @Nullable Key awaitedKey() {
        return awaitedKey;
    }

    private float millis(Stage of) {
        long word = switch (of.ordinal() / 4) {
            case 0 -> first;
            case 1 -> second;
            case 2 -> third;
            default -> fourth;
        };
        return Float.float16ToFloat((short) (word >>> shiftOf(of)));
    }

    private void add(Stage to, long nanos) {
        float before = millis(to);
        float after = Math.min(HALF_FLOAT_MAX, before + nanos / NANOS_PER_MILLI);
        long change = ((Float.floatToFloat16(before) ^ Float.floatToFloat16(after)) & HALF_FLOAT_MASK) << shiftOf(to);
        switch (to.ordinal() / 4) {
            case 0 -> first ^= change;
            case 1 -> second ^= change;
            case 2 -> third ^= change;
            default -> fourth ^= change;
        }
    }

    private static int shiftOf(Stage stage) {
        return stage.ordinal() % 4 * Short.SIZE;
    }
}
