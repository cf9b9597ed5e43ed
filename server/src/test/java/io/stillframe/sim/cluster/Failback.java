package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.RejoinCommand;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.Ledger;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** After a promotion beside a source that has run on: that one stops, rejoins as a standby, and is promoted in turn. */
final class Failback {
    private static final Duration STOP_TIME = Duration.ofMinutes(1);

    /** One of the two clusters. */
    record Site(World world, Terminal terminal) {}

    private final Simulator simulator;
    private final Site former;
    private final Site successor;
    private final long forkedAt;
    private final BooleanSupplier isCalm;
    private final RejoinCommand command;

    Failback(Site former, Site successor, long forkedAt, BooleanSupplier isCalm) {
        this.former = former;
        this.successor = successor;
        this.forkedAt = forkedAt;
        this.isCalm = isCalm;
        simulator = former.world().simulator();
        command = new RejoinCommand(simulator, former.terminal()::call);
    }

    /** Gives the successor's time at which the former source has opened again. */
    long play() {
        write(former);
        write(successor);
        ScanPage before = former.terminal().scanUnlessClosed().orElseThrow();
        // Always in odd seeds, so that even a run of two seeds sees a source stop.
        if (simulator.chance(0.7) || simulator.seed % 2 == 1) {
            declare();
        }
        boolean scheduled = resumeSchedule();
        if (!scheduled) {
            backUp(successor, false);
        }
        JobInfo job = rejoin(before);
        for (int more = simulator.random().nextInt(3); more > 0; more--) {
            write(successor);
            backUp(successor, true);
        }
        if (scheduled) {
            write(successor);
            backUp(successor, true);
        }
        ScanPage wanted = successor.terminal().scanUnlessClosed().orElseThrow();
        former.terminal().shutCheck.mayOpen();
        former.terminal().call(new JobCalls.PromoteJob(job.job(), false));
        JobInfo promoted = await(former, job, shown -> shown.state().isFinal());
        assertThat(promoted.state()).as("%s", promoted).isEqualTo(JobState.COMPLETE);
        awaitNotice();
        former.terminal().restartClient();
        requireKeys("the keys of a former source that is promoted", wanted);
        simulator.count("failbacks");
        return promoted.asOf();
    }

    /** A client that first meets a node which has not heard of the promotion counts as an earlier one. */
    private void awaitNotice() {
        for (String address : former.world().shape().addresses()) {
            former.terminal()
                    .await(
                            "every node to hear of the promotion",
                            _ -> former.terminal()
                                    .sendTo(address, new FindSuccessor())
                                    .thenCompose(notice -> notice.closedBecause() == null
                                            ? CompletableFuture.allOf()
                                            : Futures.failed(ErrorCode.UNAVAILABLE, "it has yet to")));
        }
    }

    static void write(Site site) {
        World world = site.world();
        for (int writes = world.simulator().random().nextInt(12); writes > 0; writes--) {
            Key key = world.simulator().pick(world.keys().all);
            byte[] value = world.simulator().chance(0.3) ? null : world.newValue();
            try {
                site.terminal().await("a write", client -> value == null ? client.delete(key) : client.put(key, value));
            } catch (StillframeException refusal) {
                assertThat(refusal.code()).isEqualTo(ErrorCode.UNKNOWN);
            }
        }
    }

    /** Faults may fail a backup, or take the history that an incremental needs. */
    static void backUp(Site site, boolean incremental) {
        Simulator simulator = site.world().simulator();
        for (int attempt = 0; ; attempt++) {
            assertThat(attempt).as("No progress: attempts at a backup").isLessThan(200);
            try {
                JobInfo job = site.terminal()
                        .call(new JobCalls.CreateBackup(
                                simulator.random().nextLong(),
                                Schedules.URI,
                                keyFile(site),
                                incremental && attempt == 0,
                                JobCalls.NEWEST,
                                simulator.chance(0.7),
                                true,
                                null,
                                false,
                                true));
                if (await(site, job, shown -> shown.state().isFinal()).state() == JobState.COMPLETE) {
                    return;
                }
            } catch (StillframeException refusal) {
                simulator.log(() -> "BACKUP refused: " + refusal.getMessage());
            }
            simulator.runFor(Duration.ofSeconds(1));
        }
    }

    static JobInfo await(Site site, JobInfo started, Predicate<JobInfo> test) {
        Simulator simulator = site.world().simulator();
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.multipliedBy(2).toNanos();
        JobInfo job = started;
        while (!test.test(job)) {
            if (simulator.nowNanos() > deadline) {
                throw new AssertionError("No progress: " + job + ", "
                        + site.terminal().call(new Admin.GetStatus()).warnings());
            }
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(2), Duration.ofMillis(500))));
            job = site.terminal().call(new JobCalls.ShowJob(job.job()));
        }
        return job;
    }

    /** Whether the successor has inherited one, which now rests on a borrowed full. */
    private boolean resumeSchedule() {
        for (ScheduleCalls.ScheduleInfo schedule :
                successor.terminal().call(new ScheduleCalls.ListSchedules()).schedules()) {
            try {
                if (successor
                                .terminal()
                                .call(new ScheduleCalls.ResumeSchedule(schedule.schedule(), true, true))
                                .borrowed()
                        != null) {
                    simulator.count("rejoins after a borrowed full");
                    return true;
                }
            } catch (StillframeException refusal) {
                simulator.log(() -> "RESUME refused: " + refusal.getMessage());
            }
        }
        return false;
    }

    /** The minute counts from the end of the faults. */
    private void declare() {
        try {
            successor.terminal().call(new RecoveryCalls.DeclareSuccessor(false));
        } catch (StillframeException refusal) {
            assertThat(refusal).hasMessageContaining("no claim could be made");
            declare();
            return;
        }
        long since = simulator.nowNanos();
        for (boolean wasCalm = isCalm.getAsBoolean(); !isClosed(); wasCalm = isCalm.getAsBoolean()) {
            since = wasCalm ? since : simulator.nowNanos();
            assertThat(simulator.nowNanos() - since)
                    .as("No progress: the source's own stop")
                    .isLessThan(STOP_TIME.toNanos());
            simulator.runFor(Duration.ofSeconds(1));
        }
        simulator.count("sources that stopped by themselves");
    }

    private boolean isClosed() {
        return former.terminal().call(new Admin.GetStatus()).warnings().stream()
                .anyMatch(warning -> warning.contains("stillframe reopen"));
    }

    private JobInfo rejoin(ScanPage before) {
        while (true) {
            long newest = former.world().ledger().newestIn(Span.ALL);
            RejoinCalls.Rejoining begun = command.begin(Schedules.URI, keyFile(former));
            if (begun.dropped() == null) {
                assertThat(begun.job().error()).contains("the destination is unavailable");
                continue;
            }
            former.terminal().shutCheck.expectShut();
            requireSaved(begun.dropped(), command.read(begun.dropped()));
            if (simulator.chance(0.15)) {
                simulator.count("rejoins whose command was cut off");
                continue;
            }
            if (simulator.chance(0.85)) {
                JobInfo job = former.terminal()
                        .call(new RejoinCalls.ConfirmSaved(begun.job().job()));
                job = await(
                        former,
                        job,
                        shown -> shown.lagSeconds() != null || shown.state().isFinal());
                assertThat(job.state()).as("%s", job).isEqualTo(JobState.RUNNING);
                // What should differ at this site is set again on the standby.
                former.world()
                        .shape()
                        .settings()
                        .forEach((name, value) -> former.terminal().call(new Admin.SetSetting(name, value)));
                return job;
            }
            former.terminal().call(new JobCalls.CancelJob(begun.job().job()));
            await(former, begun.job(), shown -> shown.state().isFinal());
            former.terminal().shutCheck.mayOpen();
            former.terminal().call(new RecoveryCalls.Reopen());
            simulator.runFor(Duration.ofSeconds(simulator.pick(List.of(0, 12))));
            requireKeys("the keys after a rejoin that was cancelled", before);
            assertThat(former.world().ledger().newestIn(Span.ALL)).isEqualTo(newest);
            simulator.count("rejoins that were cancelled");
        }
    }

    /** By the versions that the replicas have applied. */
    private void requireSaved(RejoinCalls.Dropped dropped, List<Version> saved) {
        assertThat(dropped.forkedAt()).isEqualTo(forkedAt);
        simulator.count(dropped.older() == null ? "rejoins by history" : "rejoins by comparison");
        Ledger applied = former.world().ledger();
        Map<Key, Version> replayed = new TreeMap<>();
        applied.select(Span.ALL, Selection.stateAt(forkedAt)).forEach(row -> replayed.put(row.key(), row));
        // A load that was under way at the fork has earlier timestamps, but the successor has none of its rows.
        Set<Key> everHad =
                successor.world().ledger().select(Keyspace.RESTORED, Selection.changes(0, Long.MAX_VALUE)).stream()
                        .map(Version::key)
                        .collect(Collectors.toSet());
        replayed.keySet().removeIf(key -> Keyspace.RESTORED.contains(key) && !everHad.contains(key));
        RejoinCalls.Reference reference =
                dropped.older() == null ? null : dropped.older().reference();
        if (reference != null && dropped.mayLackDeletes()) {
            // With the fork's history and backups gone, nothing shows the old delete of a key that the successor has
            // written.
            simulator.count("rejoins without the fork's state");
            Set<Key> live =
                    contentsOf(applied.select(Span.ALL, Selection.stateAt(dropped.from())), dropped.from()).stream()
                            .map(Version::key)
                            .collect(Collectors.toSet());
            successor
                    .world()
                    .ledger()
                    .select(Span.ALL, Selection.changes(reference.inheritedThrough(), reference.asOf()))
                    .stream()
                    .map(Version::key)
                    .filter(key -> !live.contains(key))
                    .forEach(replayed::remove);
            // Nor that of a row which the successor never had, since its load was still under way at the fork.
            Set<Key> inherited =
                    successor
                            .world()
                            .ledger()
                            .select(Span.ALL, Selection.changes(0, reference.inheritedThrough()))
                            .stream()
                            .map(Version::key)
                            .collect(Collectors.toSet());
            replayed.keySet().removeIf(key -> !live.contains(key) && !inherited.contains(key));
        } else if (reference != null && reference.inOwnHistory()) {
            simulator.count("rejoins across a repair");
        }
        saved.forEach(version -> replayed.put(version.key(), version));
        assertThat(contentsOf(replayed.values(), dropped.until()))
                .as("the fork's state with the saved writes")
                .isEqualTo(contentsOf(applied.select(Span.ALL, Selection.stateAt(dropped.until())), dropped.until()));
        for (Span span : Keyspace.CLIENT_SPANS) {
            assertThat(saved.stream()
                            .filter(version -> span.contains(version.key()) && version.timestamp() > dropped.from()))
                    .as("the saved writes")
                    .containsExactlyInAnyOrderElementsOf(
                            applied.select(span, Selection.changes(dropped.from(), Long.MAX_VALUE)));
        }
    }

    private void requireKeys(String what, ScanPage wanted) {
        ScanPage found = former.terminal().scanUnlessClosed().orElseThrow();
        long later = Math.max(found.timestamp(), wanted.timestamp());
        assertThat(contentsOf(found.rows(), later)).as(what).isEqualTo(contentsOf(wanted.rows(), later));
    }

    private static List<Version> contentsOf(Collection<Version> rows, long at) {
        return rows.stream()
                .filter(row -> row.seenAt(at).isLive())
                .map(row -> new Version(row.key(), 0, row.value(), row.expires()))
                .toList();
    }

    private static @Nullable String keyFile(Site site) {
        return KeyFiles.of(site.world().scheduleDestination());
    }
}
