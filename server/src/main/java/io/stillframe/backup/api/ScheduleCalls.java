package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Timestamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Recurring backups. Every call is safe to retry. */
public final class ScheduleCalls {
    private ScheduleCalls() {}

    /**
     * All have one subject, since some name a schedule by its id and others by its collection.
     *
     * @param <R> the reply
     */
    public interface OnSchedules<R> extends Directive<R> {
        @Override
        default String subject() {
            return "schedules";
        }
    }

    /**
     * Cron expressions are in UTC and have five fields, or six with the seconds first.
     *
     * @param requestId random, and the same in every retry
     * @param incremental null for full backups only
     * @param keepNanos how far back restores must stay possible; 0 keeps every backup
     * @param continuous whether to save every change within seconds; the incrementals are then hourly unless given
     * @param takeOver whether to become the writer of another cluster's collection
     * @param fingerprint whether to record the cluster's fingerprint with each full
     * @param pace for each of its fulls and incrementals
     */
    public record CreateSchedule(
            long requestId,
            String uri,
            @Nullable String keyFile,
            String full,
            @Nullable String incremental,
            long keepNanos,
            boolean takeOver,
            boolean continuous,
            @Nullable Pace pace,
            boolean fingerprint)
            implements OnSchedules<ScheduleInfo> {
        public CreateSchedule(
                long requestId,
                String uri,
                @Nullable String keyFile,
                String full,
                @Nullable String incremental,
                long keepNanos) {
            this(requestId, uri, keyFile, full, incremental, keepNanos, false, false, Pace.USUAL, false);
        }
    }

    /** The same with fulls that are merged. It is a call of its own, so that an earlier release refuses it. */
    public record CreateMergingSchedule(CreateSchedule schedule) implements OnSchedules<ScheduleInfo> {}

    /** Starts no more backups until it is resumed. Running ones go on, and its history stays held. */
    public record PauseSchedule(long schedule) implements OnSchedules<ScheduleInfo> {}

    public record ResumeSchedule(long schedule, boolean takeOver) implements OnSchedules<ScheduleInfo> {}

    /**
     * Gives a collection, and the schedule that writes to it, a new key.
     *
     * @param keyFile the present key, without which the call is refused
     */
    public record ChangeKey(String uri, @Nullable String keyFile, String newKeyFile) implements OnSchedules<Call.Ok> {}

    /** Starts no more backups. Running ones go on, and the collection stays as it is. */
    public record DropSchedule(long schedule) implements OnSchedules<Call.Ok> {}

    public record ListSchedules() implements Call<ScheduleList> {}

    /** {@code stopped} says why the cluster is no longer being backed up, if so. */
    public record ScheduleList(
            List<ScheduleInfo> schedules, @Nullable String stopped) {}

    /**
     * A schedule as operators see it.
     *
     * @param nextIncremental 0 if there will be none
     * @param lastSuccess the timestamp of its newest complete backup or round, or 0
     * @param lagSeconds for a continuous one with a backup, the age of the newest moment that can be restored
     * @param running its unfinished jobs
     * @param missed why a backup that was due has not been made, until a later one succeeds
     */
    public record ScheduleInfo(
            long schedule,
            String uri,
            String full,
            @Nullable String incremental,
            long keepSeconds,
            @Timestamp long nextFull,
            @Timestamp long nextIncremental,
            @Timestamp long lastSuccess,
            List<Long> running,
            @Nullable String missed,
            boolean paused,
            boolean continuous,
            @Nullable Double lagSeconds,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Merging merge) {}

    /**
     * What only a schedule with merged fulls has.
     *
     * @param progress from 0 to 1 while a full is being merged
     * @param workers the live ones
     * @param unprovedSeconds the age of the oldest unproved span, once there is a full
     */
    public record Merging(
            @Nullable Double progress,
            int workers,
            @Nullable Double unprovedSeconds) {}
}
