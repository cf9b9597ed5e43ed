package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Machines are paused, and their steady clocks do not count it, while transactions raise the same count in several ranges.
 * No node may show less than was acknowledged, or fewer users than were listed, or call a range quiet that was written. No
 * transaction may be cut, and all timestamps keep their {@link StampOrder}. In some seeds one node holds an upgrade back.
 */
public final class PauseScenario {

    private static final int PAUSES = 5;
    private static final List<Key> KEYS =
            Stream.of("a", "h", "p", "x").map(Key::of).toList();

    private final Simulator simulator;
    private final TestCluster cluster;
    private final Set<String> users = new TreeSet<>();
    private final StampOrder order;
    private final List<TestNode> paused = new ArrayList<>();
    private int minority = 1;
    private long acknowledged;
    private long lastStamp;

    public PauseScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
        order = new StampOrder(
                simulator, Stream.of("b", "i", "q", "y").map(Key::of).toList());
    }

    public void run() {
        form();
        count();
        probe();
        for (int i = 0; i < PAUSES; i++) {
            pause(simulator.between(Duration.ofMillis(500), Duration.ofSeconds(4)));
            pause(simulator.between(Duration.ofMillis(1), Duration.ofMillis(simulator.pick(List.of(30, 500)))));
        }
        order.checkGets();
        long before = acknowledged;
        cluster.eventually("writes to go on", () -> acknowledged > before);
        List<Version> counts = cluster.result(cluster.client().multiGet(KEYS, Request.LATEST));
        assertThat(counts.stream().map(PauseScenario::countIn).distinct())
                .singleElement()
                .matches(count -> count > before);
    }

    private void form() {
        for (int left = simulator.pick(List.of(3, 3, 5)); left > 0; left--) {
            cluster.add("");
        }
        if (simulator.chance(0.3)) {
            simulator.count("unfinished upgrades");
            // Only a founder can be older than the others.
            simulator.pick(cluster.nodes.subList(0, 3)).release = Release.V0_7_1;
        }
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        if (cluster.nodes.size() == 5 && simulator.chance(0.5)) {
            simulator.count("ranges of five");
            cluster.set("replication.factor", "5");
            cluster.eventually(
                    "five replicas",
                    () -> cluster.status().metaVoters().size() == 5
                            && cluster.ranges().stream()
                                    .allMatch(range -> range.replicas().size() == 5));
            minority = 2;
        }
        cluster.call(new Admin.SpreadRanges(KEYS.subList(1, KEYS.size())));
        cluster.runFor(Duration.ofSeconds(3));
    }

    /** A node that hears only some of its peers learns the time, but perhaps not of its successor. */
    private void pause(long nanos) {
        List<TestNode> victims = Stream.generate(() -> simulator.pick(cluster.nodes))
                .limit(minority)
                .distinct()
                .toList();
        // The pause meets these requests at any of their steps.
        victims.forEach(order::probe);
        cluster.runFor(Duration.ofNanos(simulator.between(Duration.ZERO, Duration.ofMillis(2))));
        double cutChance = simulator.pick(List.of(0.0, 0.5, 1.0));
        for (TestNode node : victims) {
            cluster.nodes.stream()
                    .filter(peer -> peer != node && simulator.chance(cutChance))
                    .forEach(peer -> simulator.network().block(peer.machine, node.machine));
            node.freezeUnseen(Duration.ofNanos(nanos));
        }
        paused.addAll(victims);
        simulator.after(nanos / 4, () -> awake().forEach(order::probe));
        simulator.after(nanos * 2 / 3, this::addUser);
        cluster.runFor(Duration.ofNanos(nanos));
        paused.clear();
        for (TestNode node : victims) {
            probe(node);
            probeUsers(node);
        }
        cluster.runFor(Duration.ofMillis(1200));
        simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(simulator.pick(List.of(1, 6))));
    }

    private void count() {
        Write write = new Write(
                List.of(),
                KEYS.stream().<Step>map(key -> new Step.Increment(key, 1)).toList(),
                false);
        cluster.client().write(write.withAnchor(simulator.pick(KEYS))).whenComplete((written, failure) -> {
            if (failure == null) {
                acknowledged++;
                lastStamp = written.timestamp();
            }
            simulator.after(simulator.between(Duration.ofMillis(1), Duration.ofMillis(200)), this::count);
        });
    }

    private void addUser() {
        String name = "user" + simulator.nowNanos();
        TestNode awake = simulator.pick(awake());
        cluster.send(awake, new UserCalls.SetUser(name, List.of(), List.of(), true));
        simulator.after(Duration.ofMillis(200).toNanos(), () -> probeUsers(awake));
    }

    private void probeUsers(TestNode node) {
        List<String> least = List.copyOf(users);
        cluster.send(node, new UserCalls.ListUsers()).thenAccept(list -> {
            simulator.count("lists answered");
            require(list.users().keySet().containsAll(least), "A list of users was stale");
            users.addAll(list.users().keySet());
        });
    }

    private List<TestNode> awake() {
        return cluster.nodes.stream().filter(node -> !paused.contains(node)).toList();
    }

    private void probe() {
        awake().forEach(this::probe);
        simulator.after(Duration.ofMillis(100).toNanos(), this::probe);
    }

    private void probe(TestNode node) {
        order.probe(node);
        Ranges ranges = node.node.ranges();
        long least = acknowledged;
        for (int i = 0; i < KEYS.size(); i++) {
            List<Key> keys = KEYS.subList(i, simulator.chance(0.7) ? i + 1 : KEYS.size());
            ranges.serve(new Request.Get(keys, Request.LATEST), response -> {
                if (response instanceof Response.Values values) {
                    simulator.count("reads answered");
                    require(
                            values.versions().stream().allMatch(version -> countIn(version) >= least),
                            "A read was stale");
                }
            });
        }
        if (least > 0) {
            ranges.activity(lastStamp - 1, lastStamp)
                    .thenAccept(
                            activity -> require(activity.quiet().isEmpty(), "A range was written, and called quiet"));
        }
    }

    private static long countIn(Version version) {
        return version.isLive() ? Long.parseLong(new String(version.value(), UTF_8)) : 0;
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            simulator.fail(otherwise, new IllegalStateException());
        }
    }
}
