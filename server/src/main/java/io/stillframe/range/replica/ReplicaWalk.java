package io.stillframe.range.replica;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Visits many replicas on the node's loop, a slice at a time, so that requests and heartbeats go on in between. To look at
 * 50,000 takes 12 ms at the least. See {@code journal/many-replicas.md}.
 */
public record ReplicaWalk(Loop loop, Tuning tuning, ReplicaTable replicas) {
    private static final Knob SLICE = Knob.limit("replicas visited at once", 512, 4);

    /** A task that is merely queued would run before the loop reads its sockets. */
    static final Duration PAUSE = Duration.ofMillis(1);

    public static int sliceSize(Tuning tuning) {
        return (int) tuning.valueOf(SLICE);
    }

    /** The replicas that the node has now, in key order, but for those that are gone when their turn comes. */
    public void all(Consumer<Replica> visit, Runnable then) {
        each(
                replicas.snapshot(),
                replica -> {
                    if (!replica.isGone()) {
                        visit.accept(replica);
                    }
                },
                then);
    }

    /** Any thread. Visits the replicas of keys, first on this thread and then on the caller's loop, so only their views may be read. */
    public void views(Executor callersLoop, Consumer<Replica> visit, Runnable then) {
        from(0, replicas.ofKeys(), slice -> slice.forEach(visit), callersLoop, then);
    }

    public <T> void each(List<T> items, Consumer<T> visit, Runnable then) {
        slices(items, slice -> slice.forEach(visit), then);
    }

    /** The first slice is visited at once. */
    public <T> void slices(List<T> items, Consumer<List<T>> visit, Runnable then) {
        from(0, items, visit, next -> loop.schedule(PAUSE, next), then);
    }

    private <T> void from(int first, List<T> items, Consumer<List<T>> visit, Executor later, Runnable then) {
        int end = Math.min(items.size(), first + sliceSize(tuning));
        replicas.countVisits(end - first);
        visit.accept(items.subList(first, end));
        if (end == items.size()) {
            then.run();
        } else {
            later.execute(() -> from(end, items, visit, later, then));
        }
    }
}
