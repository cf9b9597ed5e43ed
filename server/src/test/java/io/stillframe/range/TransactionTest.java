package io.stillframe.range;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Scanned;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.state.Fences;
import io.stillframe.range.state.RangeStore;
import io.stillframe.storage.Store;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stories of transactions over three ranges, with keys "a", "m" and "x", that nodes 1, 2 and 3 lead. */
class TransactionTest {
    private static final Key A = Key.of("a");
    private static final Key M = Key.of("m");
    private static final Key X = Key.of("x");

    private final TestCluster cluster = new TestCluster();
    private long sequence;

    @BeforeEach
    void makeRanges() {
        cluster.change("m", cluster.splitAt("m"));
        cluster.change("x", cluster.splitAt("x"));
        cluster.moveLease("m", 2);
        cluster.moveLease("x", 3);
        cluster.put("a", "100");
    }

    @Test
    void aTransferGivesItsKeysOneTimestampAndReturnsTheirSums() {
        Response.Written written = (Response.Written) cluster.ask(transfer(30, M));

        assertThat(sums(written)).containsExactly("70", "30");
        assertThat(List.of(newest("a"), newest("m")))
                .extracting(Version::timestamp)
                .containsOnly(written.timestamp());
        awaitNothingUnfinished();
    }

    @Test
    void aFalseConditionOrAFailedStepInAnyRangeWritesNothing() {
        assertThat(((Response.Written) cluster.ask(transfer(101, M))).applied()).isFalse();
        cluster.put("x", "text");
        assertThat(((Response.Failure) cluster.ask(transfer(1, M, X))).code()).isEqualTo(ErrorCode.ERR);
        assertThat(((Response.Written) cluster.ask(transfer(101, M, X))).applied())
                .isFalse();

        assertThat(cluster.get("a")).isEqualTo("100");
        assertThat(cluster.get("m")).isNull();
        awaitNothingUnfinished();
    }

    @Test
    void ofSeveralFailedStepsTheFirstIsReported() {
        cluster.put("m", "text");
        cluster.put("x", "text");
        Step overflow = new Step.Increment(A, Long.MAX_VALUE);
        for (Key text : List.of(M, X)) {
            for (Key anchor : List.of(A, text)) {
                List<Step> steps = List.of(overflow, new Step.Increment(text, 1));
                assertThat(((Response.Failure)
                                        cluster.ask(attempt(new Write(List.of(), steps, false).withAnchor(anchor))))
                                .message())
                        .contains("overflow");
                assertThat(((Response.Failure) cluster.ask(
                                        attempt(new Write(List.of(), steps.reversed(), false).withAnchor(anchor))))
                                .message())
                        .contains("not an integer");
            }
        }
    }

    @Test
    void aRetryGetsTheSameSumsAfterOtherWritesAMergeAndRestarts() {
        Request.Attempt attempt = transfer(30, M, X);
        Response.Written first = (Response.Written) cluster.ask(attempt);
        cluster.ask(transfer(5, M));
        cluster.change("a", new RangeChange.Merge(M));
        restartAll();

        Response.Written again = (Response.Written) cluster.ask(attempt);

        assertThat(again.timestamp()).isEqualTo(first.timestamp());
        assertThat(sums(again)).isEqualTo(sums(first));
        assertThat(cluster.get("a")).isEqualTo("65");
    }

    @Test
    void aRetryAfterAMergeGetsItsResultsThoughOneRangeCouldNotHaveRewrittenSoMuch() {
        List<Step> steps = new ArrayList<>();
        for (String key : List.of("b", "c", "d", "m", "n")) {
            cluster.put(key, "v".repeat(3_500_000));
            steps.add(Step.expire(Key.of(key), Lifetime.of(Duration.ofHours(1))));
        }
        steps.add(new Step.Increment(A, 1));
        Request.Attempt attempt = attempt(new Write(List.of(), steps, false).withAnchor(A));
        Response.Written first = (Response.Written) cluster.ask(attempt);
        cluster.change("a", new RangeChange.Merge(M));

        assertThat(cluster.ask(attempt)).isInstanceOfSatisfying(Response.Written.class, again -> {
            assertThat(again.timestamp()).isEqualTo(first.timestamp());
            assertThat(again.results()).hasSize(6);
            assertThat(again.results().getLast().value()).asString(UTF_8).isEqualTo("101");
        });
        assertThat(cluster.get("a")).isEqualTo("101");
    }

    @Test
    void incrementsReadsExportsAndSplitsPassATransactionThatWaitsForAnotherRange() {
        CompletableFuture<Response> stuck = stuckTransfer(30);

        assertThat(sums(cluster.ask(transfer(10, M)))).containsExactly("90", "10");
        assertThat(sums(cluster.ask(cluster.attempt(new Step.Increment(A, 1))))).containsExactly("91");
        assertThat(cluster.get("a")).isEqualTo("91");
        assertThat(cluster.export(cluster.node(3), "", cluster.node(1).ranges.now()))
                .extracting(version -> new String(version.value(), UTF_8))
                .containsExactly("91", "10");
        cluster.change("a", cluster.splitAt("a"));
        assertThat(stuck).isNotDone();

        cluster.delayRequests(_ -> false);
        assertThat(sums(cluster.await(stuck))).containsExactly("61", "40", "30");
    }

    @Test
    void aDebitThatFitsOnlyIfAnotherFailsWaitsForIt() {
        CompletableFuture<Response> stuck = stuckTransfer(60);
        CompletableFuture<Response> second = cluster.send(cluster.node(2), transfer(60, M));
        cluster.run(200);
        assertThat(second).isNotDone();

        cluster.delayRequests(_ -> false);

        assertThat(((Response.Written) cluster.await(stuck)).applied()).isTrue();
        assertThat(((Response.Written) cluster.await(second)).applied()).isFalse();
    }

    @Test
    void aPlainDecrementCannotSpoilAPreparedCondition() {
        CompletableFuture<Response> stuck = stuckTransfer(60);
        CompletableFuture<Response> plain = cluster.send(cluster.node(1), cluster.attempt(new Step.Increment(A, -50)));
        cluster.run(200);
        cluster.delayRequests(_ -> false);

        assertThat(sums(cluster.await(stuck))).startsWith("40");
        assertThat(sums(cluster.await(plain))).containsExactly("-10");
    }

    @Test
    void aDeadCoordinatorsKeysAreFreeWithinThreeSeconds() {
        stuckTransfer(30);
        long diedNanos = cluster.simulator.nowNanos();
        cluster.cutOff(2);
        cluster.node(2).losePower();

        Request.Attempt swap = cluster.attempt(new Step.Set(A, new byte[1], Step.When.ALWAYS, null, true));
        Response answer = cluster.ask(swap);
        answer = answer instanceof Response.Redirect ? cluster.ask(swap) : answer;

        assertThat(sums(answer)).containsExactly("100");
        assertThat(Duration.ofNanos(cluster.simulator.nowNanos() - diedNanos)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void aTryCannotCommitOnceAnotherLeaderHasCalledItAborted() {
        CompletableFuture<Response> stuck = stuckTransfer(30);
        cluster.moveLease("m", 3);
        cluster.put("a", "7");
        cluster.moveLease("m", 2);
        cluster.delayRequests(_ -> false);

        assertThat(cluster.await(stuck)).isInstanceOf(Response.Redirect.class);
        assertThat(cluster.get("m")).isNull();
    }

    @Test
    void readsAndExportsShowACommitOfWhichTheirRangeHasNotHeard() {
        long commit = untoldTransfer(30);
        TestNode node = cluster.node(1);

        assertThat(((Response.Done) cluster.ask(new Request.Time(A))).timestamp())
                .isGreaterThanOrEqualTo(commit);
        CompletableFuture<Response> get = cluster.send(node, TestCluster.latest("a"));
        assertThat(cluster.export(cluster.node(3), "", commit))
                .extracting(Version::timestamp)
                .containsExactly(commit, commit);
        assertThat(((Response.Values) cluster.await(get)).versions())
                .extracting(Version::timestamp)
                .containsExactly(commit);
    }

    @Test
    void aCommitSurvivesACopyAndTheRestartOfEveryNode() {
        untoldTransfer(30);
        cluster.delayRequests(_ -> true);
        cluster.addVoter("a", 4);
        cluster.addVoter("m", 5);
        restartAll();
        cluster.moveLease("a", 4);
        cluster.moveLease("m", 5);
        cluster.delayRequests(request -> request instanceof Request.Resolve);

        assertThat(cluster.get("a")).isEqualTo("70");
        cluster.delayRequests(_ -> false);
        awaitNothingUnfinished();
    }

    @Test
    void aDecisionIsForgottenThoughAMergeHasLeftItNoParts() {
        cluster.delayRequests(request -> request instanceof Request.Prepare);
        Write write = new Write(List.of(), List.of(Step.delete(A), Step.delete(M)), false).withAnchor(A);
        List<CompletableFuture<Response>> inLine = Stream.generate(() -> cluster.send(cluster.node(1), attempt(write)))
                .limit(3)
                .toList();
        cluster.run(100);

        cluster.change("a", new RangeChange.Merge(M));
        cluster.delayRequests(_ -> false);

        assertThat(cluster.await(inLine.getLast())).isInstanceOf(Response.Written.class);
        awaitNothingUnfinished();
    }

    @Test
    void aMergeKeepsTheRightHalfsHold() {
        cluster.change("a", cluster.splitAt("a"));
        untoldTransfer(30);
        cluster.delayRequests(_ -> true);

        cluster.change("", new RangeChange.Merge(A));

        cluster.delayRequests(_ -> false);
        assertThat(cluster.get("a")).isEqualTo("70");
    }

    @Test
    void aMergeKeepsTheRightHalfsDecision() {
        untoldTransfer(30);
        cluster.delayRequests(_ -> true);

        cluster.change("a", new RangeChange.Merge(M));

        cluster.delayRequests(request -> request instanceof Request.Resolve);
        assertThat(cluster.get("a")).isEqualTo("70");
    }

    @Test
    void aLateCopyOfAPrepareIsNotCommittedAgain() {
        List<Request> sent = new ArrayList<>();
        cluster.delayRequests(request -> !sent.add(request));
        cluster.ask(transfer(30, M));

        sent.stream().distinct().toList().forEach(cluster::ask);

        assertThat(cluster.get("a")).isEqualTo("70");
    }

    @Test
    void aRestoreHearsOfItsFenceOnlyOnceEarlierTransactionsHaveEnded() {
        CompletableFuture<Response> stuck = stuckTransfer(30);
        Request fence = new Request.Fence(9, new Span(A, M));

        assertThat(cluster.ask(fence)).isInstanceOf(Response.Redirect.class);
        assertThat(((Response.Failure) cluster.ask(transfer(1, M))).code()).isEqualTo(ErrorCode.RESTORING);
        cluster.delayRequests(_ -> false);
        assertThat(sums(cluster.await(stuck))).containsExactly("70", "30", "30");
        long fencedAt = ((Response.Done) cluster.ask(fence)).timestamp();
        assertThat(cluster.ask(new Request.Get(List.of(A), fencedAt))).isEqualTo(Fences.REFUSAL);
    }

    @Test
    void transactionsThatWantEachOthersKeysAllCommit() {
        List<CompletableFuture<Response>> answers = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            byte[] value = {(byte) i};
            Key anchor = List.of(A, M, X).get(i % 3);
            Write write =
                    new Write(List.of(), List.of(Step.put(A, value), Step.put(M, value), Step.put(X, value)), false);
            answers.add(cluster.send(cluster.node(1 + i % 3), attempt(write.withAnchor(anchor))));
        }

        answers.forEach(answer -> assertThat(cluster.await(answer)).isInstanceOf(Response.Written.class));
        assertThat(List.of(cluster.get("m"), cluster.get("x"))).containsOnly(cluster.get("a"));
    }

    @Test
    void transfersFromOneAccountDoNotWaitForEachOthersRoundTrips() {
        long startNanos = cluster.simulator.nowNanos();
        cluster.ask(transfer(1, M));
        long oneNanos = cluster.simulator.nowNanos() - startNanos;

        List<CompletableFuture<Response>> answers = IntStream.range(0, 99)
                .mapToObj(i -> cluster.send(cluster.node(2 + i % 2), transfer(1, i % 2 == 0 ? M : X)))
                .toList();

        List<Response> written = answers.stream().map(cluster::await).toList();
        // One after another, they would take 99 times as long. A simulated thread may pause for ten.
        assertThat(cluster.simulator.nowNanos() - startNanos).isLessThan(25 * oneNanos);
        assertThat(written).extracting(answer -> sums(answer).getFirst()).doesNotHaveDuplicates();
        assertThat(cluster.get("a")).isEqualTo("0");
    }

    @Test
    void aSumThatLiesInDamagedHistoryIsUnknownAndStopsNoNode() {
        AtomicBoolean damaged = new AtomicBoolean();
        cluster.node(1).storeWrapper = store -> (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("snapshot") && damaged.getAndSet(false)) {
                        throw DamagedStoreException.confined("a segment fails its checksum", null);
                    }
                    return method.invoke(store, arguments);
                });
        cluster.restart(1);
        cluster.run(30_000);
        cluster.moveLease("a", 1);
        stuckTransfer(30);
        damaged.set(true);
        Request.Attempt increment = cluster.attempt(new Step.Increment(A, 1));

        assertThat(((Response.Failure) cluster.ask(increment)).code()).isEqualTo(ErrorCode.UNKNOWN);
        assertThat(sums(cluster.ask(increment))).containsExactly("101");
    }

    @Test
    void aScannedSpanTakesNoNewKeyUntilItsTransactionHasEndedEvenIfItSplits() {
        Scanned scan = new Scanned(new Span(A, M), newest("a").timestamp());
        Write write = new Write(List.of(), List.of(Step.delete(M), Step.delete(X)), false).withScans(List.of(scan));
        cluster.delayRequests(request -> request.routingKey().equals(X));
        CompletableFuture<Response> stuck = cluster.send(cluster.node(2), attempt(write));
        cluster.run(100);
        cluster.change("c", cluster.splitAt("c"));
        CompletableFuture<Response> insert =
                cluster.send(cluster.leader("d"), cluster.attempt(new Step.Increment(Key.of("d"), 1)));
        cluster.run(100);
        cluster.delayRequests(_ -> false);

        Response.Written first = (Response.Written) cluster.await(stuck);
        assertThat(first.applied()).isTrue();
        assertThat(((Response.Written) cluster.await(insert)).timestamp()).isGreaterThan(first.timestamp());
        assertThat(((Response.Written) cluster.ask(attempt(write))).applied()).isFalse();
    }

    @Test
    void aNodeWithTooManyHoldsPreparesNoMore() {
        MemoryBudget budget = cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS);
        budget.take(budget.limitBytes() - 1);
        stuckTransfer(1);

        assertThat(((Response.Failure) cluster.ask(transfer(1, M))).code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.get("m")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"expire", "append", "put"})
    void preparesThatComeAtOnceHoldNoMoreThanTheBudget(String kind) {
        MemoryBudget budget = cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS);
        String value = "v".repeat(100_000);
        budget.setLimitBytes(3L * value.length());
        List<Key> keys = IntStream.range(0, 20).mapToObj(i -> Key.of("a" + i)).toList();
        keys.forEach(key -> cluster.put(key.toString(), value));
        cluster.node(1).store.flush();
        cluster.delayRequests(request -> X.isBefore(request.routingKey()));

        for (Key key : keys) {
            Step step = switch (kind) {
                case "expire" -> Step.expire(key, Lifetime.of(Duration.ofHours(1)));
                case "append" -> new Step.Append(key, new byte[1]);
                default -> Step.put(key, value.getBytes(UTF_8));
            };
            cluster.send(
                    cluster.node(2),
                    attempt(new Write(List.of(), List.of(step, Step.delete(M), Step.delete(Key.of("x" + key))), false)
                            .withAnchor(M)));
        }
        cluster.run(300);

        assertThat(budget.heldBytes()).isBetween(budget.limitBytes(), budget.limitBytes() + value.length());
        cluster.delayRequests(_ -> false);
        awaitNothingUnfinished();
    }

    @Test
    void oneThatRewritesMoreThanTheBudgetIsNotToldToRetry() {
        cluster.change("c", cluster.splitAt("c"));
        cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS).setLimitBytes(100_000);
        List<Step> steps = new ArrayList<>(List.of(Step.delete(M)));
        for (String key : List.of("a", "c")) {
            cluster.put(key, "v".repeat(100_000));
            steps.add(Step.expire(Key.of(key), Lifetime.of(Duration.ofHours(1))));
        }

        Response answer = cluster.ask(attempt(new Write(List.of(), steps, false).withAnchor(M)));

        assertThat(answer).isInstanceOf(Response.Written.class);
    }

    @Test
    void oneThatWouldHoldMoreThanAnyMayIsTooLarge() {
        cluster.change("c", cluster.splitAt("c"));
        cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS).setLimitBytes(100_000);
        List<Step> steps = new ArrayList<>(List.of(Step.delete(M)));
        for (String key : List.of("a1", "a2", "a3", "a4", "c1", "c2", "c3")) {
            cluster.put(key, "v".repeat(4_000_000));
            steps.add(Step.expire(Key.of(key), Lifetime.of(Duration.ofHours(1))));
        }

        Response answer = cluster.ask(attempt(new Write(List.of(), steps, false).withAnchor(M)));

        assertThat(((Response.Failure) answer).code()).isEqualTo(ErrorCode.TOOLARGE);
        awaitNothingUnfinished();
    }

    @Test
    void aLargePrepareThatComesAgainIsNotTakenForMoreOfItsTransaction() {
        cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS).setLimitBytes(100_000);
        List<Step> steps = new ArrayList<>();
        for (String key : List.of("a1", "a2", "a3", "a4")) {
            cluster.put(key, "v".repeat(4_000_000));
            steps.add(Step.expire(Key.of(key), Lifetime.of(Duration.ofHours(1))));
        }
        Request prepare = new Request.Prepare(new TryId(1, 1), M, new Write(List.of(), steps, false), true, 0);

        CompletableFuture<Response> first = cluster.send(cluster.node(1), prepare);
        CompletableFuture<Response> beforeTheVote = cluster.send(cluster.node(1), prepare);
        cluster.simulator.runFor(Duration.ofMillis(200));
        CompletableFuture<Response> afterTheVote = cluster.send(cluster.node(1), prepare);
        cluster.simulator.runFor(Duration.ofMillis(200));

        assertThat(Stream.of(first, beforeTheVote, afterTheVote))
                .allMatch(CompletableFuture::isDone)
                .map(CompletableFuture::join)
                .filteredOn(Response.Failure.class::isInstance)
                .map(vote -> ((Response.Failure) vote).code())
                .containsExactly(ErrorCode.KEYS_HELD, ErrorCode.KEYS_HELD);
    }

    @Test
    void incrementsQueueBehindAHoldOnlyWhileTheBudgetHasRoom() {
        MemoryBudget budget = cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS);
        stuckTransfer(1);
        cluster.delayRequests(request -> request instanceof Request.OfTransaction);
        long heldBytes = budget.heldBytes();
        budget.setLimitBytes(heldBytes);

        cluster.send(cluster.node(1), attempt(new Write(List.of(), List.of(new Step.Increment(A, 1)), false)));
        cluster.run(100);

        assertThat(budget.heldBytes()).isPositive().isEqualTo(heldBytes);
    }

    @Test
    void aDecisionDoesNotGrowWithTheRangesThatAScanCrosses() {
        IntStream.range(0, 10)
                .mapToObj(i -> "b" + i + "x".repeat(8000))
                .forEach(key -> cluster.change(key, cluster.splitAt(key)));
        Scanned scan =
                new Scanned(new Span(Key.of("b"), Key.of("c")), newest("a").timestamp());
        Write write = new Write(List.of(), List.of(Step.delete(M)), false)
                .withScans(List.of(scan))
                .withAnchor(M);
        cluster.delayRequests(request -> request instanceof Request.Resolve);

        assertThat(cluster.ask(attempt(write))).isInstanceOf(Response.Written.class);

        try (Store.Snapshot snapshot = cluster.node(2).store.snapshot()) {
            long rangeId = cluster.node(2).ranges.route(M).range().id();
            assertThat(RangeStore.stateIn(snapshot, rangeId).peekAtHolds().decisions())
                    .extracting(decision -> decision.parts().size())
                    .containsExactly(1);
        }
        cluster.delayRequests(_ -> false);
        restartAll();
        awaitNothingUnfinished();
    }

    @Test
    void preparesOfManySmallKeysAreChargedForTheirHolds() {
        MemoryBudget budget = cluster.node(1).process.memory().budget(NodeMemory.Share.TRANSACTIONS);
        budget.setLimitBytes(200_000);
        cluster.delayRequests(request -> X.isBefore(request.routingKey()));

        for (int number = 0; number < 20; number++) {
            List<Step> steps = new ArrayList<>(List.of(Step.delete(M), Step.delete(Key.of("x" + number))));
            for (int key = 0; key < 100; key++) {
                steps.add(Step.delete(Key.of("a" + number + "/" + key)));
            }
            cluster.send(cluster.node(2), attempt(new Write(List.of(), steps, false).withAnchor(M)));
        }
        cluster.run(300);

        assertThat(budget.heldBytes()).isBetween(200_000L, 260_000L);
        cluster.delayRequests(_ -> false);
        awaitNothingUnfinished();
    }

    /** It has prepared "a", and waits for the vote on "x". */
    private CompletableFuture<Response> stuckTransfer(long amount) {
        cluster.delayRequests(request -> request.routingKey().equals(X));
        CompletableFuture<Response> answer = cluster.send(cluster.node(2), transfer(amount, M, X));
        cluster.run(100);
        return answer;
    }

    /** It has committed at "m", and the range of "a" can learn that only by asking. */
    private long untoldTransfer(long amount) {
        cluster.delayRequests(request -> request instanceof Request.Resolve);
        cluster.send(cluster.node(2), transfer(amount, M));
        cluster.run(100);
        assertThat(cluster.get("m")).isEqualTo("" + amount);
        return newest("m").timestamp();
    }

    /** Takes the amount from "a", and adds it to each of the others. The first of those is the anchor. */
    private Request.Attempt transfer(long amount, Key... others) {
        List<Step> steps = new ArrayList<>(List.of(new Step.Increment(A, -amount)));
        Stream.of(others).forEach(key -> steps.add(new Step.Increment(key, amount)));
        return attempt(new Write(List.of(new Condition.AtLeast(A, amount)), steps, false).withAnchor(others[0]));
    }

    private Request.Attempt attempt(Write write) {
        return new Request.Attempt(8, ++sequence, 0, cluster.node(2).ranges.now(), 0, new long[0], write);
    }

    private Version newest(String key) {
        return ((Response.Values) cluster.ask(TestCluster.latest(key)))
                .versions()
                .getFirst();
    }

    private static List<String> sums(Response answer) {
        return ((Response.Written) answer)
                .results().stream()
                        .map(result -> new String(result.value(), UTF_8))
                        .toList();
    }

    private void restartAll() {
        for (int id = 1; id <= 5; id++) {
            cluster.node(id).store.flush();
            cluster.restart(id);
        }
        Stream.of("a", "m", "x").forEach(cluster::leader);
    }

    private void awaitNothingUnfinished() {
        cluster.await(
                "every hold and decision to end",
                () -> IntStream.rangeClosed(1, 5)
                        .allMatch(id -> cluster.node(id)
                                        .process
                                        .memory()
                                        .budget(NodeMemory.Share.TRANSACTIONS)
                                        .heldBytes()
                                == 0));
    }
}
