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
import io.stillframe.meta.NodeStatus;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Several nodes are lost at once, amid writes, transactions, splits, merges and continuous backup. Two operators repair the
 * ranges while the other nodes crash. The lost nodes come back, or have been running apart all along.
 */
public final class RepairScenario {

    private static final String NEVER = "0 0 29 2 *";
    private static final Duration REPAIR_PATIENCE = Duration.ofMinutes(3);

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
    private final List<Host> victims = new ArrayList<>();
    private final List<Integer> lost = new ArrayList<>();

    /** What a standby that takes every backup at once would hold, deletes included. */
    private final SortedMap<Key, Version> standby = new TreeMap<>();

    private final Set<String> followed = new HashSet<>();
    private @Nullable ReturnPlot plot;
    private boolean reshaping = true;
    private boolean hasSlowClocks;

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
        new Owners(simulator, hosts, lost).watch();
        reshape();
        runForUpTo(3);
        boolean scheduled = simulator.chance(0.8);
        if (scheduled) {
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
        boolean withoutBackup = !scheduled || simulator.chance(0.1);
        long stoppedBy = slowClocks == SlowClocks.SOME_SURVIVORS
                ? simulator.newMachine("watch").start().wallNanos()
                : 0;
        RepairReport report =
                repair(new RepairRanges(lost, null, null, withoutBackup, false, !apart, false, stoppedBy, false));
        requireService();
        if (apart) {
            victims.stream().filter(_ -> simulator.chance(0.3)).forEach(this::maybeCrash);
            simulator.runFor(Duration.ofSeconds(20));
        }
        bringBack();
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
        awaitHealth();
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
            hosts.stream().filter(host -> holders.contains(host.nodeId())).forEach(victims::add);
        }
        if (plot == null && simulator.chance(0.6)) {
            separate(List.of(simulator.pick(survivors())));
            simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(100), Duration.ofSeconds(20))));
        }
        if (simulator.chance(0.1)) {
            terminal.send(new Admin.DrainNode(simulator.pick(survivors()).nodeId(), false));
        }
        long offSinceNanos = simulator.nowNanos();
        if (mistimed) {
            survivors().forEach(this::destroy);
            runForUpTo(40);
        }
        clerks.burst();
        simulator.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(1), Duration.ofMillis(100))));
        simulator.network().heal();
        victims.forEach(this::giveUp);
        if (apart) {
            separate(victims);
        } else {
            victims.forEach(this::destroy);
        }
        reshaping = false;
        if (slowClocks == SlowClocks.ALL_ALIKE) {
            hasSlowClocks = true;
            unwitnessedTime = victims.stream()
                    .mapToLong(host -> host.machine.wallNanos())
                    .max()
                    .orElseThrow();
            survivors()
                    .forEach(host -> host.machine.setWallError(Duration.ofNanos(offSinceNanos - simulator.nowNanos())));
            survivors().forEach(Host::letStart);
        } else if (mistimed) {
            survivors().forEach(this::bootWithAnyClock);
        }
        if (plot != null) {
            plot.comeBack();
        }
        if (simulator.chance(0.3)) {
            survivors().forEach(this::maybeCrash);
        }
        runForUpTo(6);
    }

    private void pickVictims(int count) {
        List<Integer> ofOneRange =
                simulator.pick(terminal.call(new Admin.ListRanges()).ranges()).replicas();
        while (victims.size() < count) {
            List<Host> holders = survivors().stream()
                    .filter(host -> ofOneRange.contains(host.nodeId()))
                    .toList();
            victims.add(simulator.pick(holders.isEmpty() || simulator.chance(0.1) ? survivors() : holders));
        }
    }

    private void bootWithAnyClock(Host host) {
        if (simulator.chance(0.8)) {
            hasSlowClocks = true;
            host.machine.setWallError(
                    Duration.ofNanos(-simulator.between(Duration.ofSeconds(2), Duration.ofMinutes(10))));
        }
        host.letStart();
    }

    private void giveUp(Host host) {
        simulator.log(() -> "LOST " + host.machine + ", node " + host.nodeId());
        host.expectRemoval();
        lost.add(host.nodeId());
    }

    private void destroy(Host host) {
        host.process().cutPower();
        host.keepDown();
    }

    private void separate(List<Host> side) {
        for (Host inside : side) {
            hosts.stream().filter(host -> !side.contains(host)).forEach(outside -> {
                simulator.network().block(inside.machine, outside.machine);
                simulator.network().block(outside.machine, inside.machine);
            });
        }
    }

    private List<Host> survivors() {
        return hosts.stream().filter(host -> !victims.contains(host)).toList();
    }

    private void maybeCrash(Host host) {
        switch (simulator.random().nextInt(3)) {
            case 0 -> host.process().kill();
            case 1 -> host.process().cutPower();
            default -> host.process().pause(simulator.between(Duration.ofMillis(50), Duration.ofSeconds(4)));
        }
    }

    private RepairReport repair(RepairRanges first) {
        RepairRanges request = first;
        int faultsLeft = first.destroyed() ? simulator.pick(List.of(0, 1, 3)) : 0;
        long deadline = simulator.nowNanos() + REPAIR_PATIENCE.toNanos();
        String state = "";
        while (simulator.nowNanos() < deadline) {
            if (simulator.chance(0.3)) {
                terminal.sendTo(simulator.pick(survivors()).address, request);
            }
            CompletableFuture<RepairReport> answer = terminal.sendTo(simulator.pick(survivors()).address, request);
            simulator.await("an answer", Terminal.PATIENCE, answer::isDone);
            state = answer.isCompletedExceptionally()
                    ? Futures.messageOf(answer.exceptionNow())
                    : answer.resultNow().toString();
            simulator.log(("REPAIR " + state)::toString);
            if (answer.isCompletedExceptionally()) {
                request = Futures.isTransient(answer.exceptionNow()) ? request : heed(state, request);
            } else if (answer.resultNow().waitingFor() == null) {
                return answer.resultNow();
            } else if (answer.resultNow().waitSeconds() > 0) {
                simulator.runFor(Duration.ofSeconds(answer.resultNow().waitSeconds() - 1));
                deadline = simulator.nowNanos() + REPAIR_PATIENCE.toNanos();
            } else if (faultsLeft > 1 && state.contains("to build") && simulator.chance(0.5)) {
                faultsLeft = 0;
                loseAnother();
            } else if (faultsLeft > 0 && simulator.chance(0.4)) {
                faultsLeft--;
                simulator.count("interruptions");
                Host host = simulator.pick(survivors());
                simulator.after(
                        simulator.between(Duration.ofNanos(100_000), Duration.ofMillis(500)), () -> maybeCrash(host));
            }
            simulator.runFor(Duration.ofMillis(200));
        }
        throw new AssertionError("No progress: the repair stays at " + state);
    }

    /** The report is in the metadata group, so that must keep its majority. */
    private void loseAnother() {
        List<Integer> voters = terminal.call(new Admin.GetStatus()).metaVoters();
        Host host = simulator.pick(survivors());
        if (survivors().size() > 3
                && 2
                                * voters.stream()
                                        .filter(voter -> voter != host.nodeId() && !lost.contains(voter))
                                        .count()
                        > voters.size()) {
            simulator.count("losses during a repair");
            // It may be the returned node, or have the copy that replaced that node's.
            plot = null;
            victims.add(host);
            giveUp(host);
            destroy(host);
        }
    }

    /** Does as a refusal says. */
    private RepairRanges heed(String refusal, RepairRanges last) {
        if (hasSlowClocks && refusal.contains("Set the clocks")) {
            simulator.count("refusals: wrong clocks");
            survivors().forEach(host -> host.machine.setWallError(Duration.ZERO));
            if (refusal.contains("clock accept")) {
                terminal.sendTo(simulator.pick(survivors()).address, new Admin.AcceptClocks());
            }
            return last;
        }
        String option = Stream.of("pass --destroyed", "pass --accept-empty", "the schedules are unknown")
                .filter(refusal::contains)
                .findFirst()
                .orElseThrow(() -> new AssertionError("The repair was refused for no good reason: " + refusal));
        simulator.count("refusals: " + option);
        if (option.contains("destroyed")) {
            victims.forEach(this::destroy);
        }
        assertThat(option.contains("empty") && !last.withoutBackup())
                .as("whether the backups were overlooked")
                .isFalse();
        return new RepairRanges(
                lost,
                option.contains("schedules") ? Schedules.URI : last.from(),
                null,
                last.withoutBackup(),
                last.acceptEmpty() || option.contains("empty"),
                last.destroyed() || option.contains("destroyed"),
                false,
                last.stoppedBy(),
                false);
    }

    /** The lost nodes start on their old disks. Once they hear of their removal, their machines join with empty ones. */
    private void bringBack() {
        runForUpTo(6);
        simulator.network().heal();
        victims.forEach(Host::letStart);
        terminal.call(new Admin.SetSetting("replication.dead-after", "5s"));
        awaitHealth();
        if (simulator.chance(0.3)) {
            hosts.forEach(host -> host.process().kill());
            awaitHealth();
        }
    }

    private void awaitHealth() {
        long deadline = simulator.nowNanos() + Terminal.PATIENCE.toNanos();
        while (true) {
            Admin.Status status = terminal.call(new Admin.GetStatus());
            if (status.underReplicatedRanges() == 0
                    && status.nodes().stream().filter(NodeStatus::live).count() == hosts.size()) {
                return;
            }
            assertThat(simulator.nowNanos())
                    .as("No progress: the time at which it is still %s", status)
                    .isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(500));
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
