package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Release;
import io.stillframe.gateway.SimGateway;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Key;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.host.RangeHost;
import io.stillframe.rpc.CallAttempts;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Whole nodes in the simulator, driven as an operator and a client would. Time is virtual. */
final class TestCluster {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    final Simulator simulator;
    final List<TestNode> nodes = new ArrayList<>();
    private final List<String> join = List.of(TestNode.addressOf(1), TestNode.addressOf(2), TestNode.addressOf(3));
    final MemoryDestination destination = new MemoryDestination();
    private final SimProcess outside;
    private final Loop loop;
    private final RpcCaller caller;
    private final AsyncClient client;

    TestCluster() {
        this(1);
    }

    TestCluster(long seed) {
        this(new Simulator(seed));
    }

    TestCluster(Simulator simulator) {
        this.simulator = simulator;
        outside = simulator.newMachine("operator").start();
        loop = outside.newLoop("operator");
        caller = new RpcCaller(outside, loop, Self.CLIENT);
        client = new AsyncClient(outside, loop, ClientOptions.of(join));
    }

    /** A cluster that serves, on nodes without zones. */
    static TestCluster of(int size) {
        return inZones(Collections.nCopies(size, "").toArray(String[]::new));
    }

    static TestCluster inZones(String... zones) {
        return withFounderOf(Release.CURRENT, zones);
    }

    /** The first node reports this release. */
    static TestCluster withFounderOf(int release, String... zones) {
        TestCluster cluster = new TestCluster();
        for (String zone : zones) {
            TestNode node = cluster.add(zone);
            node.release = cluster.nodes.size() == 1 ? release : node.release;
            node.start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        return cluster;
    }

    /** A machine that is not started yet. */
    TestNode add(String zone) {
        nodes.add(new TestNode(simulator, nodes.size() + 1, zone, join, destination));
        return nodes.getLast();
    }

    TestNode withId(int id) {
        return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
    }

    <R> CompletableFuture<R> send(TestNode to, Call<R> call) {
        return caller.call(to.address, call, PATIENCE);
    }

    /** Sends it with a permit, as the command line does. */
    <R> CompletableFuture<R> command(TestNode to, Call<R> call) {
        return CallAttempts.once(call, caller.wayTo(List.of(to.address), PATIENCE));
    }

    <R> R call(Call<R> call) {
        return result(send(nodes.stream().filter(TestNode::isUp).findFirst().orElseThrow(), call));
    }

    <T> T result(CompletableFuture<T> future) {
        simulator.await("an answer", PATIENCE, future::isDone);
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) Futures.unwrap(future.exceptionNow());
        }
        return future.resultNow();
    }

    SimMachine outsideMachine() {
        return outside.machine();
    }

    AsyncClient client() {
        return client;
    }

    /** A client that knows only one node, and nothing of the ranges. */
    AsyncClient newClient(TestNode seed) {
        return newClient(seed.address);
    }

    AsyncClient newClient(String seed) {
        return new AsyncClient(outside, loop, ClientOptions.of(seed));
    }

    /** Gives the node a gateway, and returns what sends commands to it. */
    Consumer<String> connectByRedis(TestNode node, StringBuilder replies) {
        String address = node.machine.name() + ":7401";
        SimGateway.start(node.process, address, ClientOptions.of(node.address), node.node, node.node);
        SimProcess user = simulator.newMachine("user").start();
        Loop userLoop = user.newLoop("user");
        Connection connection = user.network().connect(address, userLoop, new Network.Receiver() {
            @Override
            public void onFrame(byte[] frame) {
                replies.append(new String(frame, UTF_8));
            }

            @Override
            public void onClosed(String reason) {}
        });
        return commands -> userLoop.execute(() -> connection.send(commands.getBytes(UTF_8)));
    }

    long put(String key, String value) {
        return result(client.put(Key.of(key), value.getBytes(StandardCharsets.UTF_8)));
    }

    String get(String key) {
        return new String(result(client.get(Key.of(key))).value(), StandardCharsets.UTF_8);
    }

    /** Makes this many more ranges, and writes each one's first key. */
    List<String> fill(int ranges) {
        List<String> keys =
                IntStream.range(0, ranges).mapToObj("k%03d"::formatted).toList();
        call(new Admin.SplitRanges(keys.stream().map(Key::of).toList()));
        keys.forEach(key -> put(key, key));
        return keys;
    }

    /** Moves the key's range to these nodes, and returns the last, which leads it. */
    TestNode place(Key key, List<Integer> ids) {
        eventually("the range of " + key + " on " + ids, () -> {
            ids.forEach(id -> call(new Admin.MoveLease(key, id)));
            return call(new Admin.ListRanges(key))
                    .ranges()
                    .getFirst()
                    .replicas()
                    .containsAll(ids);
        });
        return withId(ids.getLast());
    }

    void set(String name, String value) {
        call(new Admin.SetSetting(name, value));
    }

    Admin.Status status() {
        return call(new Admin.GetStatus());
    }

    List<Admin.RangeInfo> ranges() {
        return call(new Admin.ListRanges()).ranges();
    }

    /** The clocks of the leaseholders that could stamp a write now. */
    List<ClusterClock> clocksOfWriters() {
        return nodes.stream()
                .filter(TestNode::isUp)
                .flatMap(node -> Stream.ofNullable(node.node.ranges()))
                .filter(ranges -> !ranges.leaseTime().spans().isEmpty())
                .map(ranges -> ranges.timelines().clock())
                .filter(ClusterClock::mayStampWrites)
                .toList();
    }

    /** The timelines that some leaseholder obeys alone. If there are two, nothing orders their writes. */
    List<Long> timelinesOfWriters() {
        return clocksOfWriters().stream()
                .filter(clock -> clock.timeline() != Charter.NONE)
                .map(ClusterClock::timeline)
                .distinct()
                .toList();
    }

    /** Delays the frames between the node and all others, each way. Clients stay near it. */
    void moveAway(TestNode far, Duration delay) {
        for (TestNode other : nodes) {
            if (other != far) {
                simulator.network().setExtraDelay(far.machine, other.machine, delay.toNanos());
                simulator.network().setExtraDelay(other.machine, far.machine, delay.toNanos());
            }
        }
    }

    /** A node that has just become far hands its leases over, but keeps one that is then moved to it. */
    void keepLeaseOnFarNode(Key key, TestNode far) {
        runFor(Duration.ofSeconds(5));
        call(new Admin.MoveLease(key, far.id()));
        runFor(Duration.ofSeconds(1));
    }

    void runFor(Duration duration) {
        simulator.runFor(duration);
    }

    /** A copy may be under way, and a real store cannot close until that has let go of its snapshot. */
    void closeRanges() {
        for (TestNode node : nodes) {
            if (node.isUp() && node.node.ranges() instanceof RangeHost host) {
                host.close();
            }
        }
        runFor(Duration.ofSeconds(1));
    }

    void awaitServing() {
        eventually(
                "every running node serving", () -> nodes.stream().allMatch(node -> !node.isUp() || node.isServing()));
    }

    /** Waits until every range, and the metadata group, is on exactly these nodes. */
    void awaitAllOn(Integer... ids) {
        eventually(
                "all replicas on " + List.of(ids),
                () -> status().metaVoters().equals(List.of(ids))
                        && ranges().stream().allMatch(range -> range.replicas().equals(List.of(ids))));
    }

    void eventually(String what, BooleanSupplier condition) {
        long deadlineNanos = simulator.nowNanos() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulator.nowNanos())
                    .as("time spent waiting for " + what)
                    .isLessThan(deadlineNanos);
            runFor(Duration.ofMillis(500));
        }
    }
}
