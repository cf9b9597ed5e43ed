package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * A cluster is formed by an online restore, and used from its first moment, through faults and changes of its ranges. The history is
 * judged as if the cluster had had every row since its birth. So "absent" for a key that is not loaded yet is a wrong answer, and so is a
 * row that comes back after a delete.
 */
public final class OnlineScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(20);

    private final Simulator simulator;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final FormerCluster former;

    private final boolean repairs;

    /** Each brings back a file that is withheld for as long as clients work. */
    private final List<Runnable> returns = new ArrayList<>();

    public OnlineScenario(Simulator simulator, boolean repairs) {
        this.repairs = repairs;
        this.simulator = simulator;
        Set<Extra> extras = EnumSet.of(Extra.REDIS, Extra.BANK, Extra.EXPIRY, Extra.FEEDS);
        extras.removeIf(_ -> simulator.chance(0.4));
        world = World.choose(simulator, extras);
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        former = new FormerCluster(world);
    }

    public void run() {
        ReplicaCheck replicas = new ReplicaCheck(world, terminal, hosts);
        terminal.call(new Admin.InitForRestore());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        Nemesis nemesis = new Nemesis(world, terminal, hosts, List.of());
        Reshaper reshaper = new Reshaper(world, terminal, nemesis);
        Runnable heal = () -> {
            nemesis.heal();
            reshaper.stop();
        };
        simulator.after(2 * FAULTY_PERIOD.toNanos(), heal);

        if (repairs) {
            withholdOneUntilTheRepair();
        }
        JobInfo job = restoreUntilServing(nemesis);
        simulator.after(FAULTY_PERIOD.toNanos(), heal);
        long healedAtNanos = simulator.nowNanos() + FAULTY_PERIOD.toNanos();
        withholdFiles();
        if (simulator.chance(0.8)) {
            // Its lanes would load the few keys before most clients had begun. It is resumed when it is steered.
            terminal.send(new JobCalls.PauseJob(job.job()));
        }
        List<Application> users = Application.startAll(world);
        // A feed starts up to a second back, which must not be before the birth.
        simulator.runFor(Duration.ofSeconds(2));
        List<FeedConsumer> consumers = FeedConsumer.startAll(world, 1_000);
        boolean backsUp = simulator.chance(0.6) && takeOver();
        do {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(200), Duration.ofSeconds(3))));
            steer(job);
        } while (simulator.nowNanos() < healedAtNanos);
        users.forEach(Application::stop);
        if (repairs) {
            // A pipeline's commands would each wait out their timeout for those files.
            terminal.send(new JobCalls.PauseJob(job.job()));
            simulator.runFor(Duration.ofSeconds(1));
            returns.forEach(Runnable::run);
        }
        simulator.await(
                "every request to end", Terminal.PATIENCE, () -> users.stream().allMatch(Application::isIdle));
        if (repairs) {
            repairBeside(job, replicas, nemesis);
        }
        awaitEnd(job);

        long birth = world.ledger().all(Span.ALL).stream()
                .mapToLong(Version::timestamp)
                .min()
                .orElseThrow();
        world.history().bornWith(former.rowsAt(birth));
        ScanPage all = terminal.scanUnlessClosed().orElseThrow();
        world.history().scanned(all.rows(), Span.ALL, all.timestamp());
        consumers.forEach(consumer -> consumer.finish(terminal, consumers));
        if (backsUp) {
            checkBackups(all.timestamp());
        }
        Bank.requireNothingUnfinished(world, hosts);
        replicas.awaitAgreement();
        replicas.requireNoMismatchFound();
        world.history().check(List.of(Span.ALL));
        Bank.requireBalanced(world);
        simulator.count("online restores");
    }

    /** One that is cancelled or refused in time leaves the gate shut for the next. */
    private JobInfo restoreUntilServing(Nemesis nemesis) {
        while (true) {
            nemesis.maybeAmbush(Duration.ofMillis(150));
            JobInfo job;
            try {
                job = terminal.call(new JobCalls.RestoreOnline(new JobCalls.RestoreCluster(
                        simulator.random().nextLong(), Jobs.URI, null, JobCalls.NEWEST, null, false)));
            } catch (StillframeException refusal) {
                assertThat(refusal).hasMessageContaining("the destination is unavailable");
                simulator.runFor(Duration.ofMillis(200));
                continue;
            }
            if (simulator.chance(0.2)) {
                terminal.send(new JobCalls.CancelJob(job.job()));
            }
            job = until(job, shown -> shown.serving() || shown.state().isFinal());
            if (job.serving()) {
                return job;
            }
            simulator.count("restores that ended before they served");
            assertThat(terminal.scanUnlessClosed()).isEmpty();
        }
    }

    /** Otherwise the few keys would all be in before a fault could meet them closed. Some files are out of reach, and some are gone. */
    private void withholdFiles() {
        NavigableMap<String, byte[]> files = world.destination().files();
        Set<String> unreachable = new HashSet<>();
        double share = simulator.pick(repairs ? List.of(0.2, 0.6) : List.of(0.0, 0.2, 0.6));
        boolean removes = simulator.chance(0.5);
        for (String name : List.copyOf(files.keySet())) {
            if (name.endsWith(".data") && simulator.chance(share)) {
                byte[] content = removes ? files.remove(name) : files.get(name);
                if (!removes) {
                    unreachable.add(name);
                }
                Runnable bringBack = () -> {
                    unreachable.remove(name);
                    files.put(name, content);
                };
                if (repairs && simulator.chance(0.3)) {
                    returns.add(bringBack);
                } else {
                    simulator.after(simulator.random().nextLong(FAULTY_PERIOD.toNanos()), bringBack);
                }
            }
        }
        world.destination().alsoAroundEachCall((_, name) -> {
            if (unreachable.contains(name)) {
                throw MemoryDestination.outage();
            }
        });
    }

    /** From the start, since the load can end before the terminal has heard that it began. */
    private void withholdOneUntilTheRepair() {
        String withheld = simulator.pick(world.destination().files().keySet().stream()
                .filter(name -> name.endsWith(".data"))
                .toList());
        AtomicBoolean isBack = new AtomicBoolean();
        returns.add(() -> isBack.set(true));
        world.destination().alsoAroundEachCall((_, name) -> {
            if (name.equals(withheld) && !isBack.get()) {
                throw MemoryDestination.outage();
            }
        });
    }

    private void repairBeside(JobInfo job, ReplicaCheck replicas, Nemesis nemesis) {
        replicas.awaitAgreement();
        if (!show(job).state().isFinal()) {
            simulator.count("repairs before the load had ended");
            if (simulator.chance(0.3)) {
                terminal.send(new JobCalls.ResumeJob(job.job()));
            }
        }
        new QuietRepair(world, terminal, hosts, nemesis.unsound()).settle();
    }

    private boolean takeOver() {
        ScheduleOptions options = ScheduleOptions.DEFAULTS.with(
                Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", true));
        try {
            ScheduleCalls.ScheduleInfo schedule = terminal.call(
                    new ScheduleCalls.AddSchedule(simulator.random().nextLong(), Jobs.URI, true, options));
            simulator.count(schedule.borrowed() == null ? "take-overs without a borrowed full" : "fulls borrowed");
            return true;
        } catch (StillframeException refusal) {
            assertThat(refusal).hasMessageMatching("(?s).*(the destination is unavailable|did not finish within).*");
            return false;
        }
    }

    private void steer(JobInfo job) {
        JobInfo shown = show(job);
        if (shown.state().isFinal()) {
            return;
        }
        if (world.history().newestAcknowledged() > 0) {
            simulator.count("writes acknowledged before the load had ended");
        }
        if (world.destination().files().keySet().stream().anyMatch(name -> name.contains("-round"))) {
            simulator.count("rounds before the load had ended");
        }
        terminal.send(simulator.pick(List.<Call<JobInfo>>of(
                new JobCalls.CancelJob(job.job()),
                new JobCalls.PauseJob(job.job()),
                new JobCalls.ResumeJob(job.job()),
                new JobCalls.ResumeJob(job.job()))));
    }

    private void awaitEnd(JobInfo job) {
        terminal.call(new Admin.SetSetting("restore.rate", "unlimited"));
        JobInfo ended = until(job, shown -> {
            if (shown.state() == JobState.PAUSED) {
                terminal.send(new JobCalls.ResumeJob(job.job()));
            }
            return shown.state().isFinal();
        });
        assertThat(ended.state()).as("%s", ended).isEqualTo(JobState.COMPLETE);
        assertThat(ended.versions())
                .as("the rows that the job counted")
                .isEqualTo(former.rowsAt(1).size());
        // From here on, a key that was left closed could not be loaded on demand.
        world.destination().alsoAroundEachCall((_, name) -> {
            if (name.matches(".*/backup-\\d+/.*\\.data")) {
                throw MemoryDestination.outage();
            }
        });
    }

    private void checkBackups(long last) {
        terminal.call(new Admin.SetSetting("export.rate", "unlimited"));
        String own = terminal.call(new Admin.GetStatus()).clusterId();
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (!hasOwnFullAndReaches(own, last)) {
            assertThat(simulator.nowNanos())
                    .as("a full and the last write: %s", terminal.call(new ScheduleCalls.ListSchedules()))
                    .isLessThan(deadline);
            simulator.runFor(Duration.ofSeconds(2));
        }
        Archive archive = Backups.openCopyOf(world.destination());
        for (BackupSummary backup : archive.list()) {
            if (backup.clusterId().equals(own)) {
                List<Version> state = new ArrayList<>();
                archive.liveKeys(archive.chain(backup.asOf(), own), Span.ALL).forEachRemaining(state::add);
                world.history().backedUp("The chain to " + backup.id(), state, Selection.stateAt(backup.asOf()));
                simulator.count("backups restored");
            }
        }
    }

    private boolean hasOwnFullAndReaches(String own, long moment) {
        Contents contents = Backups.openCopyOf(world.destination()).contents();
        return contents.newestAsOf(own) >= moment
                && contents.backups().stream()
                        .anyMatch(full -> full.clusterId().equals(own)
                                && full.startsChain()
                                && !BorrowedId.isBorrowed(full.id()));
    }

    private JobInfo until(JobInfo job, Predicate<JobInfo> test) {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        JobInfo shown = job;
        while (!test.test(shown)) {
            assertThat(simulator.nowNanos()).as("No progress: %s", shown).isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(shown.serving() ? 500 : 10));
            shown = show(job);
        }
        return shown;
    }

    private JobInfo show(JobInfo job) {
        return terminal.call(new JobCalls.ShowJob(job.job()));
    }
}
