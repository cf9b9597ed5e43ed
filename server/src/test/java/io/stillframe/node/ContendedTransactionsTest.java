package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.KnownIssue;
import io.stillframe.client.AsyncClient;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions across ranges wait for held keys, and then commit. */
class ContendedTransactionsTest {
    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void aTransactionMayWriteTheFirstKeyOfItsOwnScan() {
        List<Key> starts = cluster.fill(2).stream().map(Key::of).toList();
        Span scanned = Span.ofPrefix(starts.getFirst());
        assertThat(scanAndWrite(scanned, scanned.start().next(), starts.getLast()))
                .isNull();

        Throwable failure = scanAndWrite(scanned, scanned.start(), starts.getLast());

        assertThat(failure).isNull();
    }

    /** Slow links stand in for thousands of ranges. */
    @Test
    void wideTransactionsOnTheSameKeysAllCommit() {
        Write write = putting(cluster.fill(300).stream().map(Key::of).toList());
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(20)));
        long startNanos = cluster.simulator.nowNanos();
        cluster.result(cluster.client().write(write));
        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(2));

        List<CompletableFuture<Response.Written>> writes = IntStream.range(0, 4)
                .mapToObj(_ -> cluster.newClient(cluster.nodes.getFirst()).write(write))
                .toList();
        Throwable failure = catchThrowable(() -> writes.forEach(cluster::result));

        assertThat(failure).isNull();
    }

    /** With one client they are a gateway's connections. Otherwise only their coordinators can have them take turns. */
    @ParameterizedTest
    @ValueSource(ints = {1, 450})
    void manyCallersThatEachSendOneTransactionAtATimeGetNoErrorAndDelayNoOtherKey(int clientCount) {
        List<Key> keys = cluster.fill(6).stream().map(Key::of).toList();
        cluster.set("placement.balance", "off");
        keys.forEach(key -> cluster.call(new Admin.MoveLease(key, key.equals(keys.getLast()) ? 3 : 2)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(clientCount == 1 ? 5 : 2)));
        TestNode node = cluster.nodes.getFirst();
        List<AsyncClient> clients = IntStream.range(0, clientCount)
                .mapToObj(_ -> ContentionScenario.gateway(node))
                .toList();
        List<CompletableFuture<Response.Written>> writes = new ArrayList<>();
        List<CompletableFuture<Response.Written>> others = new ArrayList<>();

        for (int round = 0; round < 100; round++) {
            for (long busy = writes.stream().filter(write -> !write.isDone()).count(); busy < 900; busy++) {
                int first = writes.size() % 5;
                Key second = clientCount == 1 ? keys.get(first + 1) : keys.getLast();
                writes.add(clients.get(writes.size() % clientCount).write(putting(List.of(keys.get(first), second))));
            }
            List<Key> own = List.of(Key.of(keys.getFirst() + "/" + round), Key.of(keys.getLast() + "/" + round));
            others.add(clients.getFirst().write(putting(own)));
            cluster.runFor(Duration.ofMillis(100));
            assertThat(others.subList(0, Math.max(0, round - 10)))
                    .as("writes of other keys, a second later")
                    .allMatch(other -> other.state() == Future.State.SUCCESS);
        }

        assertThat(errorsOf(writes)).isEmpty();
    }

    @Test
    void aTransactionWhoseAnchorIsDownStopsOnlyTheFeedsOfItsOwnKeys() {
        TestCluster five = TestCluster.of(5);
        five.set("placement.balance", "off");
        List<Key> keys = five.fill(2).stream().map(Key::of).toList();
        TestNode holder = five.place(keys.getFirst(), List.of(1, 2, 3));
        five.place(keys.getLast(), List.of(3, 4, 5));
        five.runFor(Duration.ofSeconds(2));
        long from = five.result(five.client().now());
        loseAnchorInMidTransaction(five, holder, keys.getFirst(), keys.getLast());
        AsyncClient client = five.newClient(holder);
        Key other = Key.of(keys.getFirst() + "/other");
        five.result(client.put(other, new byte[1]));

        var ofOther = client.changes(Span.ofPrefix(other), from, 10, Duration.ofSeconds(5));
        var ofHeld = client.changes(new Span(keys.getFirst(), other), from, 10, Duration.ofSeconds(1));

        five.runFor(Duration.ofSeconds(30));
        assertThat(ofHeld.state() == Future.State.SUCCESS ? ofHeld.resultNow().resolved() : from)
                .as("the resolved time of the held key")
                .isLessThan(from + Duration.ofSeconds(1).toNanos());
        List<Version> given =
                ofOther.state() == Future.State.SUCCESS ? ofOther.resultNow().versions() : List.of();
        assertThat(given).as("the other key's feed").map(Version::key).containsExactly(other);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 41", "false, 1", "false, 41"})
    void transactionsThatCannotEndDoNotShutTheLinesOfTheirOtherKeys(boolean keyIsClosed, int clientCount) {
        TestCluster five = TestCluster.of(5);
        five.set("placement.balance", "off");
        List<Key> keys = five.fill(4).stream().map(Key::of).toList();
        Key closed = keys.get(0);
        Key dead = keys.get(1);
        List<Key> healthy = keys.subList(2, 4);
        TestNode holder = five.place(closed, List.of(1, 2, 3));
        five.place(dead, List.of(3, 4, 5));
        healthy.forEach(key -> five.place(key, List.of(1, 2, 3)));
        five.runFor(Duration.ofSeconds(2));
        loseAnchorInMidTransaction(five, holder, closed, dead);
        List<AsyncClient> clients = IntStream.range(0, clientCount)
                .mapToObj(_ -> ContentionScenario.gateway(holder))
                .toList();
        Write doomed = putting(List.of(keyIsClosed ? closed : dead, healthy.getFirst(), healthy.getLast()));
        for (int caller = 0; caller < 40; caller++) {
            clients.get(caller % clientCount).write(doomed);
        }
        five.runFor(Duration.ofSeconds(1));

        var behindThem = clients.getLast().write(putting(healthy));
        five.runFor(Duration.ofSeconds(10));
        var later = clients.getLast().write(putting(healthy));
        five.runFor(Duration.ofMillis(500));

        assertThat(behindThem).isCompleted();
        assertThat(later).isCompleted();
    }

    /** Increments wait if a balance is low, or if some callers set it. Leases lie apart if there are many gateways. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 30", "450, 0"})
    void manyTransfersThatCannotShareTheirKeysGetNoError(int gatewayCount, int setters) {
        List<Key> accounts = cluster.fill(6).stream()
                .map(start -> Key.of(start + "/balance"))
                .toList();
        accounts.forEach(account -> cluster.result(cluster.client().increment(account, 100)));
        cluster.set("placement.balance", "off");
        accounts.forEach(account ->
                cluster.call(new Admin.MoveLease(account, gatewayCount == 1 ? 2 : 1 + accounts.indexOf(account) % 3)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(15)));
        List<AsyncClient> gateways = IntStream.range(0, gatewayCount)
                .mapToObj(_ -> ContentionScenario.gateway(cluster.nodes.getFirst()))
                .toList();
        Random random = new Random(1);
        List<CompletableFuture<Response.Written>> writes = new ArrayList<>();
        CompletableFuture<?>[] lastOfCaller = new CompletableFuture<?>[900];

        for (int round = 0; round < 100; round++) {
            for (int caller = 0; caller < lastOfCaller.length; caller++) {
                if (lastOfCaller[caller] != null && !lastOfCaller[caller].isDone()) {
                    continue;
                }
                int from = random.nextInt(6);
                Key payer = accounts.get(from);
                Key payee = accounts.get((from + random.nextInt(1, 6)) % 6);
                int amount = random.nextInt(1, 60);
                Write write = new Write(
                        setters == 0 ? List.of(new Condition.AtLeast(payer, amount)) : List.of(),
                        caller < setters
                                ? List.of(Step.delete(payer), Step.delete(payee))
                                : List.of(new Step.Increment(payer, -amount), new Step.Increment(payee, amount)),
                        false);
                writes.add(gateways.get(caller % gatewayCount).write(write));
                lastOfCaller[caller] = writes.getLast();
            }
            writes.add(gateways.getFirst()
                    .write(putting(
                            List.of(Key.of(accounts.get(0) + "/" + round), Key.of(accounts.get(1) + "/" + round)))));
            cluster.runFor(Duration.ofMillis(100));
        }
        cluster.eventually("every answer", () -> writes.stream().allMatch(Future::isDone));

        assertThat(errorsOf(writes)).isEmpty();
    }

    /** Slow links stand in for nodes that are short of CPU. */
    @Test
    void aLineThatOutlastsTheTimeoutGivesNoError() {
        List<Key> keys = cluster.fill(2).stream().map(Key::of).toList();
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(15)));
        AsyncClient gateway = ContentionScenario.gateway(cluster.nodes.getFirst());

        List<CompletableFuture<Response.Written>> writes = IntStream.range(0, 900)
                .mapToObj(_ -> gateway.write(putting(keys)))
                .toList();
        cluster.runFor(Duration.ofSeconds(25));

        KnownIssue.expectedToFail(
                "UNAVAILABLE", () -> assertThat(errorsOf(writes)).isEmpty());
    }

    private static List<ErrorCode> errorsOf(List<CompletableFuture<Response.Written>> writes) {
        return writes.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(write -> Futures.codeOf(write.exceptionNow()))
                .distinct()
                .toList();
    }

    /** Nodes 4 and 5 must be a majority of the anchor's range. */
    private static void loseAnchorInMidTransaction(TestCluster five, TestNode holder, Key prepared, Key anchor) {
        MemoryBudget held = holder.process.memory().budget(NodeMemory.Share.TRANSACTIONS);
        five.newClient(holder).write(putting(List.of(prepared, anchor)).withAnchor(anchor));
        five.simulator.await("a prepare", Duration.ofSeconds(5), () -> held.heldBytes() > 0);
        five.withId(4).kill();
        five.withId(5).kill();
        five.runFor(Duration.ofSeconds(5));
    }

    /** Sends what the client's {@code run} would, and returns its failure. */
    private @Nullable Throwable scanAndWrite(Span span, Key key, Key anchor) {
        Scanned scanned = new Scanned(span, cluster.result(cluster.client().now()));
        Write write = putting(List.of(key, anchor)).withAnchor(anchor).withScans(List.of(scanned));
        return catchThrowable(() -> cluster.result(cluster.client().write(write)));
    }

    private static Write putting(List<Key> keys) {
        return new Write(
                List.of(),
                keys.stream().<Step>map(key -> Step.put(key, new byte[1])).toList(),
                false);
    }
}
