package io.stillframe.meta.time;

import io.stillframe.meta.Cluster;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.TimeSaver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Has a range's voters save the time beside their timelines. A new timeline hears a majority of them, so that is as good
 * as an entry of the range. See {@code journal/time-after-an-outage.md}.
 */
final class TimeSaves implements TimeSaver {

    private static final long PAUSE_NANOS = Duration.ofMillis(200).toNanos();
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    private final Cluster cluster;
    private final ClusterClock clock;
    private long nextNanos;

    TimeSaves(Cluster cluster, ClusterClock clock) {
        this.cluster = cluster;
        this.clock = clock;
        nextNanos = cluster.loop().nanoTime();
    }

    @Override
    public void saveOn(List<Integer> voters, long timestamp) {
        cluster.loop().execute(() -> {
            if (cluster.loop().nanoTime() - nextNanos >= 0) {
                nextNanos = cluster.loop().nanoTime() + PAUSE_NANOS;
                ask(voters, Math.max(timestamp, clock.passed().timestamp()));
            }
        });
    }

    private void ask(List<Integer> voters, long timestamp) {
        AtomicInteger saved = new AtomicInteger();
        voters.forEach(voter -> cluster.call(voter, new TimeCalls.SaveTime(timestamp), TIMEOUT)
                .thenRun(() -> {
                    if (saved.incrementAndGet() > voters.size() / 2) {
                        clock.noteCommitted(timestamp);
                    }
                }));
    }
}
