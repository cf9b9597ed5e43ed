package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open-loop traffic against nodes that take one request at a time. Every request costs the same, even a useless one. */
class OverloadTest extends ModelTestBase {
    private static final int RANGES = 900;
    private static final int CLIENTS = 4;
    private static final int NODE_CAPACITY_PER_SECOND = 1_000;
    private static final int CAPACITY_PER_SECOND = 3 * NODE_CAPACITY_PER_SECOND;
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final List<AsyncClient> clients = new ArrayList<>();
    private final long[] busyUntilNanos = new long[4];
    private final int[] admitted = new int[4];
    private int admittedMax = Integer.MAX_VALUE;
    private int slowdown = 1;
    private int started;
    private int served;
    private int refused;
    private int writesServed;
    private long slowestRefusalNanos;

    @BeforeEach
    void spreadRanges() {
        IntStream.range(0, RANGES).forEach(range -> cluster.split(startOf(range), 1 + range % 3));
        for (int i = 0; i < CLIENTS; i++) {
            clients.add(new AsyncClient(process, process.newLoop("client" + i), OPTIONS));
            await(clients.getLast().fetchAllRoutes());
        }
        cluster.interceptor = this::serveInTurn;
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 200})
    void threeTimesTheCapacityWastesLittleAndLeavesLittleBehind(int nodeQueueMax) {
        admittedMax = nodeQueueMax;

        offer(3 * CAPACITY_PER_SECOND, 20);
        assertThat(served).isGreaterThan(20 * CAPACITY_PER_SECOND * 9 / 10);
        assertThat(cluster.received).hasSizeLessThan(served * 3 / 2);
        assertThat(slowestRefusalNanos).isLessThan(3 * SECOND_NANOS);

        offer(CAPACITY_PER_SECOND / 2, 4);
        assertThat(unfinished()).isLessThan(50);

        int refusedBefore = refused;
        offer(CAPACITY_PER_SECOND * 3 / 4, 3);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(refused).isEqualTo(refusedBefore);
        assertThat(unfinished()).isZero();
        assertThat(cluster.history).as("a refused write wrote nothing").hasSize(writesServed);
    }

    @Test
    void losingAThirdOfTheNodesAtHalfOfCapacityFailsNothing() {
        loseAThirdOfTheNodesAt(CAPACITY_PER_SECOND / 2);

        assertThat(refused).isZero();
        assertThat(unfinished()).isLessThan(50);
        assertThat(cluster.count(Request.Time.class)).as("probes").isLessThan(started / 5);
    }

    @Test
    void losingAThirdOfTheNodesFailsNothingIfTheOthersCanJustCarryTheLoad() {
        loseAThirdOfTheNodesAt(2 * NODE_CAPACITY_PER_SECOND * 95 / 100);

        assertThat(refused).as("refusals by the other nodes").isZero();
    }

    @Test
    void onceOneRangeHasLeftASlowNodeNoRequestWaitsThereForItsOthers() {
        AsyncClient caller = clients.getFirst();
        busyUntilNanos[3] = simulator.nowNanos() + 15 * SECOND_NANOS;
        for (int range = 2; range < RANGES; range += 3) {
            cluster.lead(startOf(range), 1 + range % 2);
        }
        await(caller.put(Key.of(startOf(2)), bytes("v")));
        simulator.runFor(Duration.ofMillis(100));

        for (int range = 5; range < RANGES; range += 30) {
            track(caller.put(Key.of(startOf(range)), bytes("v")), true);
        }
        simulator.runFor(Duration.ofMillis(200));

        assertThat(served).isEqualTo(RANGES / 30);
    }

    @Test
    void aFailoverWithinAShortTimeoutIsNoOverload() {
        AsyncClient hasty =
                new AsyncClient(process, process.newLoop("hasty"), OPTIONS.withTimeout(Duration.ofMillis(2_500)));
        Key hot = Key.of(startOf(2));
        await(hasty.increment(hot, 1));
        cluster.node(3).pause(20 * SECOND_NANOS);
        simulator.after(1_200_000_000, () -> cluster.lead(startOf(2), 1));
        for (int write = 0; write < 300; write++) {
            track(hasty.increment(hot, 1), true);
            simulator.runFor(Duration.ofMillis(10));
        }
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(refused).isZero();
        assertThat(served).isEqualTo(300);
    }

    @Test
    void aStallJustShorterThanThePatienceFailsNothing() {
        offer(CAPACITY_PER_SECOND * 6 / 10, 1);
        Arrays.fill(busyUntilNanos, simulator.nowNanos() + 1_950_000_000);
        offer(CAPACITY_PER_SECOND * 6 / 10, 8);

        assertThat(refused).isZero();
        assertThat(unfinished()).isLessThan(50);
    }

    @Test
    void newRequestsAreNotRefusedWhileTheBacklogOfAnOutageIsWorkedOff() {
        offer(CAPACITY_PER_SECOND * 45 / 100, 1);
        Arrays.fill(busyUntilNanos, simulator.nowNanos() + 10 * SECOND_NANOS);
        offer(CAPACITY_PER_SECOND * 45 / 100, 10);
        assertThat(refused).as("refusals in the outage").isZero();

        offer(CAPACITY_PER_SECOND * 45 / 100, 10);
        int refusedSoonAfter = refused;
        offer(CAPACITY_PER_SECOND * 45 / 100, 5);

        assertThat(refused).as("refusals once ten seconds have passed").isEqualTo(refusedSoonAfter);
        assertThat(unfinished()).isLessThan(50);
        assertThat(refused).as("refusals after the outage").isZero();
    }

    @Test
    void newRequestsAreNotRefusedWhileNodesWarmUpAfterAnOutage() {
        offerThroughAnOutage();
        offer(CAPACITY_PER_SECOND * 40 / 100, 4);
        slowdown = 1;
        offer(CAPACITY_PER_SECOND * 40 / 100, 8);

        assertThat(unfinished()).isLessThan(50);
        KnownIssue.expectedToFail(
                "refusals", () -> assertThat(refused).as("refusals").isZero());
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void nodesThatStaySlowAfterAnOutageAreOverloadedAndLeaveLittleBehind(int lasting) {
        offerThroughAnOutage();
        slowdown = lasting;
        offer(CAPACITY_PER_SECOND * 40 / 100, 30);

        assertThat(refused).isPositive();
        assertThat(slowestRefusalNanos).isLessThan(3 * SECOND_NANOS);
        simulator.runFor(Duration.ofSeconds(5));
        assertThat(served + refused).isEqualTo(started);
    }

    private void offerThroughAnOutage() {
        offer(CAPACITY_PER_SECOND * 40 / 100, 1);
        Arrays.fill(busyUntilNanos, simulator.nowNanos() + 5 * SECOND_NANOS);
        slowdown = 3;
        offer(CAPACITY_PER_SECOND * 40 / 100, 5);
    }

    @Test
    void aBatchThatTakesLongIsNotRefused() {
        IntStream.range(0, 10 * CAPACITY_PER_SECOND).forEach(_ -> startOperation());
        simulator.runFor(Duration.ofSeconds(15));

        assertThat(served).isEqualTo(started);
    }

    @Test
    void aHotKeyKeepsItsOrderAndItsPaceInAQueue() {
        List<CompletableFuture<Long>> sums = new ArrayList<>();
        for (int second = 0; second < 3; second++) {
            IntStream.range(0, 200).forEach(_ -> sums.add(clients.getFirst().increment(KEY, 1)));
            offer(2 * CAPACITY_PER_SECOND, 1);
        }

        assertThat(await(Futures.all(sums))).isSorted().doesNotHaveDuplicates().endsWith(600L);
    }

    @Test
    void rangesWithoutALeaderDoNotHideOneThatHasFoundIt() {
        cluster.node(3).kill();
        CompletableFuture<Long> lucky = clients.getFirst().put(Key.of(startOf(2)), bytes("v"));
        for (int range = 5; range < RANGES; range += 3) {
            clients.getFirst().put(Key.of(startOf(range)), bytes("v"));
        }
        simulator.runFor(Duration.ofSeconds(4));
        cluster.lead(startOf(2), 1);
        simulator.runFor(Duration.ofSeconds(3));

        assertThat(lucky).isCompleted();
        assertThat(cluster.count(Request.Time.class) + cluster.surveys)
                .as("questions in 7 s")
                .isLessThan(2 * RANGES / 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {Integer.MAX_VALUE, 200})
    void noRefusalTakesThreeSecondsEvenBehindEarlierWritesOfItsKey(int nodeQueueMax) {
        admittedMax = nodeQueueMax;
        for (int i = 0; i < 10 * 3 * NODE_CAPACITY_PER_SECOND; i++) {
            track(clients.get(i % CLIENTS).put(Key.of(startOf(0) + "/" + i % 7), bytes("v")), true);
            simulator.runFor(Duration.ofNanos(SECOND_NANOS / (3 * NODE_CAPACITY_PER_SECOND)));
        }
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(refused).isGreaterThan(10 * NODE_CAPACITY_PER_SECOND);
        assertThat(slowestRefusalNanos).isLessThan(3 * SECOND_NANOS);
        assertThat(served + refused).isEqualTo(10 * 3 * NODE_CAPACITY_PER_SECOND);
        assertThat(cluster.history).as("a refused write wrote nothing").hasSize(writesServed);
    }

    @Test
    void aClientsLargeWritesDoNotHoldUpItsSmallOnes() {
        cluster.interceptor = (node, request, reply) -> {
            if (Validation.check(request) < 1_000) {
                reply.accept(cluster.answer(node, request));
            }
        };
        IntStream.range(0, 100).forEach(i -> clients.getFirst().put(Key.of(startOf(0) + i), new byte[256 << 10]));
        CompletableFuture<Long> small = clients.getFirst().put(Key.of(startOf(0)), bytes("v"));
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(small).isCompleted();
    }

    @Test
    void largeWritesThatOnlyWaitAreRefusedSoonOnceAProxyTurnsNewOnesAway() {
        List<Runnable> answers = new ArrayList<>();
        cluster.interceptor = (node, request, reply) -> answers.add(() -> reply.accept(cluster.answer(node, request)));
        AsyncClient proxy = clients.getFirst();
        IntStream.range(0, 40).forEach(i -> track(proxy.put(Key.of(startOf(0) + i), new byte[256 << 10]), true));
        simulator.runFor(Duration.ofMillis(300));
        int taken = answers.size();
        assertThat(refused).isZero();

        proxy.shedLargeRequests();
        simulator.runFor(Duration.ofMillis(150));
        assertThat(refused).isPositive().isEqualTo(40 - taken);

        answers.forEach(Runnable::run);
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(served).isEqualTo(taken);
        assertThat(cluster.history).as("a refused write wrote nothing").hasSize(taken);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 200})
    void writesBehindSlowTransactionsAreRefusedEarlyAndNoneTimesOut(int answerMillis) {
        answerAfter(Duration.ofMillis(answerMillis));
        offerTransactionsAndPutsOfOneKey(60);
        assertThat(served).isGreaterThan(60_000 / answerMillis * 9 / 10);
        assertThat(refused).isPositive();
        assertThat(slowestRefusalNanos).isLessThan(3 * SECOND_NANOS);

        answerAfter(Duration.ofMillis(2));
        offerTransactionsAndPutsOfOneKey(1);
        int refusedBefore = refused;
        offerTransactionsAndPutsOfOneKey(2);

        assertThat(refused).isEqualTo(refusedBefore);
        assertThat(unfinished()).isZero();
        assertThat(cluster.history).as("a refused write wrote nothing").hasSize(writesServed);
    }

    @Test
    void noWriteTimesOutBehindTransactionsSoSlowThatTheyFirstLookLikeAFailover() {
        answerAfter(Duration.ofSeconds(1));
        offerTransactionsAndPutsOfOneKey(40);
        answerAfter(Duration.ofMillis(2));
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(served).isGreaterThan(35);
        assertThat(unfinished()).isZero();
    }

    @Test
    void transactionsThatMeetTwoStallsInARowAreNotRefused() {
        answerAfter(Duration.ofMillis(10));
        offerTransactionsAndPutsOfOneKey(1);
        answerAfter(Duration.ofSeconds(2));
        offerTransactionsAndPutsOfOneKey(6);
        answerAfter(Duration.ofMillis(10));
        offerTransactionsAndPutsOfOneKey(10);

        assertThat(served).isEqualTo(started);
    }

    @Test
    void transactionsThatFallBehindButCanEndInTimeAreNotRefused() {
        answerAfter(Duration.ofMillis(33));
        offerTransactionsAndPutsOfOneKey(11);
        answerAfter(Duration.ofMillis(10));
        offerTransactionsAndPutsOfOneKey(15);

        assertThat(served).isEqualTo(started);
    }

    /** All would end within their timeout, but the client judges its backlog by the pace of cold nodes. */
    @Test
    void transactionsAreNotRefusedWhileNodesWarmUpAfterAnOutage() {
        answerAfter(Duration.ofSeconds(8));
        offerTransactionsAndPutsOfOneKey(8);
        answerAfter(Duration.ofMillis(50));
        int servedBefore = served;
        offerTransactionsAndPutsOfOneKey(5);
        assertThat(served - servedBefore)
                .as("a transaction and a put for each answer")
                .isGreaterThan(2 * 5_000 / 50 * 9 / 10);
        answerAfter(Duration.ofMillis(10));
        offerTransactionsAndPutsOfOneKey(15);

        assertThat(unfinished()).isZero();
        KnownIssue.expectedToFail(
                "refusals", () -> assertThat(refused).as("refusals").isZero());
    }

    @Test
    void aBatchOfTransactionsThatTakesLongIsNotRefused() {
        answerAfter(Duration.ofMillis(50));
        IntStream.range(0, 120).forEach(_ -> startTransactionAndPut());
        simulator.runFor(Duration.ofSeconds(15));

        assertThat(served).isEqualTo(started);
    }

    private void answerAfter(Duration delay) {
        cluster.interceptor = (node, request, reply) ->
                simulator.after(delay.toNanos(), () -> reply.accept(cluster.answer(node, request)));
    }

    private void offerTransactionsAndPutsOfOneKey(int seconds) {
        for (int i = 0; i < 25 * seconds; i++) {
            startTransactionAndPut();
            simulator.runFor(Duration.ofMillis(40));
        }
    }

    /** The model has no two-phase commit, so the two groups lie in one range. The client cannot count on that. */
    private void startTransactionAndPut() {
        Write transaction = new Write(
                List.of(new Condition.HasVersion(Key.of("other"), 0)), List.of(Step.put(KEY, bytes("t"))), false);
        track(clients.getFirst().write(transaction), true);
        track(clients.getFirst().put(KEY, bytes("v")), true);
        started += 2;
    }

    private void loseAThirdOfTheNodesAt(int perSecond) {
        offer(perSecond, 2);
        cluster.node(3).pause(20 * SECOND_NANOS);
        simulator.after(1_200_000_000, () -> {
            for (int range = 2; range < RANGES; range += 3) {
                cluster.lead(startOf(range), 1 + range % 2);
            }
        });
        offer(perSecond, 15);
    }

    private void serveInTurn(int node, Request request, Consumer<Response> reply) {
        if (admitted[node] >= admittedMax) {
            reply.accept(new Response.Failure(ErrorCode.OVERLOADED, "the node is full"));
            return;
        }
        admitted[node]++;
        long nowNanos = simulator.nowNanos();
        busyUntilNanos[node] =
                Math.max(busyUntilNanos[node], nowNanos) + slowdown * SECOND_NANOS / NODE_CAPACITY_PER_SECOND;
        simulator.after(busyUntilNanos[node] - nowNanos, () -> {
            admitted[node]--;
            reply.accept(cluster.answer(node, request));
        });
    }

    private void offer(int perSecond, int seconds) {
        for (int i = 0; i < perSecond * seconds; i++) {
            startOperation();
            simulator.runFor(Duration.ofNanos(SECOND_NANOS / perSecond));
        }
    }

    private void startOperation() {
        AsyncClient caller = clients.get(started++ % CLIENTS);
        Key key = Key.of(startOf(started * 7 / CLIENTS % RANGES) + "/" + started);
        boolean writes = simulator.chance(0.25);
        track(writes ? caller.put(key, bytes("v")) : caller.get(key), writes);
    }

    private void track(CompletableFuture<?> result, boolean writes) {
        long startNanos = simulator.nowNanos();
        result.whenComplete((_, failure) -> {
            if (failure == null) {
                served++;
                writesServed += writes ? 1 : 0;
            } else if (Futures.codeOf(failure) == ErrorCode.OVERLOADED) {
                refused++;
                slowestRefusalNanos = Math.max(slowestRefusalNanos, simulator.nowNanos() - startNanos);
            }
        });
    }

    /** An operation that fails for any reason but overload stays among these. */
    private int unfinished() {
        return started - served - refused;
    }

    private static String startOf(int range) {
        return "r%04d".formatted(range);
    }
}
