package io.stillframe.backup.api;

/** What a restore does about the keys that are there, and when it ends. */
public enum RestoreMode {
    /** Loads a span that has no live keys, and opens it. */
    FILL,
    /** Loads such a span, and keeps it closed and up to date with the collection until it is promoted. */
    FOLLOW,
    /** Turns a span's live keys into those of the backup. */
    REPLACE,
    /** Counts what {@link #REPLACE} would change. It writes nothing, and closes no key. */
    DRY_RUN,
    /** Turns all keys of a former source into its successor's, and then goes on as {@link #FOLLOW}. */
    REJOIN,
    /** Opens a new cluster's keys at once, and then loads them. */
    ONLINE;

    /** Whether it expects live keys, and compares them with the backup's. */
    public boolean compares() {
        return this == REPLACE || this == DRY_RUN || this == REJOIN;
    }

    /** Whether its cluster is a standby, or is becoming one. */
    public boolean follows() {
        return this == FOLLOW || this == REJOIN;
    }
}
