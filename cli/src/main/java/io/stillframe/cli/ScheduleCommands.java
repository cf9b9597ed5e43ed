package io.stillframe.cli;

import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schedule",
        description = "Take backups on a schedule.",
        subcommands = {
            ScheduleCommands.Create.class,
            ScheduleCommands.ListSchedules.class,
            ScheduleCommands.Pause.class,
            ScheduleCommands.Resume.class,
            ScheduleCommands.Drop.class
        })
final class ScheduleCommands extends Helpful {
    @Command(
            name = "create",
            description = "Schedule backups. CRON is in UTC, with five fields, or six with the seconds first.")
    static final class Create extends ClusterAction {
        @Mixin
        CollectionOptions collection;

        @Option(names = "--full", required = true, paramLabel = "CRON", description = "When to take full backups.")
        String full;

        @Option(names = "--incremental", paramLabel = "CRON", description = "When to take incremental backups.")
        @Nullable
        String incremental;

        /**
         * A disaster then costs seconds of writes. It is off because each change is exported three times, in many small
         * requests to the collection. Turn it on for a standby, or when losing the writes since the last incremental is too
         * much. See journal/continuous-backup.md.
         */
        @Option(
                names = "--continuous",
                description =
                        "Save every change within seconds. Incrementals, hourly by default, then replace the small files.")
        boolean continuous;

        /**
         * Spares the nodes from reading all keys twice for each full. It is off because nothing is pruned until a merge has been
         * proved, which in a large cluster takes weeks. Turn it on where fulls disturb requests. See journal/merged-fulls.md.
         */
        @Option(
                names = "--merge",
                description =
                        "After the first, make each full out of the collection's own backups. See 'backup worker'.")
        boolean merge;

        /**
         * Gives each full a proof that outlasts the cluster's history. It is off because it reads every key a second time.
         * Turn it on for a schedule without incrementals to compare with. See journal/lasting-proof.md.
         */
        @Option(
                names = "--fingerprint",
                description =
                        "After each full, hash the whole cluster, and record that for 'backup verify' to compare with.")
        boolean fingerprint;

        @Option(
                names = "--keep",
                paramLabel = "AGE",
                description = "Delete backups that no restore to the last AGE needs, such as 7d. Default: keep all.")
        Duration keep = Duration.ZERO;

        @ArgGroup
        @Nullable
        PaceOptions pace;

        @Option(names = "--take-over", description = CollectionOptions.TAKE_OVER_HELP)
        boolean takeOver;

        @Override
        void run() {
            if (merge && !continuous && incremental == null) {
                throw badUsage("--merge needs --continuous or --incremental, which save the changes to merge");
            }
            ScheduleCalls.CreateSchedule create = new ScheduleCalls.CreateSchedule(
                    Remote.newRequestId(),
                    collection.uri(),
                    collection.keyFile(),
                    full,
                    incremental,
                    keep.toNanos(),
                    takeOver,
                    continuous,
                    PaceOptions.of(pace),
                    fingerprint);
            ScheduleInfo schedule = cluster().call(merge ? new ScheduleCalls.CreateMergingSchedule(create) : create);
            answer(schedule, () -> table(List.of(schedule)));
        }
    }

    @Command(name = "list", description = "List schedules, with their last success and any missed backup.")
    static final class ListSchedules extends ClusterAction {
        @Override
        void run() {
            ScheduleCalls.ScheduleList list = cluster().call(new ScheduleCalls.ListSchedules());
            answer(list, () -> table(list.schedules()));
        }
    }

    @Command(name = "pause", description = "Start no backups until the schedule is resumed. Running ones go on.")
    static final class Pause extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Override
        void run() {
            ScheduleInfo paused = cluster().call(new ScheduleCalls.PauseSchedule(schedule));
            answer(paused, () -> table(List.of(paused)));
        }
    }

    @Command(name = "resume", description = "Go on with a paused schedule. A backup that is overdue starts at once.")
    static final class Resume extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Option(names = "--take-over", description = CollectionOptions.TAKE_OVER_HELP)
        boolean takeOver;

        @Override
        void run() {
            ScheduleInfo resumed = cluster().call(new ScheduleCalls.ResumeSchedule(schedule, takeOver));
            answer(resumed, () -> table(List.of(resumed)));
        }
    }

    @Command(name = "drop", description = "End a schedule. Its backups stay, and running ones go on.")
    static final class Drop extends ClusterAction {
        @Parameters(paramLabel = "SCHEDULE", description = "The schedule's number.")
        long schedule;

        @Override
        void run() {
            cluster().call(new ScheduleCalls.DropSchedule(schedule));
            answer(Map.of("dropped", schedule), () -> "Dropped schedule " + schedule + ".");
        }
    }

    private static String table(List<ScheduleInfo> schedules) {
        Table table = new Table(
                "SCHEDULE",
                "COLLECTION",
                "FULL",
                "INCREMENTAL",
                "KEEP",
                "NEXT FULL",
                "LAST SUCCESS",
                "LAG",
                "JOBS",
                "MISSED");
        for (ScheduleInfo schedule : schedules) {
            table.row(
                    schedule.schedule(),
                    schedule.uri(),
                    schedule.full(),
                    schedule.continuous() ? "continuous" : schedule.incremental(),
                    schedule.keepSeconds() == 0 ? "all" : Text.seconds(schedule.keepSeconds()),
                    schedule.paused() ? "paused" : Text.time(schedule.nextFull()),
                    Text.time(schedule.lastSuccess()),
                    schedule.lagSeconds() == null ? null : Text.seconds(schedule.lagSeconds()),
                    Text.list(schedule.running()),
                    schedule.missed());
        }
        return table + merging(schedules);
    }

    private static String merging(List<ScheduleInfo> schedules) {
        Table table = new Table("SCHEDULE", "MERGE", "WORKERS", "OLDEST UNPROVED SPAN");
        for (ScheduleInfo schedule : schedules) {
            ScheduleCalls.Merging merge = schedule.merge();
            if (merge != null) {
                table.row(
                        schedule.schedule(),
                        merge.progress() == null ? "not due" : (int) (100 * merge.progress()) + "%",
                        merge.workers(),
                        merge.unprovedSeconds() == null ? null : Text.seconds(merge.unprovedSeconds()));
            }
        }
        return schedules.stream().allMatch(schedule -> schedule.merge() == null) ? "" : "\n\n" + table;
    }
}
