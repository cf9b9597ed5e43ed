package io.stillframe.backup.admission;

/**
 * The least rate of exports that have no deadline, in bytes saved. A starved backup fails just as a stalled write
 * does, so this is a pace to keep, and not only a limit: a node that has lost time, to a busy processor, a cold client
 * or a slow upload, is allowed more until it has made that up.
 */
public final class Floor {
    /** Saves 40 TB on 60 nodes in six hours. */
    public static final long PROMISED_BYTES_PER_SECOND = 31_000_000;

    /** A job also spends time before its first page and after its last, and its nodes do not all end together. */
    static final double PACE = PROMISED_BYTES_PER_SECOND * 1.15;

    /** Those ends take about a second whatever the job's size, so a short one needs a head start. */
    private static final double OPENING_PACE = PROMISED_BYTES_PER_SECOND * 1.3;

    private static final double OPENING_SECONDS = 8;

    private static final double CATCH_UP_SECONDS = 1;

    /** Catching up must not become the disturbance that the throttle is there to prevent. */
    private static final double CATCH_UP_RATE_MAX = PACE / 2;

    /** An outage of the destination is not made up. */
    private static final double ARREARS_MAX = 30 * PACE;

    private double arrearsBytes;
    private double secondsAtWork;

    long bytesPerSecond() {
        return (long) (pace() + Math.min(arrearsBytes / CATCH_UP_SECONDS, CATCH_UP_RATE_MAX));
    }

    /** Counts a time in which the node had something to export. If it is excused, it owes no more than before. */
    void account(double seconds, double savedBytes, boolean excused) {
        double dueBytes = excused ? Math.min(pace() * seconds, savedBytes) : pace() * seconds;
        arrearsBytes = Math.clamp(arrearsBytes + dueBytes - savedBytes, 0, ARREARS_MAX);
        secondsAtWork += seconds;
    }

    /** The node has nothing to export. */
    void rest() {
        arrearsBytes = 0;
        secondsAtWork = 0;
    }

    private double pace() {
        return secondsAtWork < OPENING_SECONDS ? OPENING_PACE : PACE;
    }
}
