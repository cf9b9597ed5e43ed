package io.stillframe.archive;

import java.util.List;

/**
 * What a job set out to back up. {@code from} is 0 for a full backup, the oldest restorable time for one with history,
 * and the exclusive start of an incremental.
 */
public record BackupSpec(
        String id, String clusterId, Kind kind, long from, long asOf, List<RunningRestore> restoresRunning) {}
