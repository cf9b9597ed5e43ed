package io.stillframe.meta.time;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.ClockCalls;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.clock.ClusterClock;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * When this node had reason to think that cluster time was not the time of day. It keeps that until the metadata
 * leader has it, since writes go on while there is no leader. See journal/unsettled-time.md.
 */
final class TimeDoubt {
    /** Other nodes may have stamped writes this much earlier, before this one noticed. */
    private static final long MARGIN_NANOS = 2 * ClusterClock.WIDTH_MAX.toNanos();

    private static final long TELL_PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

    private final Cluster cluster;
    private final Runnable save;
    private @Nullable UnsettledPeriod seen;
    private boolean telling;
    private long nextTellNanos;

    /** {@code save} must write {@link #seen} to the disk. */
    TimeDoubt(Cluster cluster, @Nullable UnsettledPeriod saved, Runnable save) {
        this.cluster = cluster;
        this.seen = saved;
        this.save = save;
        nextTellNanos = cluster.loop().nanoTime();
    }

    @Nullable
    UnsettledPeriod seen() {
        return seen;
    }

    /** Doubts a timestamp, and all since any earlier doubt that the leader has yet to hear of. */
    void raise(long timestamp) {
        UnsettledPeriod before = seen;
        long from = Math.max(0, timestamp - MARGIN_NANOS);
        seen = before == null
                ? new UnsettledPeriod(from, timestamp)
                : new UnsettledPeriod(Math.min(before.from(), from), Math.max(before.to(), timestamp));
        if (before == null) {
            save.run();
        }
    }

    void tick() {
        UnsettledPeriod told = seen;
        if (told == null || telling || cluster.loop().nanoTime() - nextTellNanos < 0) {
            return;
        }
        telling = true;
        cluster.callLeader(new ClockCalls.NoteUnsettled(told)).whenComplete((_, failure) -> {
            telling = false;
            nextTellNanos = cluster.loop().nanoTime() + TELL_PAUSE_NANOS;
            if (failure == null && told.equals(seen)) {
                seen = null;
                save.run();
            }
        });
    }
}
