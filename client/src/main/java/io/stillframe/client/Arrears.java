package io.stillframe.client;

/** Tells a node that is working off a backlog from one that is overloaded, by the age of what it answers. */
final class Arrears {
    private final long horizonNanos;
    private long agesNanos;
    private int answers;
    private long lastMeanNanos;
    private long periodStartNanos;

    Arrears(long horizonNanos, long nowNanos) {
        this.horizonNanos = horizonNanos;
        periodStartNanos = nowNanos;
    }

    void onAnswer(long ageNanos) {
        agesNanos += ageNanos;
        answers++;
    }

    /** Ends a period with at least one answer. Returns whether, at this pace, the node catches up within the horizon. */
    boolean endPeriod(long nowNanos) {
        long meanNanos = agesNanos / answers;
        agesNanos = 0;
        answers = 0;
        boolean gains = meanNanos < lastMeanNanos * (1 - (double) (nowNanos - periodStartNanos) / horizonNanos);
        lastMeanNanos = meanNanos;
        periodStartNanos = nowNanos;
        return gains;
    }
}
