package io.stillframe.sim.cluster;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.Simulator;
import io.stillframe.wal.WalOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Kills every node after splits and merges that no store has flushed, while users retry writes whose answers were lost. The
 * nodes may stay off for longer than receipts last, and then replay their ranges at very different speeds.
 */
public final class ReplayScenario {
    private static final int OUTAGES = 2;
    private static final Duration LONG_OUTAGE = Duration.ofSeconds(40);
    private static final Duration REPLAY_MAX = Duration.ofSeconds(15);

    private final Simulator simulator;
    private final World world;
    private final List<Host> hosts;
    private final Terminal terminal;
    private final ReplicaCheck replicas;
    private final CopyCount copies;
    private final List<Key> boundaries;
    private List<Application> users = List.of();

    public ReplayScenario(Simulator simulator) {
        this.simulator = simulator;
        world = World.of(simulator, chooseShape(simulator));
        simulator.log(world.shape()::toString);
        hosts = world.shape().hosts().stream()
                .map(name -> new Host(world, name))
                .toList();
        terminal = new Terminal(world);
        replicas = new ReplicaCheck(world, terminal, hosts);
        copies = new CopyCount(world, hosts);
        boundaries =
                world.keys().all.stream().map(Key::group).distinct().sorted().toList();
    }

    private static Shape chooseShape(Simulator simulator) {
        Shape usual =
                Shape.choose(simulator, simulator.pick(List.of(Set.of(), Set.of(Extra.BANK), Set.of(Extra.REDIS))));
        Map<String, String> settings = new TreeMap<>(usual.settings());
        settings.put("history.retention", "4h");
        int nodes = simulator.pick(List.of(1, usual.replicas(), usual.replicas(), usual.nodes(), usual.nodes()));
        return new Shape(
                "m",
                nodes,
                Math.min(nodes, usual.replicas()),
                usual.users(),
                Duration.ofMillis(300),
                usual.valueBytesMax(),
                usual.pageVersionsMax(),
                usual.faultGapMax(),
                usual.changeGapMax(),
                new WalOptions(1L << 30, 64 << 10, 256 << 10, 1 << 20),
                usual.requestBytes(),
                usual.extras(),
                settings);
    }

    public void run() {
        terminal.call(new Admin.Init());
        world.shape().settings().forEach((name, value) -> terminal.call(new Admin.SetSetting(name, value)));
        replicas.awaitAgreement();
        users = Application.startAll(world);
        simulator.runFor(Duration.ofSeconds(3));

        for (int outage = 1; outage <= OUTAGES; outage++) {
            reshapeWithoutFlushing();
            if (outage == OUTAGES && hosts.size() > 1 && simulator.chance(0.4)) {
                killAllAndRollOneBack();
            } else {
                killAll();
            }
            hosts.forEach(Host::letStart);
            simulator.runFor(REPLAY_MAX);
            replicas.awaitReads();
        }

        users.forEach(Application::stop);
        simulator.await(
                "every request to end", Terminal.PATIENCE, () -> users.stream().allMatch(Application::isIdle));
        replicas.awaitReads();
        replicas.awaitAgreement();
        replicas.requireNoMismatchFound();
        world.history().check(Keyspace.CLIENT_SPANS);
        Bank.requireBalanced(world);
    }

    /** A range splits once or twice, and some of the boundaries around its new parts are then taken away. */
    private void reshapeWithoutFlushing() {
        List<Key> keys = simulator
                .random()
                .ints(0, boundaries.size())
                .distinct()
                .limit(3)
                .sorted()
                .mapToObj(boundaries::get)
                .toList();
        attempt(new Admin.SplitRanges(List.of(keys.getLast())));
        simulator.runFor(Duration.ofSeconds(2));
        copies.flushAndCount();
        hosts.forEach(host -> host.process().stall("flush", Terminal.PATIENCE.toNanos()));

        attempt(new Admin.SplitRanges(keys.subList(0, simulator.random().nextInt(1, 3))));
        loseAnswers();
        for (Key key : keys.reversed()) {
            if (simulator.chance(key.equals(keys.getLast()) ? 0.8 : 0.2) && attempt(new Admin.MergeRanges(key))) {
                simulator.count("merges left to replay");
            }
        }
        simulator.network().breakConnections(1);
        simulator.network().heal();
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(3000)));
    }

    private void loseAnswers() {
        hosts.forEach(host -> users.forEach(user -> simulator.network().block(host.machine, user.machine())));
        simulator.runFor(Duration.ofMillis(500));
    }

    private boolean attempt(Call<?> call) {
        simulator.log(() -> "ADMIN " + call);
        CompletableFuture<?> answer = terminal.send(call);
        simulator.await(call.toString(), Terminal.PATIENCE, answer::isDone);
        return !answer.isCompletedExceptionally();
    }

    private void killAll() {
        boolean powerLost = simulator.chance(0.5);
        hosts.forEach(host -> end(host, powerLost));
        if (simulator.chance(0.6)) {
            simulator.count("outages that outlast receipts");
            simulator.runFor(LONG_OUTAGE);
        } else if (powerLost) {
            simulator.count("starts with slow wall clocks");
            hosts.forEach(host -> host.machine.stepWall(Duration.ofMinutes(-1)));
        }
    }

    /** The old disk lacks the last writes, and so does a node that died before them. */
    private void killAllAndRollOneBack() {
        Host old = simulator.pick(hosts);
        end(simulator.pick(hosts.stream().filter(host -> host != old).toList()), false);
        simulator.runFor(Duration.ofMillis(simulator.random().nextInt(3000)));
        SimDisk snapshot = old.disk().snapshot();
        long acknowledged = world.history().newestAcknowledged();
        simulator.runUntil(() -> world.history().newestAcknowledged() > acknowledged, Duration.ofSeconds(3));
        hosts.forEach(host -> end(host, false));
        old.replaceDisk(snapshot, true);
        copies.onDiskLost();
        simulator.count("old disks beside a replay");
    }

    private void end(Host host, boolean powerLost) {
        host.disk()
                .replayAllAtNextStart(rangeId -> rangeId != RangeDescriptor.META_ID && simulator.chance(0.5)
                        ? Duration.ofNanos(simulator.random().nextLong(REPLAY_MAX.toNanos()))
                        : Duration.ZERO);
        if (powerLost) {
            host.process().cutPower();
        }
        host.keepDown();
    }
}
