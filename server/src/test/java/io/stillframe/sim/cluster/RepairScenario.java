package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairReport;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Several nodes are lost at once, amid writes, transactions, splits, merges and continuous backup. Two operators repair the
 * ranges while the other nodes crash. The lost nodes come back, or have been running apart all along.
 */
public final class RepairScenario {

    private static final String NEVER = "0 0 29 2 *";

    /** Whose wall clocks are slow after the loss. */
    public enum SlowClocks {
        NONE,
        SOME_SURVIVORS,
        ALL_ALIKE
    }

    private final Simulator simulator;
    private final SlowClocks slowClocks;
    private final boolean mistimed;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final Archive archive;
    private final Disaster disaster;

    /** What a standby that takes every backup at once would hold, deletes included. */
    private final SortedMap<Key, Version> standby = new TreeMap<>();

    private final Set<String> followed = new HashSet<>();
    private @Nullable ReturnPlot plot;
    private @Nullable GapPlot gap;
    private boolean reshaping = true;

    /** The true time of the loss, if no clock that is left shows it. */
    private long unwitnessedTime;

    public RepairScenario(Simulator simulator, SlowClocks slowClocks) {
        this.slowClocks = slowClocks;
        this.mistimed = slowClocks != SlowClocks.NONE;
        this.simulator = simulator;
        world = World.choose(simulator);
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        disaster = new Disaster(simulator, terminal, hosts);
        archive = new Archive(world.scheduleDestination().withoutFaults(), null);
    }

    public void run() {
        try {
            play();
        } catch (AssertionError fault) {
            hosts.forEach(Host::logState);
            simulator.runFor(Duration.ofMillis(20));
            throw fault;
        }
    }

    private void play() {
        form();
        Clerks clerks = new Clerks(world);
        new Owners(simulator, hosts, disaster.lost).watch();
        reshape();
        runForUpTo(3);
        boolean scheduled = simulator.chance(0.8);
        if (!mistimed && simulator.seed % 6 == 5) {
            gap = new GapPlot(simulator, terminal);
            gap.begin();
        } else if (scheduled) {
            schedule();
        }
        plot = !mistimed && simulator.seed % 3 == 0 ? new ReturnPlot(simulator, terminal, hosts) : null;
        boolean apart = !mistimed
                && plot == null
                && hosts.size() >= 5
                && world.shape().replicas() == 3
                && simulator.chance(0.15);
        lose(apart, clerks);
        clerks.setPauseMax(apart ? Duration.ofSeconds(5) : world.shape().thinkTimeMax());
        boolean withoutBackup = gap == null && (!scheduled || simulator.chance(0.1));
        String from = gap == null ? null : Schedules.URI;
        long stoppedBy = slowClocks == SlowClocks.SOME_SURVIVORS
                ? simulator.newMachine("watch").start().wallNanos()
                : 0;
        int lostAtFirst = disaster.lost.size();
        RepairReport report = disaster.repair(
                new RepairRanges(disaster.lost, from, null, withoutBackup, false, !apart, false, stoppedBy, false),
                true);
        if (disaster.lost.size() > lostAtFirst) {
            // The further loss may be the returned node, or have the copy that replaced that node's.
            plot = null;
        }
        requireService();
        if (apart) {
            disaster.victims.stream().filter(_ -> simulator.chance(0.3)).forEach(disaster::maybeCrash);
            simulator.runFor(Duration.ofSeconds(20));
        }
        disaster.bringBack();
        clerks.stop();
        terminal.call(new Admin.SplitRanges(List.of(Key.of("{z}"))));
        long end = terminal.await("the time", AsyncClient::now);
        List<Version> state = stateAt(Span.ALL, Request.LATEST);
        clerks.judge(state, report, unwitnessedTime);
        clerks.missingFrom(state).reversed().stream()
                .filter(write -> report.spans().stream()
                        .anyMatch(span -> span.span().contains(write.key()) && span.exactThrough() < write.timestamp()))
                .limit(10)
                .forEach(this::requireNoSecondState);
        if (plot != null) {
            plot.judge(state);
        }
        if (gap != null && world.shape().retention().toHours() > 0) {
            gap.judge(report, this::unlessRefused, this::savedAt);
        }
        if (report.spans().stream().anyMatch(span -> span.openedAt() < unwitnessedTime)) {
            simulator.count("repairs behind the lost nodes' time");
        }
        report.spans().forEach(span -> simulator.count("spans repaired from: " + span.source()));
        report.transactions().forEach(_ -> simulator.count("transactions named"));
        if (!terminal.call(new ScheduleCalls.ListSchedules()).schedules().isEmpty()) {
            judgeBackups(end, state, report, withoutBackup);
        }
        new ReplicaCheck(world, terminal, hosts).requireNoMismatchFound();
    }

    /** Its client knows that the key had a value at that timestamp. */
    private void requireNoSecondState(Version lostWrite) {
        simulator.count("reads as of a lost write");
        String outcome = terminal.await(
                "a read",
                client -> client.getAsOf(lostWrite.key(), lostWrite.timestamp())
                        .handle((found, failure) -> failure == null ? "answered" : "" + Futures.codeOf(failure)));
        assertThat(outcome).as("a read as of the lost write %s", lostWrite).isNotEqualTo("answered");
    }

    private void form() {
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        terminal.call(new Admin.SetSetting("export.rate", "unlimited"));
        terminal.call(new Admin.SetSetting("replication.check-rate", "256KiB"));
        terminal.call(new Admin.SetSetting("replication.dead-after", simulator.pick(List.of("5s", "2m"))));
        disaster.awaitHealth();
        terminal.call(new Admin.SpreadRanges(Clerks.GROUPS.stream()
                .filter(_ -> simulator.chance(0.6))
                .map(Key::of)
                .toList()));
    }

    private void schedule() {
        terminal.call(new ScheduleCalls.CreateSchedule(
                1,
                Schedules.URI,
                null,
                NEVER,
                simulator.pick(List.of("*/12 * * * * *", "0 0 * * * *")),
                0,
                false,
                true,
                Pace.USUAL,
                false));
        world.scheduleDestination().alsoAroundEachCall((operation, name) -> {
            if (CollectionWatch.changesBackups(operation, name)) {
                follow();
            }
        });
        simulator.await("the first full", Terminal.PATIENCE, () -> !followed.isEmpty());
    }

    private void follow() {
        archive.list().stream()
                .map(BackupSummary::id)
                .filter(followed::add)
                .forEach(id -> archive.dump(id)
                        .forEachRemaining(version -> standby.merge(
                                version.key(),
                                version,
                                (one, other) -> one.timestamp() > other.timestamp() ? one : other)));
    }

    private void reshape() {
        if (reshaping) {
            Key key = Key.of(simulator.pick(Clerks.GROUPS));
            terminal.send(simulator.<Call<?>>pick(List.of(
                    new Admin.SplitRanges(List.of(key)),
                    new Admin.MergeRanges(key),
                    new Admin.MoveLease(key, 1 + simulator.random().nextInt(hosts.size())))));
            simulator.after(
                    simulator.random().nextLong(world.shape().changeGapMax().toNanos()), this::reshape);
        }
    }

    /** Often a survivor has been cut off for a while, and so has missed writes, splits and merges. */
    private void lose(boolean apart, Clerks clerks) {
        int count = apart || simulator.chance(0.6)
                ? Math.min(hosts.size() - 1, world.shape().replicas() / 2 + 1)
                : simulator.random().nextInt(2, hosts.size());
        runForUpTo(8);
        if (plot == null) {
            pickVictims(count);
        } else {
            List<Integer> holders = plot.leave();
            hosts.stream().filter(host -> holders.contains(host.nodeId())).forEach(disaster.victims::add);
        }
        if (gap != null || (plot == null && simulator.chance(0.6))) {
            separate(List.of(simulator.pick(disaster.survivors())));
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(100), Duration.ofSeconds(20))));
        }
        if (gap != null) {
            gap.leaveGap(world.shape().retention().toHours() > 0);
        }
        if (simulator.chance(0.1)) {
            terminal.send(
                    new Admin.DrainNode(simulator.pick(disaster.survivors()).nodeId(), false));
        }
        long offSinceNanos = simulator.nowNanos();
        if (mistimed) {
            disaster.survivors().forEach(disaster::destroy);
            runForUpTo(40);
        }
        clerks.burst();
        simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofMillis(100))));
        simulator.network().heal();
        disaster.victims.forEach(disaster::giveUp);
        if (apart) {
            separate(disaster.victims);
        } else {
            disaster.victims.forEach(disaster::destroy);
        }
        reshaping = false;
        if (slowClocks == SlowClocks.ALL_ALIKE) {
            disaster.expectSlowClocks();
            unwitnessedTime = disaster.victims.stream()
                    .mapToLong(host -> host.machine.wallNanos())
                    .max()
                    .orElseThrow();
            disaster.survivors()
                    .forEach(host -> host.machine.setWallError(Duration.ofNanos(offSinceNanos - simulator.nowNanos())));
            disaster.survivors().forEach(Host::letStart);
        } else if (mistimed) {
            disaster.survivors().forEach(this::bootWithAnyClock);
        }
        if (plot != null) {
            plot.comeBack();
        }
        if (simulator.chance(0.3)) {
            disaster.survivors().forEach(disaster::maybeCrash);
        }
        runForUpTo(6);
    }

    private void pickVictims(int count) {
        List<Integer> ofOneRange =
                simulator.pick(terminal.call(new Admin.ListRanges()).ranges()).replicas();
        while (disaster.victims.size() < count) {
            List<Host> holders = disaster.survivors().stream()
                    .filter(host -> ofOneRange.contains(host.nodeId()))
                    .toList();
            disaster.victims.add(
                    simulator.pick(holders.isEmpty() || simulator.chance(0.1) ? disaster.survivors() : holders));
        }
    }

    private void bootWithAnyClock(Host host) {
        if (simulator.chance(0.8)) {
            disaster.expectSlowClocks();
            host.machine.setWallError(
                    Duration.ofNanos(-simulator.between(Duration.ofSeconds(2), Duration.ofMinutes(10))));
        }
        host.letStart();
    }

    private void separate(List<Host> side) {
        for (Host inside : side) {
            hosts.stream().filter(host -> !side.contains(host)).forEach(outside -> {
                simulator.network().block(inside.machine, outside.machine);
                simulator.network().block(outside.machine, inside.machine);
            });
        }
    }

    private void requireService() {
        Clerks.GROUPS.forEach(group -> terminal.await("a read of " + group, client -> client.get(Key.of(group))));
    }

    private void judgeBackups(long end, List<Version> state, RepairReport report, boolean withoutBackup) {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        // A backup of the lost nodes can be as of a later time than the end.
        while (archive.list().getLast().asOf() < Math.max(end, unwitnessedTime)) {
            assertThat(simulator.nowNanos())
                    .as("No progress: the time at which backups have yet to go on")
                    .isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(500));
        }
        assertThat(savedAt(null)).as("the newest backup").isEqualTo(state);
        if (withoutBackup) {
            return;
        }
        follow();
        assertThat(standby.values().stream().filter(Version::isLive))
                .as("a standby")
                .isEqualTo(state);
        assertThat(archive.contents().restorable())
                .as("the periods that can be restored")
                .hasSize(1);
        assertThat(archive.list())
                .filteredOn(BackupSummary::startsChain)
                .as("the fulls")
                .hasSize(1);
        simulator.count("chains that went on");
        if (world.shape().retention().toHours() > 0) {
            for (int i = 0; i < 5; i++) {
                long moment =
                        simulator.random().nextLong(archive.list().getFirst().asOf(), end);
                judgeMoment(moment - moment % 1000 + 1000, report);
            }
        }
    }

    /** Each span is either read as the backups have it, or refused because the moment is in one of its windows. */
    private void judgeMoment(long moment, RepairReport report) {
        List<Version> saved = savedAt(moment);
        for (String group : Clerks.GROUPS) {
            Span keys = Span.ofPrefix(Key.of(group));
            boolean inWindow = report.spans().stream()
                    .anyMatch(span ->
                            span.span().overlaps(keys) && span.exactThrough() < moment && moment < span.openedAt());
            List<Version> rows = unlessRefused(keys, moment);
            if (rows == null) {
                assertThat(inWindow)
                        .as("whether %d, which %s refuses, is in a window", moment, group)
                        .isTrue();
                assertThatThrownBy(() -> archive.state(moment, null, false)).hasMessageContaining("range repair");
                simulator.count("reads refused in a window");
            } else {
                assertThat(saved)
                        .filteredOn(version -> keys.contains(version.key()))
                        .as("the backups at %d", moment)
                        .isEqualTo(rows);
            }
        }
    }

    private @Nullable List<Version> unlessRefused(Span keys, long moment) {
        try {
            return stateAt(keys, moment);
        } catch (RuntimeException | AssertionError failure) {
            if (String.valueOf(failure.getMessage()).contains("range repair")) {
                return null;
            }
            throw failure;
        }
    }

    private List<Version> savedAt(@Nullable Long moment) {
        List<Version> saved = new ArrayList<>();
        archive.liveKeys(archive.chain(moment), Span.ALL).forEachRemaining(saved::add);
        return saved;
    }

    /** Nothing is being written, so each page may have a time of its own. */
    private List<Version> stateAt(Span keys, long moment) {
        List<Version> rows = new ArrayList<>();
        for (Key next = keys.start(); next != null; ) {
            Span rest = keys.withStart(next);
            ScanPage page = terminal.await("a scan", client -> client.scan(rest, moment, 1000));
            rows.addAll(page.rows());
            next = page.resume();
        }
        return rows;
    }

    private void runForUpTo(int seconds) {
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(1000 * seconds)));
    }
}
