package io.stillframe.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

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

        runAndCheck(calm, hot, () -> {});
        if (calm) {
            assertThat(Duration.ofNanos(bystandersWaitNanos))
                    .as("the longest write of other keys")
                    .isLessThan(BYSTANDERS_WAIT_MAX);
        }
    }

    /** A few Java clients keep many writes of the same keys in flight, beside some callers that send one at a time. */
    public void runPipelines() {
        form();
        List<Key> hot = cluster.fill(simulator.pick(List.of(3, 6))).stream()
                .map(start -> Key.of(start + "/"))
                .toList();
        AsyncClient gateway = gateway(cluster.nodes.getFirst());
        for (int caller = simulator.pick(List.of(0, 1, 4)); caller > 0; caller--) {
            call(gateway, () -> someOf(hot, 2), false);
        }
        List<Pipeline> pipelines = new ArrayList<>();
        for (int client = simulator.pick(List.of(1, 3)); client > 0; client--) {
            Pipeline pipeline = new Pipeline(hot, Key.of(simulator.pick(hot) + "account" + client));
            pipelines.add(pipeline);
            for (int depth = simulator.pick(List.of(3, 12)); depth > 0; depth--) {
                pipeline.sendNext();
            }
        }

        runAndCheck(simulator.chance(0.2), hot, () -> pipelines.forEach(Pipeline::checkOrder));
    }

    /** Java clients make guarded transfers between a few accounts, which are often nearly empty. */
    public void runAccounts() {
        form();
        Accounts accounts = new Accounts(
                cluster,
                simulator.pick(List.of(3, 6)),
                simulator.pick(List.of(3, 10, 1000)),
                simulator.pick(List.of(0.9, 1.5)),
                simulator.pick(List.of(0, 100, 300, 5000)));
        double withFee = simulator.pick(List.of(0.0, 0.5));
        double ownAnchor = simulator.pick(List.of(0.0, 0.0, 0.3));
        Supplier<Write> next = () -> {
            if (simulator.chance(0.05)) {
                return new Write(List.of(), List.of(new Step.Increment(accounts.any(), 10)), false);
            }
            Write write = accounts.anyTransfer(simulator.chance(withFee));
            return simulator.chance(ownAnchor)
                    ? write.withAnchor(simulator.pick(write.steps()).key())
                    : write;
        };
        int clients = simulator.pick(List.of(1, 3, 24));
        for (int i = 0; i < clients; i++) {
            AsyncClient client = cluster.newClient(cluster.nodes.getFirst());
            for (int depth = simulator.pick(List.of(24, 48)) / clients; depth > 0; depth--) {
                accounts.keepSending(client, next, () -> !stopping);
            }
        }

        runAndCheck(
                simulator.chance(0.2),
                IntStream.range(0, 3).mapToObj(accounts::ofRank).toList(),
                accounts::check);
        simulator.count(accounts.declined() > 0 ? "seeds with declined transfers" : "seeds with ample balances");
    }

    /** Nobody else writes its account, so the order of its writes says which of its guarded debits go through. */
    private final class Pipeline {
        private record Sent(Write write, boolean due, CompletableFuture<Response.Written> answer) {}

        private final AsyncClient client = cluster.newClient(cluster.nodes.getFirst());
        private final List<Sent> sent = new ArrayList<>();
        private final List<Key> hot;
        private final Key account;
        private long balance;

        Pipeline(List<Key> hot, Key account) {
            this.hot = hot;
            this.account = account;
        }

        void sendNext() {
            List<Key> keys = new ArrayList<>(someOf(hot, simulator.pick(List.of(0, 1, 1, 1, 2))));
            if (simulator.chance(0.5)) {
                keys.add(Key.of(simulator.pick(hot) + "once" + writes));
            }
            String mark = ++writes + ",";
            List<Step> steps = new ArrayList<>(appending(keys, mark));
            List<Condition> guards = List.of();
            boolean due = true;
            if (keys.isEmpty() || simulator.chance(0.4)) {
                long amount = simulator.pick(List.of(-3L, -2L, -1L, 1L, 2L));
                steps.addFirst(new Step.Increment(account, amount));
                if (amount < 0 || simulator.chance(0.7)) {
                    guards = List.of(new Condition.AtLeast(account, -amount));
                }
                due = balance + amount >= 0;
                balance += due ? amount : 0;
            }
            Write write = new Write(guards, steps, false);
            Write anchored =
                    simulator.chance(0.8) ? write.withAnchor(steps.getFirst().key()) : write;
            sent.add(new Sent(write, due, send(client, anchored, keys, mark, this::sendNext)));
        }

        void checkOrder() {
            Map<Key, Long> lastApplied = new TreeMap<>();
            for (Sent each : sent) {
                Response.Written written = each.answer().resultNow();
                assertThat(written.applied())
                        .as("whether %s was applied", each.write())
                        .isEqualTo(each.due());
                for (Step step : each.write().steps()) {
                    if (step instanceof Step.Append
                            || !each.write().conditions().isEmpty()) {
                        assertThat(written.timestamp())
                                .as("the timestamp of %s", each.write())
                                .isGreaterThanOrEqualTo(lastApplied.getOrDefault(step.key(), 0L));
                    }
                    if (written.applied()) {
                        lastApplied.merge(step.key(), written.timestamp(), Math::max);
                    }
                }
            }
        }
    }

    private void runAndCheck(boolean calm, List<Key> hot, Runnable checkOrder) {
        for (int second = 0; second < SECONDS; second++) {
            cluster.runFor(Duration.ofSeconds(1));
            if (!calm) {
                disturb(simulator.pick(hot));
            }
        }
        stopping = true;
        simulator.await("every answer", Duration.ofMinutes(1), () -> callers == 0);

        assertThat(errors.stream().distinct()).as("errors").isEmpty();
        checkOrder.run();
        checkWhatIsLeft();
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
        long startNanos = simulator.nowNanos();
        Write write = new Write(List.of(), appending(keys, mark), false);
        send(client, write, keys, mark, () -> call(client, choice, isBystander)).thenRun(() -> {
            if (isBystander) {
                bystandersWaitNanos = Math.max(bystandersWaitNanos, simulator.nowNanos() - startNanos);
            }
        });
    }

    private static List<Step> appending(List<Key> keys, String mark) {
        return keys.stream()
                .<Step>map(key -> new Step.Append(key, mark.getBytes(US_ASCII)))
                .toList();
    }

    /** The write appends the mark to those keys, if it is applied. */
    private CompletableFuture<Response.Written> send(
            AsyncClient client, Write write, List<Key> keys, String mark, Runnable sendNext) {
        callers++;
        return client.write(write).whenComplete((written, failure) -> {
            callers--;
            if (failure != null) {
                errors.add(Futures.codeOf(failure) + " " + Futures.messageOf(failure));
                return;
            }
            if (written.applied()) {
                simulator.count("writes that committed");
                keys.forEach(key -> appendedByTimestamp
                        .computeIfAbsent(key, _ -> new TreeMap<>())
                        .put(written.timestamp(), mark));
            }
            if (!stopping) {
                sendNext.run();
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

    private void checkWhatIsLeft() {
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
