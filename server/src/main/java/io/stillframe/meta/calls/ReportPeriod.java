package io.stillframe.meta.calls;

import java.time.Duration;

/** How often a node reports to the metadata leader, and so how soon that may miss it. */
public final class ReportPeriod {
    public static final long LEAST_NANOS = Duration.ofSeconds(1).toNanos();

    /** Each report wakes several of the leader's threads, so the largest clusters report half as often. */
    private static final long PERIOD_NANOS_PER_NODE = 2_000_000;

    private ReportPeriod() {}

    public static long nanos(int nodes) {
        return Math.clamp(nodes * PERIOD_NANOS_PER_NODE, LEAST_NANOS, 2 * LEAST_NANOS);
    }
}
