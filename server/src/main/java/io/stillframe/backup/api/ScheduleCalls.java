package io.stillframe.backup.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.format.KeySource;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Directive;
import io.stillframe.protocol.Timestamp;
import java.util.List;
import java.util.Objects;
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
     * Creates a schedule, once the cluster is finalized.
     *
     * @param requestId random, and the same in every retry
     * @param takeOver whether to become the writer of another cluster's collection
     * @param force whether to do that without watching for a live owner
     */
    public record AddSchedule(
            long requestId,
            String uri,
            boolean takeOver,
            ScheduleOptions options,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean force)
            implements OnSchedules<ScheduleInfo> {
        public AddSchedule(long requestId, String uri, boolean takeOver, ScheduleOptions options) {
            this(requestId, uri, takeOver, options, false);
        }

        /** The same in a call that version 0.7.1 knows, if it has one. */
        public OnSchedules<ScheduleInfo> inOldestForm() {
            if (!options.policy().equals(Policy.NONE)) {
                return this;
            }
            CreateSchedule create = new CreateSchedule(
                    requestId,
                    uri,
                    options.keyFile(),
                    options.full(),
                    options.incremental(),
                    options.keepNanos(),
                    takeOver,
                    options.continuous(),
                    options.pace(),
                    options.fingerprint(),
                    force);
            return options.merge() ? new CreateMergingSchedule(create) : create;
        }
    }

    /** Sets the fields of the schedule's {@link ScheduleOptions} that the changes have. */
    public record AlterSchedule(long schedule, ObjectNode changes) implements OnSchedules<ScheduleInfo> {}

    /** {@link AddSchedule} as version 0.7.1 sends and knows it. */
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
            boolean fingerprint,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean force)
            implements OnSchedules<ScheduleInfo> {
        public CreateSchedule(
                long requestId,
                String uri,
                @Nullable String keyFile,
                String full,
                @Nullable String incremental,
                long keepNanos,
                boolean takeOver,
                boolean continuous,
                @Nullable Pace pace,
                boolean fingerprint) {
            this(requestId, uri, keyFile, full, incremental, keepNanos, takeOver, continuous, pace, fingerprint, false);
        }

        public CreateSchedule(
                long requestId,
                String uri,
                @Nullable String keyFile,
                String full,
                @Nullable String incremental,
                long keepNanos) {
            this(requestId, uri, keyFile, full, incremental, keepNanos, false, false, Pace.USUAL, false);
        }

        public AddSchedule inNewestForm(boolean merge) {
            return new AddSchedule(
                    requestId,
                    uri,
                    takeOver,
                    new ScheduleOptions(
                            keyFile,
                            full,
                            incremental,
                            continuous,
                            merge,
                            keepNanos,
                            Objects.requireNonNullElse(pace, Pace.USUAL),
                            fingerprint,
                            Policy.NONE),
                    force);
        }
    }

    /** The same with fulls that are merged. It is a call of its own, so that an earlier release refuses it. */
    public record CreateMergingSchedule(CreateSchedule schedule) implements OnSchedules<ScheduleInfo> {}

    /** Starts no more backups until it is resumed. Running ones go on, and its history stays held. */
    public record PauseSchedule(long schedule) implements OnSchedules<ScheduleInfo> {}

    /** The flags are those of {@link AddSchedule}. */
    public record ResumeSchedule(
            long schedule,
            boolean takeOver,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean force) implements OnSchedules<ScheduleInfo> {
        public ResumeSchedule(long schedule, boolean takeOver) {
            this(schedule, takeOver, false);
        }
    }

    /**
     * Gives a collection, and the schedule that writes to it, a new key.
     *
     * @param keyFile the present key, without which the call is refused
     */
    public record ChangeKey(String uri, @Nullable String keyFile, String newKeyFile) implements OnSchedules<Call.Ok> {}

    /** Starts no more backups. Running ones go on, and the collection stays as it is. */
    public record DropSchedule(long schedule) implements OnSchedules<Call.Ok> {}

    public record ListSchedules() implements Call<ScheduleList> {}

    /**
     * The schedules, and what else bears on whether the cluster could be recovered.
     *
     * @param stopped why the cluster is no longer being backed up, if so
     * @param standby that of its job, if the cluster's last restore of all keys made it a standby
     */
    public record ScheduleList(
            List<ScheduleInfo> schedules,
            @Nullable String stopped,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            JobState standby) {}

    /**
     * A schedule as operators see it.
     *
     * @param nextIncremental 0 if there will be none
     * @param lastSuccess the timestamp of its newest complete backup or round, or 0
     * @param lagSeconds for a continuous one with a backup, the age of the newest moment that can be restored
     * @param running its unfinished jobs
     * @param missed why a backup that was due has not been made, until a later one succeeds
     * @param overdueSeconds for how long a backup later than all that can be restored has been due
     * @param keyId that of the key which opens its collection. A key file's is null until the collection has been read
     * @param options null from a leader of version 0.7.1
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
            Merging merge,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Drilling drill,

            double overdueSeconds,
            @Nullable String keyId,
            @Nullable ScheduleOptions options,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            CopyInfo copy,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Borrowed borrowed,

            List<String> warnings) {
        public ScheduleInfo {
            if (keyId == null && options != null && options.keyFile() != null) {
                keyId = KeySource.idIn(options.keyFile());
            }
            warnings = Objects.requireNonNullElse(warnings, List.of());
        }
    }

    /** The schedule's newest full is borrowed, so a restore also reads this cluster's backups up to that time. */
    public record Borrowed(String cluster, @Timestamp long asOf) {}

    /**
     * A schedule's second collection.
     *
     * @param asOf its newest moment; 0 if it has none, or this coordinator has yet to read it
     * @param lagSeconds how far it is behind the schedule's own collection
     * @param lacking how many backups it has yet to get
     */
    public record CopyInfo(
            String uri,
            @Timestamp long asOf,
            double lagSeconds,
            int lacking,
            @Nullable String trouble) {}

    /**
     * What only a schedule with drills has.
     *
     * @param next when one is or was due; 0 while the schedule is paused
     * @param dueSeconds for how long one has been due without ending
     * @param endedAt when the last one did, or 0
     */
    public record Drilling(
            @Timestamp long next,
            boolean running,
            long dueSeconds,
            @Timestamp long endedAt,
            @Nullable DrillReport last) {}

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
