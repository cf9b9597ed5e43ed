package io.stillframe.backup.api;

import io.stillframe.protocol.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * A job as operators see it.
 *
 * @param uri the collection; null for a fingerprint that is not recorded
 * @param from where an incremental's window, or a full backup's history, begins; 0 for other jobs
 * @param doneBytes key and value bytes that are checkpointed
 * @param progress an estimate from 0 to 1
 * @param bytesPerSecond the recent growth of {@code doneBytes}
 * @param secondsLeft an estimate, if there is one yet
 * @param waitingFor what holds the job up at present
 * @param historyHeldSeconds the age of the oldest history that the job keeps from being collected
 * @param error why the job failed
 * @param id the backup's name in its collection, once it is complete
 * @param versions versions exported or restored so far
 * @param bytes bytes stored in the collection so far; for other jobs than backups, the same as {@code doneBytes}
 * @param scannedBytes bytes read from the nodes' storage so far
 * @param fingerprint the result of a complete fingerprint job, whose {@code keys} counts the live keys
 * @param schedule the schedule that started the job
 * @param lagSeconds for a standby that follows, the age of the state that it holds
 * @param needsKey whether it is a standby that cannot go on without its collection's new key
 * @param mayLackKeys whether nodes of version 0.4.0 may have exported this backup, or the full that this restore reads
 * @param changes for a replacement, what it has done so far; null if it was given up, or a node did not count
 * @param dryRun whether it only counts those
 * @param serving whether it is an online restore whose cluster takes reads and writes
 */
public record JobInfo(
        long job,
        JobKind kind,
        JobState state,
        @Nullable String uri,
        @Timestamp long from,
        @Timestamp long asOf,
        @Timestamp long startedAt,
        double elapsedSeconds,
        long doneBytes,
        double progress,
        long bytesPerSecond,
        @Nullable Long secondsLeft,
        @Nullable String waitingFor,
        long historyHeldSeconds,
        @Nullable String error,
        @Nullable String id,
        long versions,
        long bytes,
        long scannedBytes,
        @Nullable String fingerprint,
        @Nullable Long keys,
        @Nullable Long schedule,
        @Nullable Double lagSeconds,
        boolean needsKey,
        boolean mayLackKeys,
        @Nullable KeyChanges changes,
        boolean dryRun,
        boolean serving) {}
