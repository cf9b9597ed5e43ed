package io.stillframe.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Many callers each send one transaction at a time on the same few keys, beside some who have keys of their own. Every
 * write appends its number to its keys, so their values show which writes took effect, and in what order.
 */
public final class ContentionScenario {
    private static final int SECONDS = 5;
    private static final int QUIET_RANGES = 2;
    private static final Duration BYSTANDERS_WAIT_MAX = Duration.ofSeconds(1);

    private final Simulator simulator;
    private final TestCluster cluster;
    private final Map<Key, Map<Long, String>> appendedByTimestamp = new TreeMap<>();
    private final List<String> errors = new ArrayList<>();
    private int writes;
    private int callers;
    private long bystandersWaitNanos;
    private boolean stopping;

    public ContentionScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
    }

    public void run() {
        form();
        boolean wide = simulator.chance(0.25);
        boolean calm = simulator.chance(0.4);
        List<Key> keys = cluster.fill(QUIET_RANGES + (wide ? 30 : 6)).stream()
                .map(start -> Key.of(start + "/"))
                .toList();
        List<Key> hot = keys.subList(QUIET_RANGES, keys.size());
        List<AsyncClient> gateways = cluster.nodes.subList(0, 2).stream()
                .map(ContentionScenario::gateway)
                .toList();
        double ownClients = simulator.pick(List.of(0.0, 0.2, 1.0));
        for (int caller = wide ? 6 : simulator.pick(List.of(10, 60, 200)); caller > 0; caller--) {
            AsyncClient client = simulator.chance(ownClients)
                    ? cluster.newClient(cluster.nodes.getFirst())
                    : simulator.pick(gateways);
            call(client, () -> someOf(hot, simulator.pick(List.of(2, 2, wide ? hot.size() - 2 : 3))), false);
        }
        for (AsyncClient gateway : gateways) {
            List<Key> own = keys.subList(0, QUIET_RANGES).stream()
                    .map(key -> Key.of(key + "own" + callers))
                    .toList();
            call(gateway, () -> someOf(own, simulator.pick(List.of(1, 2))), true);
        }

        for (int second = 0; second < SECONDS; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            if (!calm) {
                disturb(simulator.pick(hot));
            }
        }
        stopping = true;
        simulator.await("every answer", Duration.ofMinutes(1), () -> callers == 0);

        check();
        if (calm) {
            assertThat(Duration.ofNanos(bystandersWaitNanos))
                    .as("the longest write of other keys")
                    .isLessThan(BYSTANDERS_WAIT_MAX);
        }
    }

    private void form() {
        for (int node = simulator.pick(List.of(3, 3, 5)); node > 0; node--) {
            cluster.add("").start();
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        Duration delay = Duration.ofMillis(simulator.pick(List.of(1, 3)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, delay));
    }

    static AsyncClient gateway(TestNode node) {
        return new AsyncClient(node.process, node.process.newLoop("redis"), ClientOptions.of(node.address), node.node);
    }

    private List<Key> someOf(List<Key> keys, int count) {
        List<Key> shuffled = new ArrayList<>(keys);
        Collections.shuffle(shuffled, simulator.random());
        return shuffled.subList(0, count);
    }

    private void call(AsyncClient client, Supplier<List<Key>> choice, boolean isBystander) {
        List<Key> keys = choice.get();
        String mark = ++writes + ",";
        List<Step> steps = keys.stream()
                .<Step>map(key -> new Step.Append(key, mark.getBytes(US_ASCII)))
                .toList();
        long startNanos = simulator.nowNanos();
        callers++;
        client.write(new Write(List.of(), steps, false)).whenComplete((written, failure) -> {
            callers--;
            if (failure != null) {
                errors.add(Futures.codeOf(failure) + " " + Futures.messageOf(failure));
                return;
            }
            simulator.count("writes that committed");
            keys.forEach(key -> appendedByTimestamp
                    .computeIfAbsent(key, _ -> new TreeMap<>())
                    .put(written.timestamp(), mark));
            if (isBystander) {
                bystandersWaitNanos = Math.max(bystandersWaitNanos, simulator.nowNanos() - startNanos);
            }
            if (!stopping) {
                call(client, choice, isBystander);
            }
        });
    }

    /** Only the last node fails, so the gateways and a majority stay. */
    private void disturb(Key key) {
        TestNode first = cluster.nodes.getFirst();
        TestNode last = cluster.nodes.getLast();
        if (!last.isUp()) {
            last.start();
            return;
        }
        switch (simulator.random().nextInt(5)) {
            case 0 -> cluster.send(first, new Admin.MergeRanges(key));
            case 1 -> cluster.send(first, new Admin.SplitRanges(List.of(key)));
            case 2 ->
                cluster.send(
                        first, new Admin.MoveLease(key, 1 + simulator.random().nextInt(3)));
            case 3 -> last.freeze(Duration.ofMillis(simulator.pick(List.of(300, 2000))));
            default -> last.kill();
        }
        simulator.count("faults and changes of ranges");
    }

    private void check() {
        assertThat(errors.stream().distinct()).as("errors").isEmpty();
        appendedByTimestamp.forEach((key, marks) -> assertThat(cluster.get(key.toString()))
                .as("the value of %s", key)
                .isEqualTo(String.join("", marks.values())));
        cluster.eventually(
                "the end of every hold and decision",
                () -> cluster.nodes.stream()
                        .filter(TestNode::isUp)
                        .allMatch(node -> node.process
                                        .memory()
                                        .budget(NodeMemory.Share.TRANSACTIONS)
                                        .heldBytes()
                                == 0));
    }
}
