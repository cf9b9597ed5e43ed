package io.stillframe.sim.cluster;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Runs a schedule that prunes, in a collection of its own. Its backups must be exact, and last as long as promised. */
final class Schedules {
    static final String URI = "/scheduled";

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** A little more than the fastest machine's clock gains on true time. */
    private static final double CLOCK_RATE_MAX = 1.06;

    private final World world;
    private final Simulator simulator;
    private final Terminal terminal;
    private final List<Host> hosts;
    private final long schedule;
    private final boolean continuous;
    private final Duration keep;
    private final Map<String, BackupSummary> seen = new LinkedHashMap<>();

    /** No node's clock is ahead of this. Where wall clocks jump, one could be ahead and die unseen. */
    private long latestTime;

    private boolean clocksJumped;
    private boolean stopped;

    Schedules(World world, Terminal terminal, List<Host> hosts) {
        this.world = world;
        this.terminal = terminal;
        this.hosts = hosts;
        simulator = world.simulator();
        continuous = simulator.chance(0.5);
        keep = Duration.ofSeconds(continuous ? 12 : 6);
        ScheduleCalls.CreateSchedule create = new ScheduleCalls.CreateSchedule(
                simulator.random().nextLong(),
                URI,
                world.shape().has(Extra.KEY_CHANGES) ? KeyFiles.path(0) : null,
                continuous ? "*/15 * * * * *" : "*/5 * * * * *",
                continuous ? "*/12 * * * * *" : "*/2 * * * * *",
                keep.toNanos(),
                false,
                continuous,
                Pace.USUAL,
                false);
        boolean merges = create.requestId() % 2 == 0;
        schedule = terminal.call(merges ? new ScheduleCalls.CreateMergingSchedule(create) : create)
                .schedule();
        keepLooking();
    }

    void onClockJump() {
        clocksJumped = true;
    }

    /** On a healed cluster the schedule must go on by itself. */
    void finish() {
        int before = seen.size();
        if (continuous) {
            simulator.await("a scheduled backup", patience(), () -> seen.size() > before);
            int earlier = seen.size();
            simulator.await(
                    "a round",
                    patience(),
                    () -> seen.values().stream().skip(earlier).anyMatch(Schedules::isRound));
        } else {
            new ExportWait(simulator, exportRate(), unsavedBytes(), this::scannedBytes)
                    .await("a scheduled backup", () -> seen.size() > before);
        }
        List<String> warnings = terminal.call(new Admin.GetStatus()).warnings();
        if (warnings.stream().anyMatch(warning -> warning.contains("differ from the cluster"))) {
            throw new AssertionError("The proof of exact backups raised an alarm: " + warnings);
        }
        terminal.call(new ScheduleCalls.DropSchedule(schedule));
        stopped = true;
        Archive archive = Backups.openCopyOf(world.scheduleDestination());
        List<String> problems = archive.verify(null, Runnable::run).problems();
        if (!problems.isEmpty()) {
            throw new AssertionError("The schedule's collection is not sound: " + problems);
        }
    }

    /**
     * Rounds go before jobs, and one node may have to export all that they have yet to save. At the lowest {@code
     * export.rate} that alone can take minutes.
     */
    private Duration patience() {
        return Terminal.PATIENCE.plusSeconds(unsavedBytes() / exportRate());
    }

    private long unsavedBytes() {
        long saved = seen.values().stream()
                .filter(backup -> backup.kind() == Kind.INCREMENTAL)
                .mapToLong(BackupSummary::asOf)
                .max()
                .orElse(0);
        return world.ledger().select(Span.ALL, Selection.changes(saved, Long.MAX_VALUE)).stream()
                .mapToLong(Version::logicalBytes)
                .sum();
    }

    private long exportRate() {
        return new Settings(0, new TreeMap<>(world.shape().settings())).get(Setting.EXPORT_RATE);
    }

    private long scannedBytes() {
        return terminal.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> Objects.equals(job.schedule(), schedule))
                .mapToLong(JobInfo::scannedBytes)
                .sum();
    }

    private void keepLooking() {
        if (!stopped) {
            advanceTime();
            look(Backups.openCopyOf(world.scheduleDestination()));
            simulator.after(LOOK_EVERY.toNanos(), this::keepLooking);
        }
    }

    private void advanceTime() {
        latestTime += (long) (LOOK_EVERY.toNanos() * CLOCK_RATE_MAX);
        hosts.stream()
                .map(Host::ranges)
                .filter(Objects::nonNull)
                .forEach(ranges -> latestTime = Math.max(latestTime, ranges.now()));
    }

    private void look(Archive archive) {
        List<BackupSummary> listed = archive.list();
        for (BackupSummary backup : listed) {
            if (seen.putIfAbsent(backup.id(), backup) == null) {
                simulator.count("scheduled backups: "
                        + (isRound(backup) ? "rounds" : MergeId.isMerged(backup.id()) ? "merged" : backup.kind()));
                Backups.checkVersions(world, archive, backup.id(), selectionOf(backup));
            }
        }
        if (listed.size() < seen.size()) {
            simulator.count("looks at a pruned collection");
            seen.values().stream()
                    .filter(this::mustBeKept)
                    .forEach(backup -> Backups.checkChain(world, archive, backup.id(), backup.asOf()));
        }
    }

    private boolean mustBeKept(BackupSummary backup) {
        boolean newest = seen.values().stream().noneMatch(other -> other.asOf() > backup.asOf());
        return newest || (!clocksJumped && backup.asOf() >= latestTime - keep.toNanos());
    }

    private static boolean isRound(BackupSummary backup) {
        return backup.id().contains("-round");
    }

    private static Selection selectionOf(BackupSummary backup) {
        return backup.kind() == Kind.FULL
                ? Selection.stateAt(backup.asOf())
                : Selection.changes(backup.from(), backup.asOf());
    }
}
