package io.stillframe.backup.jobs.state;

/** What a job settles while it prepares. {@link JobRow} is how it is stored. */
public sealed interface Plan {
    /** The job is still preparing, or ended before it had. A standby may have been promoted meanwhile. */
    record Pending(Following following) implements Plan {
        public static final Pending NEW = new Pending(Following.START);
    }

    /** The plan of a job that has got past preparing. */
    sealed interface Settled extends Plan permits BackupPlan, FingerprintPlan, MergingPlan, RestorePlan {
        /** The time of the state that the job reads or, for a standby, has reached. */
        long asOf();
    }
}
