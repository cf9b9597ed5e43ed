package io.stillframe.range.state;

import java.util.concurrent.TimeUnit;

/**
 * The numbers that a restore's fences carry. A range takes loads only with the token of the fence that stands, so a
 * job shuts out its own late requests by raising its fence again with a later token. In order, a job's tokens are its
 * id, then one for each round of a standby, and last the negative of its id, with which it undoes its work.
 */
public final class FenceToken {
    /** Of the fence that a cluster is born with if it is to be restored. It shuts out only clients. */
    public static final long GATE = Long.MAX_VALUE;

    /** Of the periods whose versions a repair may have lost. They shut out only clients' reads of those times. */
    static final long LOSS = GATE - 1;

    /**
     * Of the time before a cluster without a gate was filled from another's backups. It is never raised: lifting it shuts
     * clients out of all earlier times.
     */
    public static final long SUCCESSION = GATE - 2;

    /**
     * Of the keys that an online restore has yet to load. It is never raised: lifting it lifts the gate, and leaves the keys behind
     * that {@link Unloaded}. A gate stands only once, so no late request can close them again.
     */
    public static final long UNLOADED = GATE - 4;

    private static final long JOB_MASK = 0xffff_ffffL;

    /** The tokens from here to {@link #CLUSTER_END} are of the whole cluster's fence, which shuts out only clients. They count as one job's. */
    private static final long CLUSTER_START = 1L << 62;

    private static final long CLUSTER_END = CLUSTER_START + (1L << 61);
    private static final long CLUSTER_JOB = JOB_MASK - 3;

    private FenceToken() {}

    /** The next token of the cluster's fence. It rises with the time too, since a repair may have lost the last one. */
    public static long ofCluster(long last, long nowNanos, boolean closes) {
        long even = Math.max(last / 2 * 2 + 2, CLUSTER_START + 2 * TimeUnit.NANOSECONDS.toMillis(nowNanos));
        return closes ? even + 1 : even;
    }

    /** About when that token of the cluster's was given, or 0 for none. */
    public static long timeOf(long token) {
        return token == 0 ? 0 : TimeUnit.MILLISECONDS.toNanos((token - CLUSTER_START) / 2);
    }

    static boolean isOfCluster(long token) {
        return CLUSTER_START <= token && token < CLUSTER_END;
    }

    /** Whether that token of the cluster's turns requests away for good, and not for a moment. */
    public static boolean closes(long token) {
        return token % 2 == 1;
    }

    /** Round 0 is the load of the backups that the job began with. */
    public static long ofRound(long job, int round) {
        return job | ((long) round << Integer.SIZE);
    }

    public static int roundOf(long token) {
        return (int) (token >>> Integer.SIZE);
    }

    public static long ofUndoing(long job) {
        return -job;
    }

    public static boolean undoes(long token) {
        return token < 0;
    }

    /** A standby that has begun to follow is never taken back, so it need not keep the history since its fence. */
    static boolean mayBeTakenBack(long token) {
        return token <= JOB_MASK;
    }

    /** Whether the first is a later token of the same job. */
    static boolean supersedes(long token, long other) {
        return isSameJob(token, other) && !undoes(other) && (undoes(token) || token > other);
    }

    static boolean isSameJob(long token, long other) {
        return jobOf(token) == jobOf(other);
    }

    public static long jobOf(long token) {
        return isOfCluster(token) ? CLUSTER_JOB : Math.abs(token) & JOB_MASK;
    }
}
