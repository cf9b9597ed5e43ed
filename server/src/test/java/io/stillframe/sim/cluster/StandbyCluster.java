package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A second cluster, with faults of its own, that follows the schedule's collection. It is promoted amid the faults or after them, and in the end the source may {@linkplain Failback rejoin} it. */
final class StandbyCluster implements Activity {
    private final World source;
    private final Failback.Site former;
    private final Failback.Site site;
    private final Simulator simulator;
    private final Terminal terminal;
    private final ReplicaCheck replicas;
    private final Nemesis nemesis;
    private final Reshaper reshaper;
    private final Jobs jobs;
    private @Nullable JobInfo job;

    StandbyCluster(Stage stage) {
        source = stage.world();
        simulator = source.simulator();
        World world = source.standby();
        simulator.log(world.shape()::toString);
        List<Host> hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        former = new Failback.Site(source, stage.terminal());
        site = new Failback.Site(world, terminal);
        replicas = new ReplicaCheck(world, terminal, hosts);
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        nemesis = new Nemesis(world, terminal, hosts, List.of());
        reshaper = new Reshaper(world, terminal, nemesis);
        jobs = new Jobs(simulator, terminal, nemesis);
        jobs.expectCalm();
    }

    @Override
    public List<Runnable> chores() {
        if (job == null) {
            return newestBackup() == 0 ? List.of() : List.of(this::follow, this::follow, this::follow);
        }
        return job.state().isFinal() ? List.of() : List.of(this::look);
    }

    @Override
    public void heal() {
        nemesis.heal();
        reshaper.stop();
    }

    @Override
    public void finish() {
        if (job == null) {
            follow();
        }
        if (!job.state().isFinal()) {
            promote(false);
        }
        replicas.awaitAgreement();
        replicas.requireNoMismatchFound();
    }

    @Override
    public void afterwards() {
        if (simulator.chance(0.6)) {
            new Failback(former, site, job.asOf(), () -> true).play();
        }
    }

    private void follow() {
        job = terminal.call(new JobCalls.StartStandby(new JobCalls.StartRestore(
                simulator.random().nextLong(),
                Schedules.URI,
                KeyFiles.of(source.scheduleDestination()),
                JobCalls.NEWEST,
                Key.EMPTY)));
        // Until it has chosen its backups, a change of key would rightly fail it.
        long deadlineNanos = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (job.asOf() == 0 && source.shape().has(Extra.KEY_CHANGES)) {
            assertThat(simulator.nowNanos())
                    .as("No progress: the time of %s", job)
                    .isLessThan(deadlineNanos);
            simulator.runFor(Duration.ofMillis(200));
            job = terminal.call(new JobCalls.ShowJob(job.job()));
            assertThat(job.state()).as("%s", job).isEqualTo(JobState.RUNNING);
        }
    }

    private void look() {
        JobInfo shown = terminal.call(new JobCalls.ShowJob(job.job()));
        assertThat(shown.state()).as("%s", shown).isEqualTo(JobState.RUNNING);
        assertThat(shown.asOf()).as("the standby's time").isGreaterThanOrEqualTo(job.asOf());
        job = shown;
        if (shown.lagSeconds() != null) {
            terminal.shutCheck.expectShut();
        }
        if (simulator.chance(0.3)) {
            simulator.count("promotions amid faults");
            promote(simulator.chance(0.5));
        }
    }

    private void promote(boolean atOnce) {
        long due = atOnce ? job.asOf() : newestBackup();
        terminal.shutCheck.mayOpen();
        terminal.call(new JobCalls.PromoteJob(job.job(), atOnce));
        job = jobs.finish(job);
        simulator.count("promotions");
        assertThat(job.asOf()).as("the promoted standby's time").isGreaterThanOrEqualTo(due);
        ScanPage all = terminal.scanUnlessClosed().orElseThrow();
        source.history().copied("The standby", all.rows(), job.asOf(), all.timestamp());
        if (simulator.chance(0.5)) {
            TakeOver.play(site);
        }
    }

    private long newestBackup() {
        return Backups.openCopyOf(source.scheduleDestination()).list().stream()
                .mapToLong(BackupSummary::asOf)
                .max()
                .orElse(0);
    }
}
