package io.stillframe.backup.jobs.state;

/** A job's next step. It only ever moves down this list. */
public enum Phase {
    /** Checks the order and makes the plan. Nothing needs undoing yet. */
    PREPARING,
    /** A restore closes its span, and checks that it is empty. Keys in it may still be somebody else's. */
    FENCING,
    WORKING,
    /** A standby applies its collection's new backups. */
    FOLLOWING,
    /** A restore that was given up deletes its rows. */
    ERASING,
    /** A restore that was given up before it wrote anything lifts its fence. */
    UNFENCING,
    /** The result is fixed and cannot be cancelled: a backup writes its manifest, and a restore lifts its fence. */
    FINISHING,
    ENDED;

    /** Whether the job may be paused or cancelled. */
    public boolean isSteerable() {
        return this == PREPARING || this == FENCING || this == WORKING || this == FOLLOWING;
    }

    /** Whether a lasting error ends the job. */
    public boolean mayFail() {
        return isSteerable() && this != FOLLOWING;
    }
}
