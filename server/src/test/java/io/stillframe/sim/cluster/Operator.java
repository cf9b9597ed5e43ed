package io.stillframe.sim.cluster;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Decides which backups and restores to run, and when. */
final class Operator {
    private final World world;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final Jobs jobs;
    private final Backups backups;
    private final Restores restores;

    Operator(World world, Terminal terminal, Nemesis nemesis) {
        this.world = world;
        simulator = world.simulator();
        random = simulator.random();
        jobs = new Jobs(simulator, terminal, nemesis);
        backups = new Backups(world, jobs);
        restores = new Restores(world, terminal, jobs);
    }

    Jobs jobs() {
        return jobs;
    }

    Restores restores() {
        return restores;
    }

    boolean hasBackups() {
        return !backups.complete().isEmpty();
    }

    long someCoveredTime() {
        return timeCoveredBy(simulator.pick(backups.complete()));
    }

    /** Does one of the chores or one thing of its own, at times with another backup running beside it. */
    void doSomething(List<Runnable> chores) {
        Runnable alongside = simulator.chance(0.25) ? beginBackup() : () -> {};
        if (!chores.isEmpty() && simulator.chance(0.7)) {
            simulator.pick(chores).run();
        } else {
            switch (random.nextInt(hasBackups() ? 6 : 4)) {
                case 0 -> restores.fill();
                case 1, 2, 3 -> beginBackup().run();
                default -> restores.restore(someCoveredTime(), this::maybeBackUpBeside);
            }
        }
        alongside.run();
        simulator.runFor(Duration.ofMillis(random.nextInt(1000)));
    }

    /** On a healed cluster, nothing excuses a failure. */
    void finish() {
        jobs.expectCalm();
        restores.fill();
        backups.begin(false, false, JobCalls.NEWEST).run();
        restores.restore(backups.complete().getLast().asOf(), _ -> {});
        backups.checkCollection();
    }

    /** Backups must complete beside a restore, even a paused one. */
    void maybeBackUpBeside(JobInfo restore) {
        while (simulator.chance(0.5)) {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofSeconds(1))));
            if (simulator.chance(0.5)) {
                jobs.pause(restore);
            }
            beginBackup().run();
        }
    }

    Runnable beginBackup() {
        if (!backups.complete().isEmpty() && simulator.chance(0.6)) {
            return backups.begin(true, false, JobCalls.NEWEST);
        }
        long past = Math.max(0, world.history().newestAcknowledged() - random.nextLong(3_000_000_000L));
        return backups.begin(false, random.nextBoolean(), simulator.chance(0.2) ? past : JobCalls.NEWEST);
    }

    private long timeCoveredBy(JobInfo backup) {
        boolean hasHistory = backup.from() > 0 && backup.from() < backup.asOf();
        return hasHistory && random.nextBoolean() ? random.nextLong(backup.from(), backup.asOf()) + 1 : backup.asOf();
    }
}
