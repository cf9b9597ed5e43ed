package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validity;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Timelines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write that follows another is stamped above it. Requests go straight to the nodes, as from clients that share
 * nothing. The key "west" is on nodes 1 to 3, and "yonder" on nodes 5 to 7.
 */
@Execution(CONCURRENT)
class WriteOrderTest {
    private static final Key WEST = Key.of("west");
    private static final Key YONDER = Key.of("yonder");
    private static final Duration QUICK = Duration.ofMillis(20);

    private final TestCluster cluster = TestCluster.of(7);
    private TestNode west;
    private TestNode yonder;
    private long sessions;

    @BeforeEach
    void placeRanges() {
        cluster.set("placement.balance", "off");
        cluster.set("replication.dead-after", "24h");
        cluster.call(new Admin.SplitRanges(List.of(YONDER)));
        west = cluster.place(WEST, List.of(3, 2, 1));
        yonder = cluster.place(YONDER, List.of(5, 6, 7));
        cluster.runFor(Duration.ofSeconds(10));
    }

    @Test
    void aFarNodeKeepsTheOrderAndSlowsNobodyElse() {
        for (TestNode other : cluster.nodes) {
            cluster.simulator.network().setExtraDelay(other.machine, yonder.machine, 30_000_000);
        }
        cluster.keepLeaseOnFarNode(YONDER, yonder);
        List<Duration> near = new ArrayList<>();
        for (int step = 1; step <= 20; step++) {
            Duration error = Duration.ofMillis(200L * step);
            cluster.nodes.forEach(node -> node.machine.setWallError(error));
            cluster.runFor(Duration.ofSeconds(1));
            assertOrderBothWays();
            near.add(uncertainty(west));
        }

        // Now and then the simulator holds a frame up, so single readings say little.
        Collections.sort(near);
        assertThat(near.get(near.size() / 2)).isLessThan(Duration.ofMillis(3));
        assertThat(near.getLast()).isLessThan(QUICK);
        assertThat(uncertainty(yonder)).isGreaterThan(QUICK);
    }

    @Test
    void inAPartitionOnlyTheMinorityWaitsAndOnlyUntilItHeals() {
        cutOffYonder();
        cluster.runFor(Duration.ofSeconds(100));

        assertOrderBothWays();
        assertThat(uncertainty(west)).isLessThan(QUICK);
        assertThat(uncertainty(yonder)).isBetween(Duration.ofMillis(200), Duration.ofMillis(330));

        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(uncertainty(yonder)).isLessThan(QUICK);
        assertOrderBothWays();
    }

    @Test
    void aWriteIsRevealedByNoReadConditionOrRetryBeforeItsTime() {
        cutOffYonder();
        cluster.runFor(Duration.ofSeconds(100));
        Request.Attempt cause = attempt(yonder, YONDER, List.of());
        List<Request> probes = List.of(
                cause,
                new Request.Get(List.of(YONDER), Request.LATEST),
                attempt(yonder, YONDER, List.of(new Condition.HasVersion(YONDER, 0))));

        CompletableFuture<Response> written = send(yonder, cause);
        cluster.runFor(Duration.ofMillis(50));
        assertThat(yonder.node.ranges().latestAtHand(YONDER)).isNull();
        cluster.result(CompletableFuture.anyOf(
                probes.stream().map(probe -> send(yonder, probe)).toArray(CompletableFuture[]::new)));
        long effect = write(west, WEST);

        assertThat(effect).isGreaterThan(((Response.Written) cluster.result(written)).timestamp());
    }

    /** The node's lower bound is far behind, so a scan at that time would lack what others may take to be past. */
    @Test
    void theTimeOfALeaseholderIsNotBeforeAWriteThatItHasOnlyLogged() {
        cutOffYonder();
        cluster.runFor(Duration.ofSeconds(100));
        yonder.stall("writer", Duration.ofMillis(100));
        CompletableFuture<Response> written = send(yonder, attempt(yonder, YONDER, List.of()));
        cluster.runFor(Duration.ofMillis(20));

        long ofNode = yonder.node.ranges().leaseTime().timestamp();
        long ofRange = ((Response.Done) cluster.result(send(yonder, new Request.Time(YONDER)))).timestamp();

        assertThat(Math.min(ofNode, ofRange))
                .isGreaterThanOrEqualTo(((Response.Written) cluster.result(written)).timestamp());
    }

    @Test
    void anIdleRangesAnswerToAMultiGetIsValidAtAnotherRangesOlderVersionAndNotAtALaterOne() {
        long before = write(west, WEST);
        cluster.runFor(QUICK);

        Validity idle = validityAt(yonder, YONDER);

        assertThat(before).isBetween(idle.from(), idle.until());
        assertThat(idle.timeline()).isEqualTo(validityAt(west, WEST).timeline()).isPositive();
        assertThat(write(yonder, YONDER)).isGreaterThan(idle.until());
    }

    private Validity validityAt(TestNode node, Key key) {
        Request get = new Request.Get(List.of(key), Request.LATEST, true);
        return ((Response.Values) cluster.result(send(node, get))).validity();
    }

    /** Or a backup between the two times would hold a write that was made from restored rows, and not those rows. */
    @Test
    void aWriteThatFollowsAReadOfRestoredRowsIsStampedAboveTheRestore() {
        long job = 9;
        Span span = Span.ofPrefix(YONDER);
        cluster.result(send(yonder, new Request.Fence(job, span)));
        cluster.result(send(yonder, new Request.Load(job, List.of(new Version(YONDER, 0, new byte[1])))));
        cutOffYonder();
        cluster.runFor(Duration.ofSeconds(100));
        long visibleAt = clock(yonder).stamp();

        send(yonder, new Request.Unfence(job, span, visibleAt));
        Request read = new Request.Get(List.of(YONDER), Request.LATEST);
        for (int i = 0; i < 1000 && !(cluster.result(send(yonder, read)) instanceof Response.Values); i++) {
            cluster.runFor(Duration.ofMillis(1));
        }

        assertThat(cluster.result(send(yonder, read))).isInstanceOf(Response.Values.class);
        assertThat(write(west, WEST)).isGreaterThan(visibleAt);
    }

    @Test
    void writesStayQuickWhileTheMetadataGroupIsDown() {
        List<Integer> voters = cluster.status().metaVoters();
        Stream.concat(Stream.of(1, 2, 3, 4, 5).filter(voters::contains), Stream.of(6))
                .limit(3)
                .forEach(id -> cluster.withId(id).kill());
        cluster.runFor(Duration.ofMinutes(15));

        assertThat(timeToWrite(yonder, YONDER)).isLessThan(QUICK);
    }

    @Test
    void timeOutlivesEveryNodeThatKeptItWithoutHoldingUpAWrite() {
        for (int id : List.of(1, 2, 3, 4, 5, 6)) {
            cluster.withId(id).kill();
            cluster.withId(id).disk.forgetClock();
            cluster.withId(id).start();
            for (int i = 0; i < 500; i++) {
                cluster.runFor(Duration.ofMillis(10));
                assertThat(uncertainty(yonder)).isLessThan(QUICK);
            }
        }
    }

    /** The restarted majority cannot tell how much time has passed, and the others are still writing. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aMajorityThatRestartsDuringAPartitionWaitsUntilTheOthersMustHaveStopped(int secondsLater) {
        cluster.runFor(Duration.ofSeconds(secondsLater));
        cutOffYonder();
        for (int id : List.of(1, 2, 3, 4)) {
            cluster.withId(id).kill();
            cluster.withId(id).disk.forgetClock();
            cluster.withId(id).machine.setWallError(Duration.ofHours(1));
            cluster.withId(id).start();
        }
        cluster.runFor(Duration.ofMinutes(1));
        long before = write(yonder, YONDER);
        assertThat(clock(west).mayStampWrites()).isFalse();
        mistakeYonderForLost();

        cluster.simulator.await(
                "the majority to take writes",
                Timelines.HOLDOVER.plusMinutes(1),
                () -> clock(west).mayStampWrites());

        assertThat(clock(yonder).mayStampWrites()).isFalse();
        assertThat(cluster.put("west", "again")).isGreaterThan(before);
    }

    /** Each restarts as much later as it would otherwise go earlier, and slow links make their attempts overlap. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void nodesWhoseWaitsEndAtOnceDoNotBeginThemAgain(int secondsLater) {
        cluster.runFor(Duration.ofSeconds(secondsLater));
        cutOffYonder();
        List<TestNode> majority = Stream.of(4, 3, 2, 1).map(cluster::withId).toList();
        for (TestNode node : majority) {
            node.kill();
            node.disk.forgetClock();
            node.start();
        }
        for (TestNode node : majority) {
            node.kill();
            node.start();
            cluster.runFor(Duration.ofSeconds(5));
        }
        mistakeYonderForLost();
        cluster.runFor(Timelines.HOLDOVER.minusMinutes(1));
        for (TestNode from : majority) {
            majority.forEach(to -> cluster.simulator.network().setExtraDelay(from.machine, to.machine, 150_000_000));
        }

        cluster.simulator.await(
                "the majority to take writes",
                Duration.ofMinutes(3),
                () -> clock(west).mayStampWrites());

        assertThat(clock(yonder).mayStampWrites()).isFalse();
    }

    @Test
    void aMajorityThatKeepsItsClocksThroughARestartInAPartitionWritesOnInOrder() {
        cutOffYonder();
        for (int id : List.of(1, 2, 3, 4)) {
            cluster.withId(id).kill();
            cluster.withId(id).machine.setWallError(Duration.ofHours(1));
            cluster.withId(id).start();
        }
        cluster.runFor(Duration.ofMinutes(1));
        cluster.put("west", "elected");
        west = Stream.of(1, 2, 3)
                .map(cluster::withId)
                .filter(node -> node.node.ranges().route(WEST).leader() == node.id())
                .findFirst()
                .orElseThrow();

        assertOrderBothWays();
        assertThat(uncertainty(west)).isLessThan(QUICK);
    }

    @Test
    void aRestartBesideDeadNodesSlowsNoWrite() {
        Stream.of(5, 6, 7).forEach(id -> cluster.withId(id).kill());
        cluster.withId(4).kill();
        cluster.withId(4).start();

        cluster.runFor(Duration.ofMinutes(7));

        assertThat(timeToWrite(west, WEST)).isLessThan(QUICK);
    }

    /** Four nodes are left, and each range has a bare majority. */
    @Test
    void bareMajoritiesWriteOnIfTheyNeedNoCommonNode() {
        Stream.of(3, 4, 5).forEach(id -> cluster.withId(id).kill());

        for (int i = 0; i < 300; i++) {
            cluster.runFor(Duration.ofMillis(100));
            assertThat(List.of(clock(west), clock(yonder))).allMatch(ClusterClock::mayStampWrites);
        }
    }

    @Test
    void twoNodesOfSevenWriteOnlyUntilTheOthersCouldStartWithoutThem() {
        cutOffYonder();
        cluster.withId(5).kill();
        cluster.runFor(ClusterClock.COMPANY_LASTS.plusSeconds(1));
        assertThat(clock(yonder).mayStampWrites()).isFalse();

        cluster.withId(5).start();
        cluster.runFor(Duration.ofSeconds(4));

        assertOrderBothWays();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeadersPauseThatNoClockCountsKeepsTheOrder(boolean asTransaction) {
        Key beyond = Key.of("zenith");
        cluster.call(new Admin.SplitRanges(List.of(beyond)));
        cluster.runFor(Duration.ofSeconds(2));
        List<Step> steps =
                List.of(Step.put(YONDER, new byte[1]), Step.put(asTransaction ? beyond : YONDER, new byte[1]));

        long earlier = writeWestDuringPauseOfYonder(Duration.ofMillis(300));

        Write write = new Write(List.of(), steps, false);
        Request later = new Request.Attempt(++sessions, 1, 0, yonder.node.now(), 0, new long[0], write);
        assertThat(((Response.Written) cluster.result(send(yonder, later))).timestamp())
                .isGreaterThan(earlier);
    }

    @Test
    void nowIsNotBeforeAnEarlierWriteAfterSuchAPause() {
        long earlier = writeWestDuringPauseOfYonder(Duration.ofMillis(300));

        assertThat(((Response.Done) cluster.result(send(yonder, new Request.Time(YONDER)))).timestamp())
                .isGreaterThan(earlier);
    }

    /** The pause is shorter than the bounds are wide, so nothing contradicts what the leader says of the time. */
    @Test
    void suchALeaderDoesNotMisleadItsFollowersInAPartition() {
        cutOffYonder();
        cluster.runFor(Duration.ofSeconds(100));
        writeWestDuringPauseOfYonder(Duration.ofMillis(250));
        cluster.runFor(Duration.ofSeconds(1));

        assertOrderBothWays();
    }

    @Test
    void aClusterOfOneNodeKeepsTheOrderThroughSuchAPause() {
        TestCluster single = new TestCluster();
        TestNode node = single.add("");
        node.join = List.of(node.address);
        node.start();
        single.runFor(Duration.ofSeconds(1));
        single.call(new Admin.Init());
        single.awaitServing();
        single.call(new Admin.SplitRanges(List.of(YONDER)));
        long earlier = single.put("west", "earlier");

        node.freezeUnseen(Duration.ofSeconds(3));
        single.runFor(Duration.ofSeconds(3));

        assertThat(single.result(single.newClient(node).put(YONDER, new byte[1])))
                .isGreaterThan(earlier);
    }

    /** It returns as the node wakes. */
    private long writeWestDuringPauseOfYonder(Duration pause) {
        long wakeNanos = cluster.simulator.nowNanos() + pause.toNanos();
        yonder.freezeUnseen(pause);
        cluster.runFor(pause.dividedBy(2));
        long stamp = write(west, WEST);
        cluster.runFor(Duration.ofNanos(wakeNanos - cluster.simulator.nowNanos()));
        return stamp;
    }

    @Test
    void aPauseOfAWholeRangeThatNoClockCountsKeepsTheOrder() {
        cutOffYonder();
        Stream.of(5, 6, 7).map(cluster::withId).forEach(node -> node.freezeUnseen(Duration.ofSeconds(3)));
        cluster.runFor(Duration.ofSeconds(4));

        List<Long> stamps = List.of(write(west, WEST), write(yonder, YONDER));
        KnownIssue.expectedToFail(
                "the stamps", () -> assertThat(stamps).as("the stamps").isSorted());
    }

    @Test
    void aRebootBesideADeadNodeOfThreeNeedsNoOperator() {
        TestCluster three = TestCluster.of(3);
        three.put("k", "old");
        TestNode running = three.withId(1);
        TestNode rebooted = three.withId(2);
        three.withId(3).cutPower();
        three.runFor(Duration.ofSeconds(10));
        rebooted.cutPower();
        rebooted.start();

        showThatWritesWaitForNode3(three, running);
    }

    @Test
    void aPowerCutAfterWhichOneNodeOfThreeStaysOffNeedsNoOperator() {
        TestCluster three = TestCluster.of(3);
        three.put("k", "old");
        List<TestNode> returning = List.of(three.withId(1), three.withId(2));
        three.nodes.forEach(TestNode::cutPower);
        returning.forEach(TestNode::start);
        three.runFor(Duration.ofSeconds(30));

        showThatWritesWaitForNode3(three, returning.getFirst());
    }

    private static void showThatWritesWaitForNode3(TestCluster three, TestNode running) {
        CompletableFuture<Long> write = three.newClient(running).put(WEST, new byte[0]);
        three.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(() -> three.result(three.send(running, new Admin.GetStatus())))
                .hasMessageContaining("node lost");
        three.result(three.send(running, new Admin.DeclareLost(3)));
        assertThat(three.result(three.newClient(running).get(Key.of("k"))).isLive())
                .isTrue();
        KnownIssue.expectedToFail(
                "the write", () -> assertThat(write).as("the write").isCompleted());
    }

    @Test
    void aRebootInAPartitionSlowsNoWriteOfTheMajority() {
        cutOffYonder();
        cluster.withId(4).kill();
        cluster.withId(4).disk.forgetClock();
        cluster.withId(4).start();
        cluster.runFor(Duration.ofMinutes(3));

        Duration took = timeToWrite(west, WEST);
        KnownIssue.expectedToFail(
                "a write's time", () -> assertThat(took).as("a write's time").isLessThan(QUICK));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void statusNamesThatWaitAndStartingTheNodesEndsIt(boolean withEmptyDisks) {
        List<TestNode> absent = Stream.of(5, 6, 7).map(cluster::withId).toList();
        Stream.of(5, 6, 7, 4).map(cluster::withId).forEach(node -> {
            node.kill();
            node.disk.forgetClock();
        });
        cluster.withId(4).start();
        cluster.runFor(Duration.ofSeconds(50));

        assertThat(cluster.status().warnings())
                .anyMatch(
                        warning -> warning.matches("writes .* wait .* nodes \\[5, 6, 7] do not answer.*Start them.*"));
        for (TestNode node : absent) {
            node.disk = withEmptyDisks ? TestNode.emptyDisk() : node.disk;
            node.start();
        }
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(uncertainty(west)).isLessThan(QUICK);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("cluster time"));
    }

    @Test
    void aTimelineThatHasTooFewClocksLeftIsOutlived() {
        cutOffYonder();
        cluster.withId(4).kill();
        cluster.withId(4).disk.forgetClock();
        cluster.withId(4).start();
        cluster.runFor(Duration.ofMinutes(5));
        long before = write(yonder, YONDER);
        mistakeYonderForLost();

        cluster.simulator.await(
                "the majority to keep time again",
                Timelines.HOLDOVER,
                () -> uncertainty(west).compareTo(QUICK) < 0);

        assertThat(clock(yonder).mayStampWrites()).isFalse();
        assertThat(cluster.put("west", "again")).isGreaterThan(before);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aMajorityNeedsNoOperatorOnceTheHoldoverHasEnded(int rebooted) {
        cutOffYonder();
        for (TestNode node :
                Stream.of(4, 3, 2, 1).limit(rebooted).map(cluster::withId).toList()) {
            node.kill();
            node.disk.forgetClock();
            node.start();
        }
        cluster.runFor(Timelines.HOLDOVER.plusMinutes(3));
        CompletableFuture<Long> write = cluster.newClient(west).put(WEST, new byte[0]);
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(clock(yonder).mayStampWrites()).isFalse();
        mistakeYonderForLost();
        assertThat(cluster.put("west", "again")).isPositive();
        String reason = "the write before the operator's word";
        KnownIssue.expectedToFail(reason, () -> assertThat(write).as(reason).isCompleted());
    }

    /** The nodes save the time every 15 s, so one of these power cuts comes long after that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10})
    void aWriteDuringTheReplayOfASplitIsStampedAboveThoseOfTheNewHalf(int secondsLater) {
        TestCluster three = TestCluster.of(3);
        three.set("placement.balance", "off");
        // Comparisons would log later times in the other ranges.
        three.set("replication.check-rate", "16KiB");
        three.call(new Admin.SplitRanges(List.of(WEST)));
        three.runFor(Duration.ofSeconds(5 + secondsLater));
        long parent = three.ranges().getFirst().id();
        for (TestNode node : three.nodes) {
            node.disk.store().flush();
            node.stall("flush", Duration.ofHours(1));
            node.disk.replayAllAtNextStart(range -> Duration.ofSeconds(range == parent ? 30 : 0));
        }
        three.call(new Admin.SplitRanges(List.of(Key.of("half"))));
        long confirmed = 0;
        for (int second = 0; second < 14; second++) {
            three.runFor(Duration.ofSeconds(1));
            confirmed = three.put("half", "order");
        }

        three.nodes.forEach(TestNode::cutPower);
        for (TestNode node : three.nodes) {
            node.machine.setWallError(Duration.ofMinutes(-1));
            node.start();
        }
        three.runFor(Duration.ofSeconds(2));

        // A new client has seen no timestamp.
        long stamp = three.result(three.newClient(three.nodes.getFirst()).put(WEST, new byte[0]));
        assertThat(stamp).isGreaterThan(confirmed);
    }

    /** As a timeline leaves it that was started at the same time as the present one, by other wall clocks. */
    @Test
    void timeCatchesUpWithALogThatIsFarAhead() {
        long ahead = west.node.now() + Duration.ofHours(1).toNanos();
        clock(west).stampAbove(ahead);
        send(west, attempt(west, WEST, List.of()));

        cluster.runFor(Duration.ofSeconds(3));

        assertThat(write(yonder, YONDER)).isGreaterThan(ahead);
        assertOrderBothWays();
    }

    private void cutOffYonder() {
        for (int inside = 5; inside <= 7; inside++) {
            for (int outside = 1; outside <= 4; outside++) {
                cluster.simulator.network().block(cluster.withId(inside).machine, cluster.withId(outside).machine);
                cluster.simulator.network().block(cluster.withId(outside).machine, cluster.withId(inside).machine);
            }
        }
    }

    /** The others cannot rule out that one of them is a copy, so they need this word. That it is wrong must do no harm. */
    private void mistakeYonderForLost() {
        Stream.of(5, 6, 7).forEach(id -> cluster.send(west, new Admin.DeclareLost(id)));
    }

    private void assertOrderBothWays() {
        assertThat(List.of(write(west, WEST), write(yonder, YONDER), write(west, WEST), write(yonder, YONDER)))
                .isSorted();
    }

    private Duration timeToWrite(TestNode node, Key key) {
        long startNanos = cluster.simulator.nowNanos();
        write(node, key);
        return Duration.ofNanos(cluster.simulator.nowNanos() - startNanos);
    }

    private long write(TestNode node, Key key) {
        return ((Response.Written) cluster.result(send(node, attempt(node, key, List.of())))).timestamp();
    }

    private Request.Attempt attempt(TestNode node, Key key, List<Condition> conditions) {
        Write write = new Write(conditions, List.of(Step.put(key, new byte[1])), false);
        return new Request.Attempt(++sessions, 1, 0, node.node.now(), 0, new long[0], write);
    }

    private static CompletableFuture<Response> send(TestNode node, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        node.node.ranges().serve(request, response::complete);
        return response;
    }

    private static Duration uncertainty(TestNode node) {
        return Duration.ofNanos(clock(node).uncertaintyNanos());
    }

    private static ClusterClock clock(TestNode node) {
        return node.node.ranges().timelines().clock();
    }
}
