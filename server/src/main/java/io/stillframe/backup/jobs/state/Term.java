package io.stillframe.backup.jobs.state;

import io.stillframe.backup.work.Archives;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.RunningTime;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.NowIn;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * What jobs and schedules work with during one term of the metadata leader.
 *
 * @param sender routes a request to its range's leader
 * @param clock cluster time on this node: good for timetables, but not known to be after every write
 * @param clockIsSet until then the clock may lag by a whole outage, so that whatever it dated would soon look as old
 * @param steadyNanos for leases, since it counts through a suspension. Any thread may read it
 */
public record Term(
        Cluster cluster,
        MetaLeader leader,
        Archives archives,
        Function<Request, CompletableFuture<Response>> sender,
        LongSupplier clock,
        BooleanSupplier clockIsSet,
        LongSupplier steadyNanos,
        RandomGenerator random) {

    public long time() {
        return clock.getAsLong();
    }

    /** For every age that destroys something. */
    public RunningTime runningTime() {
        return leader.runningTime(time());
    }

    /** Refuses for now, unless the clock is set. */
    public void requireTime() {
        if (!clockIsSet.getAsBoolean()) {
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE,
                    "the metadata leader does not know cluster time yet; see `stillframe status`");
        }
    }

    /** As {@link MetaLeader#repeat}, from when the clock is set. */
    public void repeatWithTime(Duration period, Runnable task) {
        leader.repeat(period, () -> {
            if (clockIsSet.getAsBoolean()) {
                task.run();
            }
        });
    }

    /** A timestamp at or after every write in the span. It needs no range outside that. */
    public CompletableFuture<Long> nowIn(Span span) {
        return span.equals(Span.ALL)
                ? cluster.now()
                : cluster.call(cluster.nodeId(), new NowIn(span), Duration.ofSeconds(10))
                        .thenApply(Now.Reply::timestamp);
    }

    /** A row key that sorts as the number does. */
    public static String rowKey(long id) {
        return String.format(Locale.ROOT, "%012d", id);
    }
}
