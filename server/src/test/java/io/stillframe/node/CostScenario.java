package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Bursts of small requests that cost far more than their size, on nodes with small disks and little room for transactions. */
public final class CostScenario {
    private static final long DISK_BYTES = 48 << 20;
    private static final long BUDGET_BYTES = 1 << 20;
    private static final int KEYS_PER_TRANSACTION_MAX = 1000;
    private static final int LARGE_VALUES = 4;

    /** None of these transactions holds more. */
    private static final long TRY_BYTES_MAX = 1 << 20;

    /** Each of three leaders admits a budget's worth and one try more. A node counts its own twice until they are answered. */
    private static final long HELD_BYTES_MAX = 4 * (BUDGET_BYTES + TRY_BYTES_MAX);

    private final Simulator simulator;
    private final TestCluster cluster;
    private int transactions;

    public CostScenario(Simulator simulator) {
        this.simulator = simulator;
        cluster = new TestCluster(simulator);
    }

    public void run() {
        form();
        watch();
        for (int round = 0; round < 2; round++) {
            if (simulator.chance(0.5)) {
                burst(simulator.pick(List.of(50, 500)), this::rewrite);
            } else {
                burst(simulator.pick(List.of(4, 24)), this::wideTransaction);
            }
            if (simulator.chance(0.5)) {
                cluster.nodes.forEach(TestNode::cutPower);
                cluster.nodes.forEach(CostScenario::start);
                cluster.awaitServing();
                simulator.count("restarts of all nodes");
            }
        }
        cluster.eventually("a rewrite", () -> commits(cluster.client().write(rewrite())));
        cluster.eventually("a transaction", () -> commits(cluster.client().write(wideTransaction())));
    }

    private void form() {
        for (int i = 0; i < 3; i++) {
            TestNode node = cluster.add("");
            node.disk.capacityBytes = DISK_BYTES * simulator.pick(List.of(1, 1, 2));
            start(node);
        }
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.awaitServing();
        cluster.set("history.retention", "10s");
        cluster.call(new Admin.SplitRanges(List.of(largeKey(1), largeKey(2))));
        for (int i = 0; i < LARGE_VALUES; i++) {
            byte[] value = new byte[simulator.pick(List.of(100_000, 200_000))];
            simulator.random().nextBytes(value);
            Key key = largeKey(i);
            cluster.eventually("a large value", () -> commits(cluster.client().put(key, value)));
        }
    }

    private static void start(TestNode node) {
        node.start();
        budgetOf(node).setLimitBytes(BUDGET_BYTES);
    }

    private static MemoryBudget budgetOf(TestNode node) {
        return node.process.memory().budget(NodeMemory.Share.TRANSACTIONS);
    }

    private static Key largeKey(int number) {
        return Key.of("k" + number);
    }

    private void burst(int count, Supplier<Write> writes) {
        Stream.generate(writes)
                .limit(count)
                .map(cluster.client()::write)
                .toList()
                .forEach(this::commits);
    }

    private boolean commits(CompletableFuture<?> write) {
        simulator.await("an answer", Duration.ofMinutes(1), write::isDone);
        if (write.isCompletedExceptionally()) {
            ErrorCode code = Futures.codeOf(write.exceptionNow());
            assertThat(code).isIn(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.UNKNOWN);
            simulator.count("writes that got " + code);
        } else {
            simulator.count("writes that committed");
        }
        return !write.isCompletedExceptionally();
    }

    private Write rewrite() {
        int first = simulator.random().nextInt(LARGE_VALUES);
        List<Step> steps = IntStream.range(first, first + (simulator.chance(0.02) ? 3 : 1))
                .mapToObj(number -> largeKey(number % LARGE_VALUES))
                .map(key -> simulator.<Step>pick(List.of(
                        Step.expire(key, Lifetime.of(Duration.ofDays(1))),
                        Step.expire(key, Lifetime.UNLIMITED),
                        new Step.Append(key, new byte[1]))))
                .toList();
        return new Write(List.of(), steps, false);
    }

    private Write wideTransaction() {
        int number = transactions++;
        Key anchor = Key.of("z%04d".formatted(number) + "x".repeat(simulator.pick(List.of(0, 8000))));
        List<Step> steps = new ArrayList<>(List.of(Step.put(anchor, new byte[1])));
        for (int i = simulator.pick(List.of(10, KEYS_PER_TRANSACTION_MAX)); i > 0; i--) {
            steps.add(Step.put(Key.of("k" + i % 2 + "/" + number + "/" + i), new byte[1]));
        }
        return new Write(List.of(), steps, false).withAnchor(anchor);
    }

    private void watch() {
        for (TestNode node : cluster.nodes) {
            assertThat(node.disk.usedBytes()).as("bytes on a disk").isLessThanOrEqualTo(node.disk.capacityBytes);
            assertThat(budgetOf(node).heldBytes())
                    .as("bytes that transactions hold")
                    .isLessThanOrEqualTo(HELD_BYTES_MAX);
            if (node.disk.store() != null) {
                try (Store.Snapshot snapshot = node.disk.store().snapshot()) {
                    snapshot.forEachSystem(
                            Span.ofPrefix(Key.of("range/")),
                            (_, row) -> assertThat((long) row.length)
                                    .as("bytes of a saved range")
                                    .isLessThanOrEqualTo(HELD_BYTES_MAX));
                }
            }
        }
        simulator.after(Duration.ofMillis(10).toNanos(), this::watch);
    }
}
