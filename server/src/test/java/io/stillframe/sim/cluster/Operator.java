package io.stillframe.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Manifest;
import io.stillframe.archive.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.history.History;
import io.stillframe.storage.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Backs up and restores while the faults go on, and has every result checked. */
final class Operator {
    private static final String URI = "/backups";
    private static final Duration POLL = Duration.ofMillis(250);

    /** The only reasons for which a job may be refused or fail. */
    private static final List<String> EXCUSES =
            List.of("the destination is unavailable", "the retained history starts");

    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final History history;
    private final Terminal terminal;
    private final List<JobInfo> backups = new ArrayList<>();

    /** The values that the keys kept for restores must have now. */
    private Map<Key, String> restorable = new TreeMap<>();

    Operator(World world, Terminal terminal) {
        this.world = world;
        this.simulator = world.simulator();
        this.random = simulator.random();
        this.history = world.history();
        this.terminal = terminal;
    }

    void doSomething() {
        switch (backups.isEmpty() ? random.nextInt(2) : random.nextInt(7)) {
            case 0 -> overwriteRestorable(0.8);
            case 1 -> backUp(false, random.nextBoolean());
            case 2, 3, 4 -> backUp(true, false);
            default -> restore(simulator.pick(backups));
        }
        simulator.runFor(Duration.ofMillis(random.nextInt(1000)));
    }

    /** On a healed cluster, nothing excuses a failure. */
    void requireBackupAndRestoreWork() {
        requireRestorableIntact();
        overwriteRestorable(0.8);
        JobInfo full = start(new JobCalls.CreateBackup(random.nextLong(), URI, null, false, JobCalls.NEWEST, false));
        requireComplete(record(finish(full, false), false, false));
        overwriteRestorable(0);
        requireComplete(checkRestore(finish(start(restoreTo(full.asOf())), false), full.asOf()));
    }

    /** The collection holds the backups that were reported complete, each exact, and no others. */
    void checkCollection() {
        Archive archive = openArchive();
        List<String> listed = archive.list().stream().map(Manifest::id).sorted().toList();
        List<String> reported = backups.stream().map(JobInfo::id).sorted().toList();
        require(listed.equals(reported), "The collection holds " + listed + ", but the jobs reported " + reported);
        List<?> problems = archive.verify(null, Runnable::run).problems();
        require(problems.isEmpty(), "The collection does not verify: " + problems);
        for (JobInfo backup : backups) {
            List<Version> state = new ArrayList<>();
            archive.liveKeys(archive.chain(backup.asOf()), Span.ALL).forEachRemaining(state::add);
            history.sawExactly("The chain to " + backup.id(), state, Span.ALL, Selection.stateAt(backup.asOf()));
        }
    }

    private void backUp(boolean incremental, boolean withHistory) {
        LongConsumer chosen = history.beginNow("A backup", Span.ALL);
        JobInfo job = startUnlessExcused(
                new JobCalls.CreateBackup(random.nextLong(), URI, null, incremental, JobCalls.NEWEST, withHistory));
        if (job != null) {
            JobInfo ended = record(finish(job, true), incremental, withHistory);
            if (ended.state() == JobState.COMPLETE) {
                chosen.accept(ended.asOf());
            }
        }
    }

    private JobInfo record(JobInfo job, boolean incremental, boolean withHistory) {
        simulator.count((incremental ? "incremental" : "full") + " backups: " + job.state());
        if (job.state() == JobState.COMPLETE) {
            backups.add(job);
            Selection selection = incremental || withHistory
                    ? new Selection(job.from(), job.asOf(), withHistory)
                    : Selection.stateAt(job.asOf());
            // Read at once: a backup must be whole as soon as it is called complete.
            List<Version> versions = new ArrayList<>();
            openArchive().dump(job.id()).forEachRemaining(versions::add);
            history.sawExactly("Backup " + job.id(), versions, Span.ALL, selection);
        }
        return job;
    }

    private void restore(JobInfo backup) {
        overwriteRestorable(0);
        JobInfo job = startUnlessExcused(restoreTo(backup.asOf()));
        if (job != null) {
            checkRestore(finish(job, true), backup.asOf());
        }
    }

    private Call<JobInfo> restoreTo(long asOf) {
        return new JobCalls.StartRestore(random.nextLong(), URI, null, asOf, Keyspace.RESTORED_PREFIX);
    }

    private JobInfo checkRestore(JobInfo job, long asOf) {
        simulator.count("restores: " + job.state());
        if (job.state() == JobState.COMPLETE) {
            restorable = valuesOf(world.ledger().select(Keyspace.RESTORED, Selection.stateAt(asOf)));
        }
        requireRestorableIntact();
        return job;
    }

    /** Gives each key a new value with this probability, and deletes it otherwise. */
    private void overwriteRestorable(double liveShare) {
        requireRestorableIntact();
        Map<Key, String> values = new TreeMap<>();
        for (Key key : world.keys().restored) {
            if (simulator.chance(liveShare)) {
                String value = random.nextLong()
                        + " ".repeat(random.nextInt(world.shape().valueBytesMax()));
                values.put(key, value);
                terminal.await("a write", client -> client.put(key, value.getBytes(UTF_8)));
            } else if (restorable.containsKey(key)) {
                terminal.await("a delete", client -> client.delete(key));
            }
        }
        restorable = values;
    }

    /** Also catches a load that arrives after its restore has ended. */
    private void requireRestorableIntact() {
        Map<Key, String> found = new TreeMap<>();
        for (Key key : world.keys().restored) {
            Version version = terminal.await("a read", client -> client.get(key));
            found.putAll(valuesOf(List.of(version)));
        }
        require(
                found.equals(restorable),
                "The restored keys are wrong: found " + found.keySet() + " for " + restorable.keySet());
    }

    private JobInfo start(Call<JobInfo> call) {
        simulator.log(() -> "JOB " + call);
        return terminal.call(call);
    }

    private @Nullable JobInfo startUnlessExcused(Call<JobInfo> call) {
        try {
            return start(call);
        } catch (StillframeException refusal) {
            simulator.count("jobs refused: " + excuseIn(refusal.getMessage()));
            return null;
        }
    }

    private static String excuseIn(String error) {
        return EXCUSES.stream()
                .filter(error::contains)
                .findFirst()
                .orElseThrow(() -> new AssertionError("A job failed for no good reason: " + error));
    }

    private JobInfo finish(JobInfo started, boolean meddle) {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        JobInfo job = started;
        while (!job.state().isFinal()) {
            require(simulator.nowNanos() < deadline, "No progress: a job is stuck: " + job);
            simulator.runFor(Duration.ofNanos(random.nextLong(POLL.toNanos())));
            if (meddle && simulator.chance(0.08)) {
                terminal.send(
                        random.nextInt(3) == 0 ? new JobCalls.CancelJob(job.job()) : new JobCalls.PauseJob(job.job()));
            } else if (job.state() == JobState.PAUSED) {
                terminal.send(new JobCalls.ResumeJob(job.job()));
            }
            job = terminal.call(new JobCalls.ShowJob(job.job()));
        }
        JobInfo ended = job;
        simulator.log(() -> "JOB " + ended);
        if (ended.state() == JobState.FAILED) {
            simulator.count("jobs failed: " + excuseIn(String.valueOf(ended.error())));
        }
        return ended;
    }

    /** A copy of the destination, out of the faults' reach. */
    private Archive openArchive() {
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(world.destination().files());
        return new Archive(copy, null);
    }

    private static Map<Key, String> valuesOf(List<Version> versions) {
        Map<Key, String> values = new TreeMap<>();
        versions.stream()
                .filter(Version::isLive)
                .forEach(version -> values.put(version.key(), new String(version.value(), UTF_8)));
        return values;
    }

    private static void requireComplete(JobInfo job) {
        require(job.state() == JobState.COMPLETE, "A job did not complete on a healthy cluster: " + job);
    }

    private static void require(boolean holds, String fault) {
        if (!holds) {
            throw new AssertionError(fault);
        }
    }
}
