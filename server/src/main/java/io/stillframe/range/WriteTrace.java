package io.stillframe.range;

import io.stillframe.protocol.Response;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Where one write's time goes. Given to {@link Ranges#serve} as the reply, it is told as each stage ends. It passes from
 * thread to thread with its write, so only one uses it at a time.
 */
public final class WriteTrace implements Consumer<Response> {
    /** In order. Each begins where the one before it ends. */
    public enum Stage {
        /** From the client's first attempt until a network loop has read this one. */
        ARRIVAL,
        /** Until the range loop has logged it, which includes any wait for a lease. */
        QUEUE,
        /** Until it is sent to the followers. */
        PACING,
        /** Until it is on the leader's disk, or on a majority's. */
        FSYNC,
        MAJORITY,
        APPLY,
        COMMIT_WAIT,
        /** Until the network loop has written the answer. */
        REPLY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int STAGES = Stage.values().length;

    private final LongSupplier nanoTime;
    private final BiConsumer<WriteTrace, Response> reply;
    private final long[] nanos = new long[STAGES];
    private int ended = Stage.ARRIVAL.ordinal();
    private long endedNanos;

    public WriteTrace(LongSupplier nanoTime, long arrivalNanos, BiConsumer<WriteTrace, Response> reply) {
        this.nanoTime = nanoTime;
        this.reply = reply;
        nanos[ended] = arrivalNanos;
        endedNanos = nanoTime.getAsLong();
    }

    /** The time goes to the stage that was running. Any others up to this one were over already. */
    public void end(Stage stage) {
        if (!hasEnded(stage)) {
            long nowNanos = nanoTime.getAsLong();
            nanos[ended + 1] = nowNanos - endedNanos;
            ended = stage.ordinal();
            endedNanos = nowNanos;
        }
    }

    public long nanos(Stage stage) {
        return nanos[stage.ordinal()];
    }

    public long totalNanos() {
        long total = 0;
        for (long stage : nanos) {
            total += stage;
        }
        return total;
    }

    /** From reading the request to having its answer. */
    public long serviceNanos() {
        return totalNanos() - nanos(Stage.ARRIVAL) - nanos(Stage.REPLY);
    }

    public boolean hasEnded(Stage stage) {
        return stage.ordinal() <= ended;
    }

    @Override
    public void accept(Response response) {
        end(Stage.COMMIT_WAIT);
        reply.accept(this, response);
    }
}
