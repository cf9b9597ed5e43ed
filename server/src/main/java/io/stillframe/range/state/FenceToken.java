package io.stillframe.range.state;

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

    private static final long JOB_MASK = 0xffff_ffffL;

    private FenceToken() {}

    /** Round 0 is the load of the backups that the job began with. */
    public static long ofRound(long job, int round) {
        return job | ((long) round << Integer.SIZE);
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
        return Math.abs(token) & JOB_MASK;
    }
}
