package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Partitions;
import io.stillframe.sim.Revocations;
import io.stillframe.sim.SimDisk;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs nodes as Kubernetes would: each start is in a new container at another address, perhaps one that a peer has just
 * left, and DNS tells each machine of that late. Nodes advertise either names or the addresses themselves.
 */
public final class AddressScenario {
    private static final String SERVICE = "db:7400";
    private static final Duration STALL_MAX = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration RETURN_MAX = Duration.ofSeconds(30);

    private final Simulator simulator;
    private final TestCluster cluster;
    private final Revocations revocations;
    private final boolean named;
    private final Duration dnsLagMax;
    private final List<Pod> pods;
    private final List<Counter> counters = new ArrayList<>();

    public AddressScenario(Simulator simulator) {
        this.simulator = simulator;
        new Elections(simulator);
        cluster = new TestCluster(simulator);
        revocations = new Revocations(simulator);
        named = simulator.chance(0.6);
        dnsLagMax = Duration.ofMillis(simulator.pick(List.of(1, 1_000, 15_000)));
        pods = IntStream.range(0, simulator.pick(List.of(3, 3, 4, 5)))
                .mapToObj(Pod::new)
                .toList();
        IntStream.range(0, pods.size() + simulator.pick(List.of(2, 10))).forEach(_ -> cluster.add(""));
        simulator
                .network()
                .publish(
                        "db",
                        asker -> pods.stream()
                                .flatMap(pod -> pod.records(asker).stream())
                                .distinct()
                                .toList());
        simulator.log(() -> pods.size() + " nodes, named: " + named + ", DNS lags by up to " + dnsLagMax);
    }

    public void run() {
        try {
            play();
        } catch (AssertionError fault) {
            cluster.nodes.stream().filter(TestNode::isUp).forEach(this::logState);
            cluster.runFor(Duration.ofMillis(20));
            throw fault;
        }
    }

    private void logState(TestNode node) {
        simulator.log(() -> node.machine + " " + node.node.describe() + " " + node.node.catchingUp());
        Ranges ranges = node.node.ranges();
        if (ranges != null) {
            ranges.replicas()
                    .thenAccept(all -> all.forEach(replica ->
                            simulator.log(() -> node.machine + " has " + replica.route() + replica.lagging())));
        }
    }

    private void play() {
        form();
        if (simulator.chance(0.5)) {
            restartOneByOne();
        }
        if (simulator.chance(0.5)) {
            restartAllAtOnce();
        }
        runACopyBesideItsOriginal();
        awaitWrites(PATIENCE);
    }

    private void form() {
        pods.forEach(pod -> pod.start(TestNode.emptyDisk()));
        cluster.runFor(dnsLagMax.plusSeconds(1));
        cluster.call(new Admin.Init(pods.size()));
        cluster.awaitServing();
        List<Key> keys = List.of(Key.of("a"), Key.of("b"), Key.of("c"));
        cluster.call(new Admin.SplitRanges(keys));
        keys.forEach(key -> counters.add(new Counter(key, cluster.newClient(SERVICE))));
        awaitWhole();
        readFromEveryProcess();
    }

    private void restartOneByOne() {
        counters.forEach(counter -> counter.longestStallNanos = 0);
        for (Pod pod : pods.reversed()) {
            simulator.log(() -> "FAULT " + pod.node.machine + " stops");
            cluster.result(pod.node.node.handOver());
            cluster.runFor(Duration.ofMillis(200));
            SimDisk disk = pod.stop();
            cluster.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(100), Duration.ofSeconds(4))));
            pod.start(disk);
            simulator.await("the node to be ready", PATIENCE, pod.node::isReady);
        }
        cluster.runFor(Duration.ofSeconds(8));
        awaitWrites(PATIENCE);
        counters.forEach(counter -> assertThat(Duration.ofNanos(counter.longestStallNanos))
                .as("the longest write of " + counter.key + " in a rolling restart")
                .isLessThan(STALL_MAX));
        simulator.count("rolling restarts");
    }

    private void restartAllAtOnce() {
        simulator.log(() -> "FAULT all nodes stop");
        List<SimDisk> disks = pods.stream().map(Pod::stop).toList();
        cluster.runFor(Duration.ofSeconds(2));
        IntStream.range(0, pods.size()).forEach(i -> pods.get(i).start(disks.get(i)));
        awaitWrites(dnsLagMax.plus(RETURN_MAX));
        awaitWhole();
        assertThat(listedNodes()).hasSameSizeAs(pods);
        simulator.count("restarts of all nodes");
    }

    /** The copy is made while the original is frozen, so it is often as new as the original. */
    private void runACopyBesideItsOriginal() {
        Pod pod = simulator.pick(pods);
        TestNode original = pod.node;
        original.freeze(Duration.ofNanos(simulator.between(Duration.ofMillis(400), Duration.ofSeconds(8))));
        cluster.runFor(Duration.ofMillis(300));
        pod.start(simulator.chance(0.5) ? original.disk.copy() : original.disk.snapshot());
        TestNode copy = pod.node;
        simulator.log(() -> "FAULT " + copy.machine + " runs on a copy of " + original.machine);
        for (int i = 0; i < 20; i++) {
            pod.publishAnyOf(List.of(original.machine, copy.machine));
            disturb();
            cluster.runFor(Duration.ofNanos(simulator.between(Duration.ofMillis(100), Duration.ofMillis(2_500))));
        }
        simulator.network().heal();
        // One that has joined anew may hold replicas under its new id, and stopping it would lose a second disk.
        boolean keepsCopy = copy.id() == original.id() ? simulator.chance(0.5) : copy.id() > original.id();
        TestNode spare = keepsCopy ? original : copy;
        if (named || spare.id() <= pods.size()) {
            spare.kill();
        }
        pod.node = keepsCopy ? copy : original;
        pod.publishAnyOf(List.of(pod.node.machine));
        simulator.log(() -> "HEALED, with " + pod.node.machine);
        awaitWhole();
    }

    private void disturb() {
        List<TestNode> running = cluster.nodes.stream().filter(TestNode::isUp).toList();
        TestNode victim = simulator.pick(running);
        int fault = simulator.random().nextInt(6);
        simulator.log(() -> "FAULT " + fault + " at " + victim.machine);
        switch (fault) {
            case 0 ->
                Partitions.impose(
                        simulator, running.stream().map(node -> node.machine).toList(), victim.machine);
            case 1 -> victim.freeze(Duration.ofMillis(1_500));
            case 2 -> {
                victim.kill();
                victim.start();
            }
            case 3 -> simulator.network().heal();
            default -> simulator.network().breakConnections(simulator.random().nextDouble());
        }
    }

    private void awaitWrites(Duration limit) {
        long sinceNanos = simulator.nowNanos();
        simulator.await(
                "a write to each range",
                limit,
                () -> counters.stream().allMatch(counter -> counter.lastDoneSentNanos > sinceNanos));
    }

    private void awaitWhole() {
        simulator.await("every node to be ready", PATIENCE, () -> pods.stream().allMatch(pod -> pod.node.isReady()));
        cluster.eventually(
                "every node to be live at its address",
                () -> listedNodes().stream()
                        .filter(NodeStatus::live)
                        .map(NodeStatus::addr)
                        .toList()
                        .containsAll(
                                pods.stream().map(pod -> pod.node.advertised).toList()));
    }

    /** Empty while the node that is asked cannot say. */
    private List<NodeStatus> listedNodes() {
        return cluster.result(cluster.send(pods.getFirst().node, new Admin.ListNodes())
                .thenApply(Admin.Nodes::nodes)
                .exceptionally(_ -> List.of()));
    }

    private void readFromEveryProcess() {
        List<TestNode> running = cluster.nodes.stream()
                .filter(node -> node.isUp() && node.node.ranges() != null)
                .toList();
        revocations.review(
                running.stream().map(node -> node.node.ranges()).toList(),
                running.stream().map(TestNode::id).toList());
        for (TestNode node : running) {
            counters.forEach(counter -> counter.check(node));
        }
        if (cluster.timelinesOfWriters().size() > 1) {
            simulator.fail("Two writers have no timeline in common", new IllegalStateException());
        }
        simulator.after(Duration.ofMillis(40).toNanos(), this::readFromEveryProcess);
    }

    /** A node, on whichever machine it now runs, and its name. */
    private final class Pod {
        final String name;
        final Map<SimMachine, List<SimMachine>> recordsByAsker = new HashMap<>();
        final Map<SimMachine, Long> cachedUntilNanos = new HashMap<>();
        List<SimMachine> published = List.of();
        TestNode node;

        Pod(int index) {
            name = "db" + index;
            simulator.network().publish(name, this::records);
        }

        void start(SimDisk disk) {
            TestNode before = node;
            node = simulator.pick(cluster.nodes.stream()
                    .filter(free -> !free.isUp() && free != before)
                    .toList());
            node.disk = disk;
            node.join = List.of(SERVICE);
            node.advertised = named ? name + ":7400" : node.address;
            node.start();
            published = List.of(node.machine);
            simulator.log(() -> name + " starts on " + node.machine);
        }

        SimDisk stop() {
            node.kill();
            // A new container has an empty /dev/shm, as after a reboot.
            node.disk.onProcessEnded(true, simulator.random());
            published = simulator.chance(0.5) ? published : List.of();
            return node.disk;
        }

        void publishAnyOf(List<SimMachine> machines) {
            published = simulator.chance(0.3) ? machines : List.of(simulator.pick(machines));
        }

        List<SimMachine> records(SimMachine asker) {
            // No node can know how long the clients' name server lags, so theirs does not.
            if (cluster.nodes.stream().noneMatch(other -> other.machine == asker)) {
                return published;
            }
            if (simulator.nowNanos() >= cachedUntilNanos.getOrDefault(asker, 0L)) {
                recordsByAsker.put(asker, published);
                cachedUntilNanos.put(asker, simulator.nowNanos() + simulator.between(Duration.ZERO, dnsLagMax));
            }
            return recordsByAsker.get(asker);
        }
    }

    /** Increments a key without end. No process may show less than has been acknowledged. */
    private final class Counter {
        final Key key;
        final AsyncClient client;
        long acknowledged;
        long lastDoneSentNanos;
        long longestStallNanos;

        Counter(Key key, AsyncClient client) {
            this.key = key;
            this.client = client;
            increment();
        }

        void increment() {
            long sentNanos = simulator.nowNanos();
            client.increment(key, 1).whenComplete((value, failure) -> {
                longestStallNanos = Math.max(longestStallNanos, simulator.nowNanos() - sentNanos);
                if (simulator.nowNanos() - sentNanos > STALL_MAX.toNanos()) {
                    simulator.log(
                            () -> "a write of " + key + " took " + (simulator.nowNanos() - sentNanos) / 1e9 + " s");
                }
                if (failure == null) {
                    requireAtLeast(acknowledged, "an increment", value - 1);
                    acknowledged = value;
                    lastDoneSentNanos = sentNanos;
                }
                simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofMillis(300)), this::increment);
            });
        }

        /** A lease alone must be enough, unless it may have been revoked. Then the read is confirmed, as a client's is. */
        void check(TestNode node) {
            Ranges ranges = node.node.ranges();
            Version read = ranges.latestAtHand(key);
            long least = acknowledged;
            if (read != null && revocations.mayMislead(node.id())) {
                ranges.serve(new Request.Get(List.of(key), Request.LATEST), response -> {
                    if (response instanceof Response.Values values) {
                        requireAtLeast(
                                least,
                                node.machine.name(),
                                countIn(values.versions().getFirst()));
                    }
                });
            } else if (read != null) {
                simulator.count("reads under a lease");
                requireAtLeast(least, node.machine.name(), countIn(read));
            }
        }

        private static long countIn(Version read) {
            return read.isLive() ? Long.parseLong(new String(read.value(), StandardCharsets.UTF_8)) : 0;
        }

        private void requireAtLeast(long least, String reader, long seen) {
            if (seen < least) {
                simulator.fail(
                        "%s saw %s at %d, after %d was acknowledged".formatted(reader, key, seen, least),
                        new IllegalStateException());
            }
        }
    }
}
