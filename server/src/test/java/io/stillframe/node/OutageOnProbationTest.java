package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Lifetime;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.TryId;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.release.PreviousRelease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wall clocks alone expire no key at a start, and nothing is served that depends on whether they are right. */
class OutageOnProbationTest {
    private static final Duration DAYS = Duration.ofDays(3);
    private static final Key SESSION = Key.of("session");
    private static final Key LASTING = Key.of("lasting");
    private static final Key COUNT = Key.of("count");
    private static final Key YONDER = Key.of("yonder");
    private static final byte[] ONE = "1".getBytes(UTF_8);

    private final TestCluster cluster = TestCluster.of(3);

    @BeforeEach
    void write() {
        cluster.nodes.forEach(node -> node.machine.setTimeService(false));
        cluster.call(new Admin.SplitRanges(List.of(Key.of("m"), YONDER)));
        cluster.result(cluster.client().put(SESSION, ONE, Duration.ofHours(1)));
        cluster.result(cluster.client().put(LASTING, ONE, Duration.ofDays(30)));
    }

    @Test
    void onlyWhatDependsOnTheOutageIsRefused() {
        rebootWith(DAYS);

        assertRefused(cluster.client().get(SESSION));
        assertRefused(cluster.client().scan(new Span(SESSION, YONDER), 10));
        assertRefused(cluster.client().put(COUNT, ONE, Duration.ofDays(9)));
        assertRefused(write(Step.expire(LASTING, new Lifetime(Lifetime.Kind.MILLIS, 1_000))));
        assertRefused(write(Step.expire(SESSION, Lifetime.UNLIMITED)));
        assertRefused(write(new Step.Set(SESSION, ONE, Step.When.IF_ABSENT, null, false)));
        assertRefused(write(new Step.Inspect(LASTING)));
        assertRefused(write(new Step.Increment(COUNT, 1), new Step.Increment(SESSION, 1)));
        assertRefused(write(new Step.Increment(SESSION, 1), new Step.Increment(COUNT, 1)));
        long now = cluster.result(cluster.client().now());
        Write payment = new Write(List.of(), List.of(Step.put(COUNT, ONE)), false);
        assertRefused(cluster.client()
                .write(payment.withDeadline(now + Duration.ofMinutes(1).toNanos())));
        assertRefused(
                cluster.client().write(payment.withConditions(List.of(new Condition.UnchangedSince(SESSION, now)))));

        cluster.result(write(new Step.Increment(COUNT, 1), new Step.Increment(LASTING, 1), Step.put(YONDER, ONE)));
        assertThat(List.of(cluster.get("count"), cluster.get("lasting"))).containsExactly("1", "2");
        cluster.put("session", "anew");
        assertThat(cluster.get("session")).isEqualTo("anew");
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("off for 72:00") && warning.contains("clock accept"));
    }

    /** A coordinator that has not heard of a split sends such a part. */
    @Test
    void aPartOfTwoRangesIsSentBackThoughTheSecondHoldsItsKey() {
        rebootWith(DAYS);
        Key near = Key.of("m");
        cluster.place(near, List.of(1));
        TestNode leader = cluster.place(YONDER, List.of(1));
        cluster.runFor(Duration.ofSeconds(1));
        cluster.result(prepare(leader, 1, YONDER));

        assertThat(cluster.result(prepare(leader, 2, near, YONDER))).isInstanceOf(Response.Redirect.class);
    }

    @Test
    void norDoesRedisTellHowLongAKeyHasLeft() {
        rebootWith(DAYS);
        StringBuilder replies = new StringBuilder();

        cluster.connectByRedis(cluster.nodes.getFirst(), replies)
                .accept("TTL lasting\r\nGET session\r\nGET session\r\nTTL count\r\n");
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(replies.toString()).matches("(-UNAVAILABLE [^\\r]*outage[^\\r]*\\r\\n){3}:-2\\r\\n");
    }

    @Test
    void aLifetimeIsRefusedAtOnceAlsoWhenItsLeaderHasJustBeenLost() {
        rebootWith(DAYS);
        cluster.withId(cluster.call(new Admin.ListRanges(SESSION))
                        .ranges()
                        .getFirst()
                        .leader())
                .cutPower();

        CompletableFuture<Long> write = cluster.client().put(SESSION, ONE, Duration.ofHours(1));
        cluster.runFor(Duration.ofSeconds(10));

        KnownIssue.expectedToFail(
                "the write", () -> assertThat(write).as("the write").isDone());
        assertThatThrownBy(() -> cluster.result(write))
                .matches(failure -> Futures.codeOf(failure) == ErrorCode.UNKNOWN);
    }

    @Test
    void aRestartBesideOneClockThatIsAheadRefusesNoTtl() {
        cluster.nodes.getLast().machine.setWallError(Duration.ofSeconds(5));
        cluster.runFor(Duration.ofSeconds(30));
        TestNode restarted = cluster.nodes.getFirst();
        restarted.kill();
        cluster.runFor(Duration.ofSeconds(3));
        restarted.start();
        cluster.simulator.await("the node", Duration.ofSeconds(30), restarted::isServing);
        StringBuilder replies = new StringBuilder();
        Consumer<String> redis = cluster.connectByRedis(restarted, replies);

        for (int tries = 0; tries < 50; tries++) {
            redis.accept("TTL lasting\r\n");
            cluster.runFor(Duration.ofMillis(100));
        }

        assertThat(replies.toString().lines().toList().getLast()).startsWith(":259");
        KnownIssue.expectedToFail("outage", () -> assertThat(replies).doesNotContain("-UNAVAILABLE"));
    }

    @Test
    void clocksThatAreSetInTimeChangeNothing() {
        rebootWith(DAYS);
        cluster.runFor(Duration.ofMinutes(9));

        setWallErrors(Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(cluster.get("session")).isEqualTo("1");
        assertShowsTheWallClocks();
    }

    @Test
    void aLongOutageIsTakenUpAfterTenMinutes() {
        rebootWith(DAYS);
        cluster.runFor(Duration.ofSeconds(570));
        assertRefused(cluster.client().get(SESSION));

        cluster.runFor(Duration.ofSeconds(30));

        assertSessionHasExpired();
    }

    @Test
    void orOnAnOperatorsWord() {
        rebootWith(DAYS);

        assertThat(cluster.call(new Admin.AcceptClocks()).jumpedSeconds())
                .isBetween(DAYS.toSeconds(), DAYS.toSeconds() + 30);

        assertSessionHasExpired();
        assertThat(cluster.call(new Admin.AcceptClocks()).jumpedSeconds()).isZero();
    }

    @Test
    void orOnceMostNodesHaveATimeService() {
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.runFor(Duration.ofHours(2));
        cluster.nodes.getFirst().machine.setTimeService(true);
        start();
        assertRefused(cluster.client().get(SESSION));

        cluster.nodes.getLast().machine.setTimeService(true);
        cluster.runFor(Duration.ofSeconds(5));

        assertSessionHasExpired();
    }

    @Test
    void aLongStopWithoutARebootNeedsNoProbation() {
        cluster.nodes.forEach(TestNode::kill);
        cluster.runFor(Duration.ofHours(2));

        start();

        assertSessionHasExpired();
    }

    @Test
    void aRestartDuringTheProbationDoesNotDisproveTheOutage() {
        rebootWith(DAYS);
        cluster.nodes.forEach(TestNode::kill);

        start();
        assertRefused(cluster.client().get(SESSION));

        cluster.runFor(Duration.ofMinutes(10));
        assertSessionHasExpired();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oneMachineThatKeptItsTicksKeepsALockFromEndingEarly(int rebooted) {
        cluster.runFor(Duration.ofSeconds(5));
        cluster.result(cluster.client().put(COUNT, ONE, Duration.ofSeconds(50)));
        cluster.nodes.subList(0, rebooted).forEach(TestNode::cutPower);
        cluster.nodes.subList(rebooted, 3).forEach(TestNode::kill);
        setWallErrors(Duration.ofSeconds(55));

        start();
        cluster.runFor(Duration.ofSeconds(25));

        assertThat(cluster.get("count")).isEqualTo("1");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("clock accept"));
    }

    @ParameterizedTest
    @CsvSource({"40, true", "40, false", "8, true"})
    void aLockDoesNotEndEarlyThoughNoNodeKeptItsClock(int errorSeconds, boolean reboots) {
        cluster.runFor(Duration.ofSeconds(5));
        cluster.result(cluster.client().put(SESSION, ONE, Duration.ofSeconds(errorSeconds + 14)));
        cluster.nodes.forEach(reboots ? TestNode::cutPower : TestNode::kill);
        cluster.nodes.forEach(node -> node.disk.forgetClock());
        setWallErrors(Duration.ofSeconds(errorSeconds));

        start();

        assertRefused(cluster.client().get(SESSION));
        setWallErrors(Duration.ZERO);
        cluster.nodes.forEach(node -> node.machine.setTimeService(true));
        cluster.runFor(Duration.ofSeconds(3));
        assertThat(cluster.get("session")).isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 7_200})
    void containersThatLoseTheirMemoryNeedNoProbation(int stoppedSeconds) {
        cluster.runFor(Duration.ofSeconds(1));
        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(node -> node.disk.forgetClock());
        cluster.runFor(Duration.ofSeconds(stoppedSeconds));

        start();

        assertShowsTheWallClocks();
    }

    @Test
    void transactionsThatMeetTheJumpAreAppliedWholeAndOnce() {
        rebootWith(DAYS);
        List<CompletableFuture<?>> sent = new ArrayList<>();
        CompletableFuture<?> accepted = cluster.send(cluster.nodes.getFirst(), new Admin.AcceptClocks());

        for (int after = 0; after < 200; after += accepted.isDone() ? 1 : 0) {
            sent.add(write(new Step.Increment(COUNT, 1), new Step.Increment(YONDER, 1)));
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(sent).allMatch(each -> each.state() == Future.State.SUCCESS);
        assertThat(List.of(cluster.get("count"), cluster.get("yonder"))).containsOnly(String.valueOf(sent.size()));
        assertSessionHasExpired();
    }

    /** It would screen nothing, and move cluster time up within a second. Lifetimes from before would end early. */
    @Test
    void timeDoesNotLagBesideANodeOfThePreviousRelease() {
        TestCluster mixed = afterADayOffInAnUpgrade();
        mixed.nodes.forEach(TestNode::start);
        mixed.runFor(Duration.ofSeconds(15));
        // The wall clocks have drifted apart by seconds.
        long asked = mixed.nodes.getFirst().machine.wallNanos();

        assertThat(mixed.result(mixed.newClient(mixed.nodes.getFirst()).now()))
                .isGreaterThan(asked - Duration.ofMinutes(1).toNanos());
    }

    @Test
    void norBesideASilentNodeThatMayBeOne() {
        TestCluster mixed = afterADayOffInAnUpgrade();
        TestNode first = mixed.nodes.getFirst();
        mixed.nodes.subList(0, mixed.nodes.size() - 1).forEach(TestNode::start);
        mixed.runFor(Duration.ofSeconds(200));

        assertThatThrownBy(() -> mixed.result(mixed.newClient(first).put(COUNT, ONE)))
                .isInstanceOf(RuntimeException.class);

        mixed.result(
                mixed.send(first, new Admin.DeclareLost(mixed.nodes.getLast().id())));
        mixed.runFor(Duration.ofSeconds(200));
        mixed.result(mixed.newClient(first).put(COUNT, ONE));
        assertThatThrownBy(() -> mixed.result(mixed.newClient(first).put(COUNT, ONE, DAYS)))
                .hasMessageContaining(Response.Failure.OUTAGE_IN_DOUBT.message());
    }

    @Test
    void noNodeCanGoBackWhileItHasTheLaggingTime() {
        TestCluster upgraded = afterADayOffWithAWayBack();
        upgraded.nodes.forEach(TestNode::start);

        assertThat(upgraded.simulator.runUntil(() -> couldGoBackWhileLagging(upgraded), Duration.ofSeconds(30)))
                .isFalse();
        TestNode last = upgraded.nodes.getLast();
        last.kill();
        last.start();
        assertThat(upgraded.simulator.runUntil(() -> couldGoBackWhileLagging(upgraded), Duration.ofSeconds(10)))
                .isFalse();
        assertThat(upgraded.nodes).allMatch(OutageOnProbationTest::lagsByHours);
    }

    @Test
    void theWayBackOpensAgainWhenTheProbationEnds() {
        TestCluster upgraded = afterADayOffWithAWayBack();
        upgraded.nodes.forEach(TestNode::start);
        upgraded.runFor(Duration.ofSeconds(30));
        TestNode first = upgraded.nodes.getFirst();
        TestNode last = upgraded.nodes.getLast();
        last.kill();
        upgraded.runFor(Duration.ofSeconds(5));

        upgraded.result(upgraded.send(first, new Admin.AcceptClocks()));
        upgraded.runFor(Duration.ofSeconds(1));
        assertThat(upgraded.nodes).filteredOn(node -> !mayGoBack(node)).containsExactly(last);

        last.start();
        upgraded.runFor(Duration.ofSeconds(5));
        assertThat(upgraded.nodes).allMatch(OutageOnProbationTest::mayGoBack);
    }

    private static boolean couldGoBackWhileLagging(TestCluster upgraded) {
        return upgraded.nodes.stream().anyMatch(OutageOnProbationTest::lagsByHours)
                && upgraded.nodes.stream().anyMatch(OutageOnProbationTest::mayGoBack);
    }

    private static boolean mayGoBack(TestNode node) {
        return PreviousRelease.V0_7_1.opens(node.disk.read(NodeDisk.Item.IDENTITY));
    }

    private static TestCluster afterADayOffWithAWayBack() {
        TestCluster upgraded = inAnUpgrade(3);
        TestNode last = upgraded.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        switchOffForADay(upgraded);
        // Two wall clocks that have drifted apart would settle nothing without the third.
        long wallNanos = last.machine.wallNanos();
        for (TestNode node : upgraded.nodes) {
            node.machine.setWallError(Duration.ZERO);
            node.machine.setWallError(Duration.ofNanos(wallNanos - node.machine.wallNanos()));
        }
        return upgraded;
    }

    private static boolean lagsByHours(TestNode node) {
        Ranges ranges = node.node.ranges();
        return ranges != null
                && ranges.timelines().standing().measured()
                && node.machine.wallNanos() - ranges.now() > Duration.ofHours(1).toNanos();
    }

    private static TestCluster afterADayOffInAnUpgrade() {
        TestCluster mixed = inAnUpgrade(7);
        switchOffForADay(mixed);
        return mixed;
    }

    private static TestCluster inAnUpgrade(int size) {
        TestCluster mixed = new TestCluster(1);
        Collections.nCopies(size, "").forEach(mixed::add);
        mixed.nodes.getLast().release = Release.V0_7_1;
        mixed.nodes.forEach(node -> node.machine.setTimeService(false));
        mixed.nodes.forEach(TestNode::start);
        mixed.runFor(Duration.ofSeconds(1));
        mixed.call(new Admin.Init());
        mixed.awaitServing();
        return mixed;
    }

    private static void switchOffForADay(TestCluster mixed) {
        mixed.runFor(Duration.ofSeconds(20));
        mixed.nodes.forEach(TestNode::cutPower);
        mixed.runFor(Duration.ofDays(1));
    }

    private void rebootWith(Duration wallError) {
        cluster.nodes.forEach(TestNode::cutPower);
        setWallErrors(wallError);
        start();
    }

    private void start() {
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(15));
        // A write into a connection from before would end as UNKNOWN.
        cluster.status();
        List.of(COUNT, Key.of("m"), YONDER)
                .forEach(key -> cluster.result(cluster.client().get(key)));
    }

    private void setWallErrors(Duration error) {
        cluster.nodes.forEach(node -> node.machine.setWallError(error));
    }

    private CompletableFuture<?> write(Step... steps) {
        return cluster.client().write(new Write(List.of(), List.of(steps), false));
    }

    private static CompletableFuture<Response> prepare(TestNode leader, long number, Key... keys) {
        Write part = new Write(
                List.of(),
                Stream.of(keys).<Step>map(key -> new Step.Increment(key, 1)).toList(),
                true);
        CompletableFuture<Response> vote = new CompletableFuture<>();
        leader.process
                .newLoop("caller")
                .execute(() -> leader.node
                        .ranges()
                        .serve(new Request.Prepare(new TryId(1, number), COUNT, part, true, 0), vote::complete));
        return vote;
    }

    private void assertRefused(CompletableFuture<?> request) {
        assertThatThrownBy(() -> cluster.result(request))
                .hasMessageContaining(Response.Failure.OUTAGE_IN_DOUBT.message());
    }

    private void assertSessionHasExpired() {
        assertThat(cluster.result(cluster.client().get(SESSION)).isLive()).isFalse();
        assertShowsTheWallClocks();
    }

    private void assertShowsTheWallClocks() {
        long stamp = cluster.result(cluster.client().put(COUNT, ONE, Duration.ofMinutes(1)));
        assertThat(Duration.ofNanos(stamp - cluster.nodes.getFirst().machine.wallNanos())
                        .abs())
                .isLessThan(Duration.ofSeconds(1));
    }
}
