package io.stillframe.archive.inventory;

import io.stillframe.archive.format.BackupSummary;

/**
 * One turn of a cluster as the source. A cluster that was switched over and back has two. The times are its own.
 *
 * @param from its birth, or 0 if none is on record
 * @param leftAt the time whose state its successor took, or {@link #NEVER}
 * @param until its next birth, or {@link #NEVER}
 */
public record Tenure(String clusterId, long from, long leftAt, long until) {
    public static final long NEVER = Long.MAX_VALUE;

    /** Also those from after the successor had left. */
    public boolean made(BackupSummary backup) {
        return backup.clusterId().equals(clusterId) && from <= backup.asOf() && backup.asOf() < until;
    }
}
