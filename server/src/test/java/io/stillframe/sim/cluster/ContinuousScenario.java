package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Users write under continuous backup, through faults. Meanwhile an operator rolls a prefix back again and again,
 * changes the collection's key, and deletes its newest backups in the middle of the cluster's calls to it.
 */
public final class ContinuousScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(40);

    private final Simulator simulator;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final CollectionWatch watch;
    private final KeyChanges keys;
    private final boolean deletes;
    private final List<CollectionWatch.Replacement> replacements = new ArrayList<>();
    private boolean mayHaveGaps;
    private boolean healed;

    public ContinuousScenario(Simulator simulator) {
        this.simulator = simulator;
        world = World.choose(simulator, simulator.chance(0.5) ? EnumSet.of(Extra.BANK, Extra.EXPIRY) : Set.of());
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        watch = new CollectionWatch(world);
        deletes = simulator.chance(0.4);
        keys = new KeyChanges(world, terminal, simulator.chance(0.5) ? KeyChanges.PLAIN : 0);
    }

    public void run() {
        ReplicaCheck replicas = new ReplicaCheck(world, terminal, hosts);
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        // At the shape's lowest rates a round would take longer than the faults last.
        terminal.call(new Admin.SetSetting("export.rate", simulator.pick(List.of("64KiB", "unlimited"))));
        replicas.awaitAgreement();
        Bank.spread(world, terminal);
        long earlier = backUpTenant();
        createSchedule();
        List<Application> users = Application.startAll(world);
        Nemesis nemesis = new Nemesis(world, terminal, hosts, users);
        world.scheduleDestination().alsoAroundEachCall((operation, name) -> {
            watch.onCall(operation, name);
            maybeDelete(operation, name);
        });
        Reshaper reshaper = new Reshaper(world, terminal, nemesis);
        Jobs jobs = new Jobs(simulator, terminal, nemesis);
        simulator.after(FAULTY_PERIOD.toNanos(), () -> {
            nemesis.heal();
            keys.heal();
            reshaper.stop();
            users.forEach(Application::stop);
            healed = true;
        });
        while (!healed) {
            doSomething(jobs, earlier);
        }
        simulator.await(
                "every request to end", Terminal.PATIENCE, () -> users.stream().allMatch(Application::isIdle));
        Bank.requireNothingUnfinished(world, hosts);
        long end = now();
        simulator.await("a round", Terminal.PATIENCE, () -> watch.newestRound() > end);
        replicas.awaitAgreement();
        world.history().check(Keyspace.CLIENT_SPANS);
        Bank.requireBalanced(world);
        watch.judge(replacements);
        if (!mayHaveGaps) {
            // A full that is ahead of the rounds is a period of its own until they pass it.
            assertThat(watch.withPresentKey().contents().restorable())
                    .filteredOn(period -> period.from() <= watch.newestRound())
                    .as("the periods that can be restored")
                    .hasSize(1);
        }
    }

    private void doSomething(Jobs jobs, long earlier) {
        int choice = simulator.random().nextInt(20);
        if (choice == 0) {
            keys.changeKey();
        } else if (choice == 1) {
            new FullDisks(simulator, terminal, hosts).fillOneForAWhile();
        } else {
            replace(jobs, earlier);
        }
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(1_500)));
    }

    /** Into a collection of its own, which nothing deletes. */
    private long backUpTenant() {
        for (Key tenants : world.keys().restored) {
            terminal.await("a write", client -> client.put(tenants, new byte[] {1}));
        }
        JobInfo job = terminal.call(new JobCalls.CreateBackup(1, Jobs.URI, null, false, JobCalls.NEWEST, false));
        while (job.state() != JobState.COMPLETE) {
            assertThat(job.state()).isEqualTo(JobState.RUNNING);
            simulator.runFor(Duration.ofMillis(100));
            job = terminal.call(new JobCalls.ShowJob(job.job()));
        }
        return job.asOf();
    }

    private void createSchedule() {
        terminal.call(new ScheduleCalls.CreateSchedule(
                1,
                Schedules.URI,
                keys.keyFile(),
                simulator.pick(List.of("*/30 * * * * *", "0 0 29 2 *")),
                simulator.pick(List.of("*/12 * * * * *", "0 * * * * *")),
                simulator.pick(List.of(0L, Duration.ofMinutes(1).toNanos())),
                false,
                true,
                Pace.USUAL,
                false));
    }

    private void replace(Jobs jobs, long asOf) {
        for (int writes = simulator.random().nextInt(4); writes > 0; writes--) {
            Key changed = simulator.pick(world.keys().restored);
            boolean removes = simulator.chance(0.5);
            terminal.await("a write", client -> removes ? client.delete(changed) : client.put(changed, new byte[] {2}));
        }
        long before = now();
        JobInfo job = jobs.start(new JobCalls.ReplaceKeys(new JobCalls.StartRestore(
                simulator.random().nextLong(), Jobs.URI, null, asOf, Keyspace.RESTORED_PREFIX)));
        if (job != null) {
            if (simulator.chance(0.15)) {
                terminal.send(new JobCalls.CancelJob(job.job()));
            }
            JobState state = jobs.finish(job).state();
            simulator.count("replacements: " + state);
            if (state != JobState.COMPLETE) {
                world.ledger().forgetAfter(Keyspace.RESTORED, before);
            }
        }
        replacements.add(new CollectionWatch.Replacement(before, now()));
    }

    /** Most often at the worst moment: an incremental has checked its parent, and is about to get its manifest or its entry. */
    private void maybeDelete(MemoryDestination.Operation operation, String name) {
        boolean isWriting = CollectionWatch.changesBackups(operation, name);
        boolean isFree = isWriting && !world.scheduleDestination().files().containsKey(name);
        double whileWriting = isFree && name.startsWith(Layout.LOG) ? 0.5 : 0.05;
        if (!deletes
                || healed
                || !(isWriting || name.startsWith(Layout.LOG))
                || !simulator.chance(isWriting ? whileWriting : 0.003)) {
            return;
        }
        Archive archive = watch.withPresentKey();
        List<String> newestFirst =
                archive.list().reversed().stream().map(BackupSummary::id).toList();
        int count = Math.min(newestFirst.size(), simulator.pick(List.of(1, 1, 3, Integer.MAX_VALUE)));
        try {
            archive.deletions()
                    .delete(new TreeSet<>(newestFirst.subList(0, count)), simulator.nowNanos(), Runnable::run);
            mayHaveGaps = true;
            simulator.count("deletions: done");
            if (count > 0 && isFree && name.startsWith(Layout.LOG)) {
                simulator.count("deletions: done with the number of another writer");
            }
        } catch (ArchiveException _) {
            simulator.count("deletions: refused");
        }
    }

    private long now() {
        return terminal.await("the time", AsyncClient::now);
    }
}
