package io.stillframe.range.clock;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Whether cluster time may have yet to take up an outage. That is so while this node does not know the time to be settled,
 * and some node's wall clock is ahead of it. Each node works that out from its own readings, so that none can serve by a
 * new timeline before it has heard that it lags. See {@code journal/outage-on-probation.md}.
 */
final class PossibleLag {
    private static final long SILENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private record Sample(long wallNanos, long atNanos) {}

    private final Map<Integer, Sample> samples = new TreeMap<>();
    private boolean settled;

    void hear(int node, long wallNanos, long nowNanos) {
        if (!settled) {
            samples.put(node, new Sample(wallNanos, nowNanos));
        }
    }

    /** For as long as the process runs. */
    void settle() {
        settled = true;
        samples.clear();
    }

    boolean isSettled() {
        return settled;
    }

    /** The latest wall clock's time, if cluster time may yet jump there. */
    OptionalLong review(long clusterTime, long nowNanos) {
        samples.values().removeIf(sample -> nowNanos - sample.atNanos() > SILENCE_NANOS);
        long latest = samples.values().stream()
                .mapToLong(sample -> sample.wallNanos() + (nowNanos - sample.atNanos()))
                .reduce(clusterTime, Math::max);
        return latest - clusterTime > WallLead.LAG_MIN.toNanos() ? OptionalLong.of(latest) : OptionalLong.empty();
    }
}
