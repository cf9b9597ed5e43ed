package io.stillframe.cli;

import io.stillframe.archive.copy.CopyRetention;
import io.stillframe.archive.format.KeySource;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.backup.api.DrillReport;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CopyInfo;
import io.stillframe.backup.api.ScheduleCalls.Drilling;
import io.stillframe.backup.api.ScheduleCalls.Merging;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Schedules for people to read: a block of lines for each. */
final class ScheduleText {
    private ScheduleText() {}

    static String of(List<ScheduleInfo> schedules) {
        return schedules.isEmpty()
                ? "No schedules."
                : schedules.stream().map(ScheduleText::of).collect(Collectors.joining("\n\n"));
    }

    static String of(ScheduleInfo schedule) {
        ScheduleOptions options = Objects.requireNonNullElse(schedule.options(), ScheduleOptions.DEFAULTS);
        Table table = new Table()
                .field("Schedule", schedule.schedule() + (schedule.paused() ? ", paused" : ""))
                .field("Collection", schedule.uri())
                .field("Key", schedule.options() == null ? null : key(options.keyFile(), schedule.keyId()))
                .field(
                        "Full",
                        runs(schedule.full(), schedule.nextFull())
                                + (options.fingerprint() ? ", with a fingerprint" : ""))
                .field("Incremental", incrementals(schedule))
                .field("Pace", pace(options.pace()))
                .field("Keeps", keeps(schedule.keepSeconds(), options.policy().tiers()))
                .field("Last success", schedule.lastSuccess() == 0 ? "none yet" : Text.time(schedule.lastSuccess()))
                .field("Lag", schedule.lagSeconds() == null ? null : Text.seconds(schedule.lagSeconds()))
                .field("Borrowed full", borrowed(schedule))
                .field("Jobs", schedule.running().isEmpty() ? null : Text.list(schedule.running()))
                .field("Missed", schedule.warnings().isEmpty() ? schedule.missed() : null);
        CopyInfo copy = schedule.copy();
        if (copy != null) {
            CopyRetention kept = options.policy().copy().retention();
            long rate = options.policy().copy().bytesPerSecondMax();
            table.field("Copy", copy.uri() + (rate == 0 ? "" : ", at most " + Text.bytes(rate) + "/s a node"))
                    .field(
                            "Copy keeps",
                            keeps(Duration.ofNanos(kept.keepNanos()).toSeconds(), kept.tiers()))
                    .field("Copied up to", copy.asOf() == 0 ? "nothing yet" : Text.time(copy.asOf()))
                    .field("Copy's lag", Text.seconds(copy.lagSeconds()))
                    .field("Left to copy", copy.lacking() == 0 ? null : Text.count(copy.lacking()) + " backups");
        }
        Merging merge = schedule.merge();
        if (merge != null) {
            table.field("Merge", merge.progress() == null ? "not due" : Text.percent(merge.progress()))
                    .field("Workers", merge.workers())
                    .field(
                            "Oldest unproved span",
                            merge.unprovedSeconds() == null ? null : Text.seconds(merge.unprovedSeconds()));
        }
        Drilling drill = schedule.drill();
        if (drill != null) {
            table.field(
                            "Drill",
                            runs(String.valueOf(options.policy().drill()), drill.next())
                                    + (drill.running() ? ", running" : ""))
                    .field("Last drill", lastDrill(drill));
        }
        schedule.warnings().forEach(warning -> table.field("Warning", warning));
        return table.toString();
    }

    static @Nullable String borrowed(ScheduleInfo schedule) {
        ScheduleCalls.Borrowed loan = schedule.borrowed();
        return loan == null
                ? null
                : "cluster " + loan.cluster() + " as of " + Text.time(loan.asOf())
                        + ", until a full of its own is complete";
    }

    private static String lastDrill(Drilling drill) {
        DrillReport last = drill.last();
        if (last == null || !last.passed()) {
            return last == null ? "none yet" : "failed at " + Text.time(drill.endedAt());
        }
        Double estimate = last.estimatedRestoreSeconds();
        return "passed at " + Text.time(drill.endedAt()) + ", proved " + DrillCommand.share(last)
                + (estimate == null ? "" : "; a restore takes about " + Text.seconds(estimate));
    }

    private static String key(@Nullable String file, @Nullable String id) {
        if (file != null && KeySource.isOfCommand(file)) {
            return id + ", from each node's --key-command";
        }
        return file == null ? "none" : id == null ? file : id + ", in " + file;
    }

    private static @Nullable String incrementals(ScheduleInfo schedule) {
        return schedule.incremental() == null
                ? null
                : (schedule.continuous() ? "continuous, and " : "")
                        + runs(schedule.incremental(), schedule.nextIncremental());
    }

    private static String runs(String cron, long next) {
        return next == 0 ? cron : cron + " (next " + Text.time(next) + ")";
    }

    private static @Nullable String pace(Pace pace) {
        if (pace.deadlineNanos() > 0) {
            return "within "
                    + Text.seconds(Duration.ofNanos(pace.deadlineNanos()).toSeconds());
        }
        return pace.bytesPerSecondMax() > 0 ? "at most " + Text.bytes(pace.bytesPerSecondMax()) + "/s a node" : null;
    }

    private static String keeps(long seconds, Tiers tiers) {
        if (seconds == 0) {
            return "all";
        }
        return Text.seconds(seconds) + (tiers.isEmpty() ? "" : ", and fulls: " + tiers);
    }
}
