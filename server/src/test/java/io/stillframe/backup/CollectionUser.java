package io.stillframe.backup;

import static io.stillframe.backup.CollectionModel.PLAIN;
import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.sim.Simulator;
import io.stillframe.sim.cluster.KeyFiles;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One cluster of a {@link CollectionScenario}, with its operator and its faults. Any command may be refused. */
final class CollectionUser {
    private static final int KEYS = 24;

    /** At the lowest rate a full then takes about ten seconds, so that commands strike during it. */
    private static final int VALUE_BYTES = 1200;

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Simulator simulator;
    private final String name;
    private final CollectionModel model;
    private final Duration keep;
    private final TestCluster cluster;
    private final String clusterId;
    private long outageEndsNanos;
    private double lostAnswers;

    /** A moment that could be restored while the present schedule ran, which must leave no gap after it. Or 0. */
    private long coveredSince;

    CollectionUser(Simulator simulator, String name, MemoryDestination files, CollectionModel model, Duration keep) {
        this.simulator = simulator;
        this.name = name;
        this.model = model;
        this.keep = keep;
        MemoryDestination share = files.withoutFaults();
        share.beforeEachCall((_, _) -> failIf(simulator.nowNanos() < outageEndsNanos));
        share.afterEachCall((_, _) -> failIf(simulator.chance(lostAnswers)));
        cluster = new TestCluster(simulator, name, 3, share);
        clusterId = cluster.status().clusterId();
        model.add(clusterId, cluster.acknowledged);
        cluster.set("history.retention", simulator.pick(List.of("5s", "20s")));
        cluster.load(KEYS, VALUE_BYTES);
        cluster.splitEvery(KEYS, 8);
    }

    long now() {
        return cluster.await(cluster.client::now);
    }

    void write() {
        cluster.write(
                List.of(TestCluster.key(simulator.random().nextInt(KEYS))), simulator.chance(0.3) ? -1 : VALUE_BYTES);
    }

    void doSomething() {
        simulator
                .<Runnable>pick(List.of(
                        () -> backUp(false),
                        () -> backUp(false),
                        () -> schedule(false),
                        () -> schedule(false),
                        this::changeKey,
                        this::steerAJob,
                        this::throttle,
                        this::troubleTheShare,
                        this::cutPower))
                .run();
    }

    void takeOver() {
        simulator.count("take-overs");
        if (simulator.chance(0.5)) {
            backUp(true);
        } else {
            schedule(true);
        }
    }

    void noteCover() {
        ScheduleInfo schedule = schedule();
        if (schedule == null || !model.isOwnedBy(clusterId)) {
            forgetCover();
        } else if (coveredSince == 0) {
            coveredSince = schedule.lastSuccess();
            if (!isCovered(coveredSince)) {
                forgetCover();
            }
        }
    }

    void forgetCover() {
        coveredSince = 0;
    }

    /** Every job that an operator has not paused must end by itself. */
    void heal() {
        outageEndsNanos = 0;
        lostAnswers = 0;
        cluster.set("export.rate", "unlimited");
        for (JobInfo job : unfinishedJobs()) {
            if (job.state() == JobState.PAUSED) {
                ask(new JobCalls.ResumeJob(job.job()));
            }
        }
        unfinishedJobs()
                .forEach(job ->
                        simulator.count("jobs at the end: " + cluster.ended(job).state()));
    }

    /** A schedule that has run undisturbed by its operator goes on by itself. Any other does once it is told to. */
    void requireBackedUp() {
        noteCover();
        ScheduleInfo schedule = schedule();
        if (schedule == null) {
            cluster.call(newSchedule(true, keyFile(model.presentKey())));
        } else if (coveredSince == 0 || schedule.paused()) {
            cluster.call(new ScheduleCalls.ResumeSchedule(schedule.schedule(), true, true));
        }
        long end = now();
        long deadline = simulator.nowNanos() + PATIENCE.toNanos();
        while (model.contents().newestAsOf(clusterId) < end) {
            if (simulator.nowNanos() > deadline) {
                throw new AssertionError("the schedule takes no backup: " + schedule() + unfinishedJobs());
            }
            simulator.runFor(Duration.ofSeconds(1));
        }
        if (coveredSince != 0) {
            // A full can be ahead of the incremental that joins it to the past.
            simulator.runFor(Duration.ofSeconds(30));
            model.requireCovered(clusterId, coveredSince, end, now());
            simulator.count("schedules without a gap");
        }
        model.look(now());
    }

    void requireNoFalseAlarm() {
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("differ from the cluster"));
    }

    /** Takes a key out of an incremental of a schedule that merges. No merge that lacks it is proved, and it comes back. */
    void requireAnOmissionToBeCured() {
        if (Objects.requireNonNull(schedule()).merge() == null) {
            return;
        }
        Key key = Key.of("omitted");
        long written = cluster.await(() -> cluster.client.put(key, new byte[1]));
        Archive archive = model.withPresentKey();
        Predicate<Long> lacksIt = asOf -> !archive.liveKeys(archive.chain(asOf, clusterId), Span.ofPrefix(key))
                .hasNext();
        await(
                "an incremental",
                () -> Omissions.tryPlant(archive, clusterId, written)
                        || (!isCovered(written) && model.contents().newestAsOf(clusterId) > written));
        if (!lacksIt.test(null)) {
            simulator.count("omissions: overtaken by a full");
            return;
        }
        await("the omission to be cured", () -> {
            assertThat(archive.list())
                    .filteredOn(
                            full -> MergeId.isMerged(full.id()) && full.asOf() >= written && !model.isUnproved(full))
                    .noneMatch(full -> lacksIt.test(full.asOf()));
            return !lacksIt.test(null);
        });
        if (!MergeId.isMerged(archive.chain(null, clusterId).ids().getFirst())
                && cluster.status().warnings().toString().contains("differ")) {
            await(
                    "the key to be named",
                    () -> cluster.status().warnings().toString().contains("lack key 'omitted'"));
            simulator.count("omissions: named and cured");
        }
    }

    private void await(String what, BooleanSupplier condition) {
        // A pass may just have begun, and without a new full the next one follows five minutes later.
        long deadline = simulator.nowNanos() + 2 * PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            if (simulator.nowNanos() > deadline) {
                throw new AssertionError("waited in vain for " + what + ": " + schedule()
                        + cluster.status().warnings());
            }
            simulator.runFor(Duration.ofSeconds(2));
        }
    }

    private boolean isCovered(long moment) {
        return CollectionModel.covers(model.restorable(), clusterId, moment, moment);
    }

    private void backUp(boolean takeOver) {
        boolean incremental = simulator.chance(0.4);
        long asOf = simulator.chance(0.2) ? now() - simulator.between(Duration.ZERO, Duration.ofSeconds(6)) : NEWEST;
        boolean withHistory = !incremental && simulator.chance(0.3);
        ask(new JobCalls.CreateBackup(
                cluster.newRequestId(),
                URI,
                someKey(),
                incremental,
                asOf,
                withHistory,
                takeOver,
                Pace.USUAL,
                false,
                takeOver));
    }

    private void schedule(boolean takeOver) {
        ScheduleInfo schedule = schedule();
        if (schedule == null) {
            ask(newSchedule(takeOver, someKey()));
        } else if (takeOver || schedule.paused()) {
            ask(new ScheduleCalls.ResumeSchedule(schedule.schedule(), takeOver, takeOver));
        } else if (simulator.chance(0.3)) {
            ask(new ScheduleCalls.PauseSchedule(schedule.schedule()));
        } else if (simulator.chance(0.2)) {
            ask(new ScheduleCalls.DropSchedule(schedule.schedule()));
            forgetCover();
        } else {
            alter(schedule);
        }
    }

    /** No change may leave a gap, so the cover is not forgotten. */
    private void alter(ScheduleInfo schedule) {
        simulator.count("altered schedules");
        ask(new ScheduleCalls.AlterSchedule(
                schedule.schedule(),
                Json.MAPPER
                        .createObjectNode()
                        .put("full", simulator.pick(List.of("*/30 * * * * *", "0 0 29 2 *")))
                        .put("continuous", simulator.chance(0.5))
                        .put("merge", simulator.chance(0.5))));
    }

    private Call<ScheduleInfo> newSchedule(boolean takeOver, @Nullable String keyFile) {
        ScheduleCalls.CreateSchedule create = new ScheduleCalls.CreateSchedule(
                cluster.newRequestId(),
                URI,
                keyFile,
                simulator.pick(List.of("*/30 * * * * *", "0 0 29 2 *")),
                "*/10 * * * * *",
                keep.toNanos(),
                takeOver,
                simulator.chance(0.5),
                Pace.USUAL,
                false,
                takeOver);
        return simulator.chance(0.5) ? new ScheduleCalls.CreateMergingSchedule(create) : create;
    }

    private void changeKey() {
        int key = model.presentKey();
        if (key + 1 < KeyFiles.COUNT && simulator.chance(0.5)) {
            ask(new ScheduleCalls.ChangeKey(URI, keyFile(key), KeyFiles.path(key + 1)));
            if (key == PLAIN && model.isOwnedBy(clusterId)) {
                assertThat(model.presentKey())
                        .as("the key of a plain collection")
                        .isEqualTo(PLAIN);
                model.giveFirstKey();
            }
        }
    }

    private void steerAJob() {
        List<JobInfo> jobs = unfinishedJobs();
        if (jobs.isEmpty()) {
            return;
        }
        JobInfo job = simulator.pick(jobs);
        if (job.state() == JobState.PAUSED) {
            ask(new JobCalls.ResumeJob(job.job()));
        } else {
            ask(simulator.chance(0.5) ? new JobCalls.PauseJob(job.job()) : new JobCalls.CancelJob(job.job()));
        }
    }

    private void throttle() {
        ask(new Admin.SetSetting("export.rate", simulator.pick(List.of("1KiB", "unlimited"))));
    }

    private void troubleTheShare() {
        if (simulator.chance(0.5)) {
            outageEndsNanos = simulator.nowNanos() + simulator.between(Duration.ofSeconds(1), Duration.ofSeconds(30));
        } else {
            lostAnswers = simulator.pick(List.of(0.0, 0.02));
        }
        simulator.log(() -> "OPERATOR " + name + ": outage until " + outageEndsNanos + ", lost " + lostAnswers);
    }

    private void cutPower() {
        List<TestNode> victims = simulator.chance(0.3) ? cluster.nodes : List.of(cluster.coordinator());
        simulator.log(() -> "OPERATOR " + name + ": power cut of " + victims.size());
        victims.forEach(TestNode::cutPower);
        victims.forEach(TestNode::start);
        cluster.until(Admin.GetStatus::new, status -> status.underReplicatedRanges() + status.unavailableRanges() == 0);
        simulator.count("power cuts");
    }

    private void ask(Call<?> call) {
        String outcome = "accepted";
        try {
            cluster.call(call);
        } catch (StillframeException refusal) {
            outcome = "refused";
            simulator.log(() -> "OPERATOR is told: " + refusal.getMessage());
        }
        simulator.log(() -> "OPERATOR " + name + ": " + call);
        simulator.count(call.getClass().getSimpleName() + ": " + outcome);
    }

    private @Nullable ScheduleInfo schedule() {
        List<ScheduleInfo> schedules =
                cluster.call(new ScheduleCalls.ListSchedules()).schedules();
        return schedules.isEmpty() ? null : schedules.getFirst();
    }

    private List<JobInfo> unfinishedJobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> !job.state().isFinal())
                .toList();
    }

    /** Now and then it is the one before the collection's. */
    private @Nullable String someKey() {
        return keyFile(Math.max(PLAIN, model.presentKey() - (simulator.chance(0.1) ? 1 : 0)));
    }

    private static @Nullable String keyFile(int number) {
        return number == PLAIN ? null : KeyFiles.path(number);
    }

    private static void failIf(boolean fails) {
        if (fails) {
            throw MemoryDestination.outage();
        }
    }
}
