package io.stillframe.archive;

import java.util.List;

/**
 * What a job set out to back up. {@code from} is 0 for a full backup, the oldest restorable time for one with history,
 * and the exclusive start of an incremental. During {@code restoresRunning} the cluster held part of a restore, so
 * those times cannot be restored to.
 */
public record BackupSpec(String id, String clusterId, Kind kind, long from, long asOf, List<Window> restoresRunning) {}
