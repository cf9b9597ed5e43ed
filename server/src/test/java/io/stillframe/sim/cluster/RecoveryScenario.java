package io.stillframe.sim.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Through faults, a cluster follows another's collection, is promoted, and then has a prefix rolled back. */
public final class RecoveryScenario {
    private static final Duration FAULTY_PERIOD = Duration.ofSeconds(35);

    private final Simulator simulator;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final ModelSource source;
    private final boolean gated;
    private boolean healed;

    public RecoveryScenario(Simulator simulator) {
        this.simulator = simulator;
        world = World.choose(simulator);
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        source = new ModelSource(world);
        gated = simulator.chance(0.5);
    }

    public void run() {
        ReplicaCheck replicas = new ReplicaCheck(world, terminal, hosts);
        terminal.call(gated ? new Admin.InitForRestore() : new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        Nemesis nemesis = new Nemesis(world, terminal, hosts, List.of());
        Reshaper reshaper = new Reshaper(world, terminal, nemesis);
        Jobs jobs = new Jobs(simulator, terminal, nemesis);
        simulator.after(FAULTY_PERIOD.toNanos(), () -> {
            nemesis.heal();
            reshaper.stop();
            healed = true;
        });
        boolean promoted = false;
        while (!promoted) {
            promoted = followAndPromote(jobs);
        }
        do {
            replace(jobs);
        } while (!healed);
        source.stop();
        replicas.awaitAgreement();
        replicas.requireNoMismatchFound();
    }

    private boolean followAndPromote(Jobs jobs) {
        long requestId = simulator.random().nextLong();
        long newestBefore = world.ledger().newestIn(Span.ALL);
        JobInfo job = requireNonNull(jobs.start(
                gated
                        ? new JobCalls.RestoreCluster(requestId, Jobs.URI, null, JobCalls.NEWEST, null, true)
                        : new JobCalls.StartStandby(
                                new JobCalls.StartRestore(requestId, Jobs.URI, null, JobCalls.NEWEST, Key.EMPTY))));
        watch(job);
        terminal.shutCheck.mayOpen();
        boolean atOnce = simulator.chance(0.3);
        long newestBackup = source.newestBackup();
        terminal.call(
                simulator.chance(0.15)
                        ? new JobCalls.CancelJob(job.job())
                        : new JobCalls.PromoteJob(job.job(), atOnce));
        JobInfo ended = jobs.finish(job);
        source.setPrunes(false);
        if (ended.state() != JobState.COMPLETE) {
            world.ledger().forgetIfDiscarded(Span.ALL, newestBefore);
            assertThat(tryScan())
                    .as("the keys of a cancelled standby")
                    .isEqualTo(gated ? Optional.empty() : Optional.of(Map.of()));
            return false;
        }
        simulator.count(atOnce ? "promotions at once" : "promotions");
        assertThat(ended.asOf()).as("the standby's time").isGreaterThanOrEqualTo(atOnce ? 0 : newestBackup);
        assertThat(tryScan()).as("the promoted keys").contains(contentsOf(source.stateAt(Span.ALL, ended.asOf())));
        return true;
    }

    /** Its time never goes back, and nobody reads a key of it. Once it has got beyond its first load, pruning begins. */
    private void watch(JobInfo job) {
        long reached = 0;
        while (simulator.chance(0.93)) {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(200), Duration.ofSeconds(2))));
            JobInfo shown = terminal.call(new JobCalls.ShowJob(job.job()));
            assertThat(shown.state()).as("%s", shown).isEqualTo(JobState.RUNNING);
            assertThat(shown.asOf()).isGreaterThanOrEqualTo(reached);
            if (reached != 0 && shown.asOf() > reached) {
                simulator.count("steps of a standby");
                source.setPrunes(true);
            }
            reached = shown.asOf();
            if (gated || shown.lagSeconds() != null) {
                terminal.shutCheck.expectShut();
            }
            tryScan()
                    .ifPresent(seen -> assertThat(gated || !seen.isEmpty())
                            .as("a read of a standby: %s", seen)
                            .isFalse());
        }
    }

    /** Readers see the old keys or the new ones, and one that does not complete leaves the old. */
    private void replace(Jobs jobs) {
        for (Key key : world.keys().restored) {
            byte[] value = Long.toString(simulator.random().nextLong()).getBytes(StandardCharsets.UTF_8);
            boolean deletes = simulator.chance(0.4);
            List<Version> saved = source.stateAt(new Span(key, key.next()), source.newestBackup());
            byte[] written = saved.isEmpty() || simulator.chance(0.7)
                    ? value
                    : saved.getFirst().value();
            if (simulator.chance(0.7)) {
                terminal.await("a write", client -> deletes ? client.delete(key) : client.put(key, written));
            }
        }
        long asOf = source.newestBackup();
        Map<Key, String> before = tryScan().orElseThrow();
        Map<Key, String> wanted = contentsOf(source.stateAt(Keyspace.RESTORED, asOf));
        if (wanted.isEmpty()) {
            simulator.runFor(Duration.ofSeconds(1));
            return;
        }
        Map<Key, String> after = new TreeMap<>(before);
        after.keySet().removeIf(Keyspace.RESTORED::contains);
        after.putAll(wanted);
        long newestBefore = world.ledger().newestIn(Keyspace.RESTORED);
        JobInfo job = requireNonNull(jobs.start(new JobCalls.ReplaceKeys(new JobCalls.StartRestore(
                simulator.random().nextLong(), Jobs.URI, null, asOf, Keyspace.RESTORED_PREFIX, ModelSource.CLUSTER))));
        while (simulator.chance(0.6)) {
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofMillis(200))));
            tryScan()
                    .ifPresent(seen ->
                            assertThat(seen).as("a scan beside a replacement").isIn(before, after));
        }
        if (simulator.chance(0.3)) {
            terminal.send(new JobCalls.CancelJob(job.job()));
        }
        JobState state = jobs.finish(job).state();
        simulator.count("replacements: " + state);
        if (state != JobState.COMPLETE) {
            world.ledger().forgetAfter(Keyspace.RESTORED, newestBefore);
        }
        assertThat(tryScan())
                .as("the keys after a replacement that is " + state)
                .contains(state == JobState.COMPLETE ? after : before);
    }

    private Optional<Map<Key, String>> tryScan() {
        return terminal.scanUnlessClosed()
                .map(all -> new TreeMap<>(
                        all.rows().stream().collect(Collectors.toMap(Version::key, RecoveryScenario::describe))));
    }

    private static Map<Key, String> contentsOf(List<Version> versions) {
        Map<Key, String> contents = new TreeMap<>();
        versions.stream()
                .filter(version -> !Version.hasExpired(version.expires(), ModelSource.FAR_FUTURE))
                .forEach(version -> contents.put(version.key(), describe(version)));
        return contents;
    }

    private static String describe(Version version) {
        return new String(version.value(), StandardCharsets.UTF_8) + " until " + version.expires();
    }
}
