package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.client.AsyncClient;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.NowIn;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.Ranges;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer rests on a guess at the time, and a time that a client has seen never comes again. */
class TimeAfterOutageTest {
    private static final Duration OUTAGE = Duration.ofMinutes(1);
    private static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final Key KEY = Key.of("k");
    private static final Key YONDER = Key.of("yonder");
    private static final Span OF_KEY = new Span(KEY, KEY.next());
    private static final Write PAYMENT = new Write(List.of(), List.of(Step.put(KEY, new byte[1])), false);

    private final TestCluster cluster = TestCluster.of(4);
    private final TestNode fourth = cluster.withId(4);

    /** After a power cut, the key's range and the metadata group get leaders without the fourth node, but no time. */
    @BeforeEach
    void giveTheFourthNodeOneRange() {
        cluster.set("placement.balance", "off");
        cluster.set("replication.check-rate", "16KiB");
        cluster.call(new Admin.SplitRanges(List.of(YONDER)));
        cluster.place(YONDER, List.of(4));
        cluster.place(KEY, List.of(1, 2, 3));
    }

    @Test
    void aScanShowsNoKeyThatExpiredInTheOutage() {
        cluster.result(cluster.client().put(KEY, new byte[1], OUTAGE.dividedBy(2)));
        comeBackWithoutTime();

        assertThat(onceTheFourthIsBack(cluster.client().scan(OF_KEY, 10)).rows())
                .isEmpty();
    }

    @Test
    void nowIsNotFromBeforeTheOutage() {
        long end = comeBackWithoutTime();

        Now.Reply now = onceTheFourthIsBack(cluster.send(cluster.withId(1), new NowIn(OF_KEY))
                .exceptionallyCompose(_ -> cluster.send(cluster.withId(1), new Now())));

        assertThat(now.timestamp()).isGreaterThan(end);
    }

    @Test
    void aFreshWatchOfAnAbsentKeyHolds() {
        cluster.set("history.retention", "20s");
        long end = comeBackWithoutTime();

        long since = onceTheFourthIsBack(cluster.client().now(OF_KEY));
        assertThat(since).isGreaterThan(end);
        cluster.runFor(Duration.ofSeconds(2));

        Write watching = PAYMENT.withConditions(List.of(new Condition.UnchangedSince(KEY, since)));
        assertThat(cluster.result(cluster.client().write(watching)).applied()).isTrue();
    }

    @Test
    void aTimeInTheOutageIsNotTakenForTheFuture() {
        long written = cluster.put("k", "old");
        long end = comeBackWithoutTime();

        assertThat(onceTheFourthIsBack(cluster.client().getAsOf(KEY, end - SECOND))
                        .timestamp())
                .isEqualTo(written);
    }

    @Test
    void aGetNeedsNoTime() {
        cluster.put("k", "old");
        comeBackWithoutTime();

        assertThat(cluster.get("k")).isEqualTo("old");
    }

    @Test
    void aGetThatHasToLookForItsLeaderNeedsNoTime() {
        long written = cluster.put("k", "old");
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.runFor(OUTAGE);

        CompletableFuture<Version> get = cluster.client().get(KEY);
        cluster.nodes.stream().filter(node -> node != fourth).forEach(TestNode::start);

        assertThat(cluster.result(get).timestamp()).isEqualTo(written);
        assertThat(cluster.clocksOfWriters()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nowDoesNotWaitForARangeThatFullDisksHaveStopped(boolean ofAllNodes) {
        TestCluster three = TestCluster.of(3);
        three.fill(2);

        assertTellsTheTimeBesideAStuckDelete(three, ofAllNodes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nowDoesNotWaitThoughFullDisksHaveStoppedEveryRange(boolean ofAllNodes) {
        assertTellsTheTimeBesideAStuckDelete(TestCluster.of(3), ofAllNodes);
    }

    @Test
    void norDoesItWhereTheMetadataGroupHasOtherVoters() {
        TestCluster five = TestCluster.of(5);
        five.place(
                KEY,
                Stream.of(3, 4, 0).map(number -> five.nodes.get(number).id()).toList());

        assertTellsTheTimeBesideAStuckDelete(five, false);

        five.runFor(Duration.ofSeconds(5));
        long shown = five.result(five.client().now(OF_KEY));
        // The leader's own log has the time, so it stays off.
        TestNode leader = five.nodes.removeFirst();
        int lost = leader.id();
        leader.cutPower();
        five.nodes.forEach(TestNode::cutPower);
        five.nodes.forEach(node -> node.machine.setWallError(Duration.ofHours(-1)));
        five.nodes.forEach(TestNode::start);
        five.runFor(Duration.ofMillis(500));
        five.send(five.nodes.getFirst(), new Admin.DeclareLost(lost));
        five.eventually("cluster time", () -> !five.clocksOfWriters().isEmpty());
        assertThat(five.clocksOfWriters()).allMatch(clock -> clock.stamp() > shown);
    }

    @Test
    void noJobOrScheduleIsDatedBeforeTheOutage() {
        comeBackWithoutTime();

        assertThatThrownBy(() -> cluster.call(new JobCalls.StartFingerprint(1, JobCalls.NEWEST)))
                .hasMessageContaining("does not know cluster time");
        assertThatThrownBy(() -> cluster.call(new ScheduleCalls.CreateSchedule(2, "/backups", null, "@daily", null, 0)))
                .hasMessageContaining("does not know cluster time");
    }

    @Test
    void aScheduleWaitsForTheTime() {
        cluster.call(new ScheduleCalls.CreateSchedule(1, "/backups", null, "*/5 * * * * *", null, 0));
        cluster.runFor(Duration.ofSeconds(7));
        int before = jobs().size();
        long end = comeBackWithoutTime();

        fourth.start();
        cluster.eventually("a run", () -> jobs().size() > before);

        assertThat(jobs()).filteredOn(job -> job.startedAt() < end).hasSize(before);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("skipped"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadlineThatWasSeenToPassStaysPassedThoughClocksStartSlow(boolean ofAllNodes) {
        cluster.runFor(Duration.ofSeconds(25));
        long deadline = now(ofAllNodes) - 1;

        comeBackWithSlowClocks(cluster);

        assertExpired(PAYMENT.withDeadline(deadline));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadlineThatAFarNodeShowsAsPassedHasPassedOnAllNodes(boolean ofAllNodes) {
        cluster.put("k", "unpaid");
        cluster.moveAway(fourth, Duration.ofMillis(100));
        cluster.runFor(Duration.ofSeconds(60));

        assertExpired(PAYMENT.withDeadline(now(ofAllNodes) - 1));
    }

    @Test
    void alsoIfTheClusterStartsWithoutTheMetadataGroup() {
        TestCluster five = TestCluster.of(5);
        five.set("placement.balance", "off");
        five.set("replication.check-rate", "16KiB");
        TestNode leaseholder = five.place(KEY, List.of(4, 5, 3));
        five.runFor(Duration.ofSeconds(20));
        five.set("history.retention", "2h");
        long shown = five.result(five.newClient(leaseholder).now(OF_KEY));

        List<TestNode> survivors = List.of(five.withId(4), five.withId(5));
        five.nodes.forEach(TestNode::cutPower);
        for (TestNode node : survivors) {
            node.machine.setWallError(Duration.ofHours(-1));
            node.lostNodes = List.of(3);
            node.start();
        }

        assertThat(five.result(five.newClient(survivors.getFirst()).put(KEY, new byte[1])))
                .isGreaterThan(shown);
    }

    @Test
    void aFeedOfQuietKeysMissesNoWriteThoughClocksStartSlow() {
        long from = cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(25));
        ChangePage quiet = cluster.result(cluster.client().changes(OF_KEY, from, 10, Duration.ZERO));

        comeBackWithSlowClocks(cluster);
        long written = cluster.put("k", "new");
        cluster.runFor(Duration.ofSeconds(20));

        ChangePage next = cluster.result(cluster.client().changes(OF_KEY, quiet.cursor(), 10, Duration.ZERO));
        assertThat(next.versions()).extracting(Version::timestamp).containsExactly(written);
    }

    @Test
    void aFeedShowsNoWriteBeforeItsTime() {
        long from = cluster.put("k", "old");
        // As if its bounds were wide.
        fourth.node.ranges().timelines().clock().stampAbove(from + SECOND);
        cluster.newClient(fourth).put(YONDER, new byte[1]);
        cluster.runFor(Duration.ofMillis(100));

        Span span = new Span(YONDER, YONDER.next());
        ChangePage page = cluster.result(cluster.newClient(fourth).changes(span, from, 10, Duration.ofSeconds(5)));

        assertThat(cluster.put("k", "effect"))
                .isGreaterThan(page.versions().getFirst().timestamp());
    }

    @Test
    void aWideFeedStopsOnNodesThatAreCutOff() {
        TestCluster five = TestCluster.of(5);
        five.set("placement.balance", "off");
        // With all ranges, the two would begin a timeline of their own.
        five.call(new Admin.SplitRanges(List.of(KEY)));
        TestNode far = five.place(KEY, List.of(4, 5));
        five.fill(10);
        Span span = new Span(KEY, YONDER);
        AsyncClient consumer = five.newClient(far);
        long from = five.put("k", "old");
        five.result(consumer.changes(span, from, 10, Duration.ZERO));
        for (int near : List.of(1, 2, 3)) {
            for (TestNode beyond : List.of(five.withId(4), far)) {
                five.simulator.network().block(five.withId(near).machine, beyond.machine);
                five.simulator.network().block(beyond.machine, five.withId(near).machine);
            }
        }

        Ranges ranges = Objects.requireNonNull(far.node.ranges());
        five.simulator.await(
                "the cut-off", Duration.ofMinutes(10), ranges.timelines().clock()::isCutOff);
        assertThat(ranges.leaseTime().spans()).anyMatch(led -> led.contains(span));

        assertThatThrownBy(() -> five.result(consumer.changes(span, from, 10, Duration.ZERO)))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    @Test
    void untilAllAreUpgradedAStartOutlastsWhateverTheClocksShowed() {
        TestCluster mixed = mixed();
        long shown = mixed.clocksOfWriters().getFirst().stamp();

        comeBackWithSlowClocks(mixed);

        assertThat(mixed.put("k", "later")).isGreaterThan(shown);
    }

    @Test
    void soDoesAStartThatEndsTheUpgrade() {
        TestCluster mixed = mixed();
        long shown = mixed.clocksOfWriters().getFirst().stamp();
        for (TestNode node : mixed.nodes) {
            node.cutPower();
            node.machine.setWallError(Duration.ofHours(-1));
            node.release = Release.CURRENT;
        }
        mixed.nodes.forEach(TestNode::start);
        // The upgrade ends while this start waits, so the next one knows of that before it asks for the time.
        mixed.runFor(Duration.ofSeconds(3));

        comeBackWithSlowClocks(mixed);

        assertThat(mixed.put("k", "later")).isGreaterThan(shown);
    }

    @Test
    void aStartAfterTheUpgradeOutlastsThatWithoutTheLongWait() {
        TestCluster mixed = mixed();
        long shown = mixed.clocksOfWriters().getFirst().stamp();
        TestNode last = mixed.nodes.getLast();
        last.kill();
        last.release = Release.CURRENT;
        last.start();
        mixed.runFor(Duration.ofSeconds(5));

        restartWithSlowClocks(mixed);
        mixed.runFor(Duration.ofSeconds(10));

        assertThat(mixed.clocksOfWriters()).isNotEmpty().allMatch(clock -> clock.stamp() > shown);
    }

    /** Its third node runs 0.7.0, and its last seconds are on no disk. */
    private static TestCluster mixed() {
        TestCluster mixed = new TestCluster();
        for (int release : List.of(Release.CURRENT, Release.CURRENT, Release.V0_7_0)) {
            mixed.add("").release = release;
        }
        mixed.nodes.forEach(TestNode::start);
        mixed.runFor(Duration.ofSeconds(1));
        mixed.call(new Admin.Init());
        mixed.set("replication.check-rate", "16KiB");
        mixed.runFor(Duration.ofSeconds(27));
        return mixed;
    }

    /** The fourth node's, by a question to all nodes or to one range. */
    private long now(boolean ofAllNodes) {
        Span span = new Span(YONDER, YONDER.next());
        return ofAllNodes
                ? cluster.result(cluster.send(fourth, new NowIn(span))).timestamp()
                : cluster.result(cluster.newClient(fourth).now(span));
    }

    private static void assertTellsTheTimeBesideAStuckDelete(TestCluster tight, boolean ofAllNodes) {
        assertThat(askTheTimeBesideAStuckDelete(tight, ofAllNodes))
                .as("the question for the time")
                .isCompleted();
    }

    private static CompletableFuture<?> askTheTimeBesideAStuckDelete(TestCluster tight, boolean ofAllNodes) {
        tight.set("replication.check-rate", "16KiB");
        tight.nodes.stream().skip(1).forEach(node -> node.disk.use = SimDisk.EXHAUSTED);
        tight.runFor(Duration.ofSeconds(20));
        CompletableFuture<Long> stuck = tight.client().delete(KEY);
        tight.runFor(Duration.ofSeconds(2));

        CompletableFuture<?> now = ofAllNodes
                ? tight.send(tight.nodes.getFirst(), new Now())
                : tight.client().now(OF_KEY);
        tight.runFor(Duration.ofMillis(500));

        assertThat(stuck).isNotDone();
        return now;
    }

    private void assertExpired(Write payment) {
        assertThatThrownBy(() -> cluster.result(cluster.client().write(payment)))
                .isInstanceOfSatisfying(
                        StillframeException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.EXPIRED));
    }

    private List<JobInfo> jobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs();
    }

    /** Returns when the outage ended. */
    private long comeBackWithoutTime() {
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.runFor(OUTAGE);
        long end = fourth.machine.wallNanos();
        cluster.nodes.stream().filter(node -> node != fourth).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.clocksOfWriters()).isEmpty();
        return end;
    }

    private <T> T onceTheFourthIsBack(CompletableFuture<T> answer) {
        cluster.runFor(Duration.ofSeconds(3));
        fourth.start();
        return cluster.result(answer);
    }

    private static void comeBackWithSlowClocks(TestCluster cluster) {
        restartWithSlowClocks(cluster);
        cluster.eventually("cluster time", () -> !cluster.clocksOfWriters().isEmpty());
    }

    private static void restartWithSlowClocks(TestCluster cluster) {
        for (TestNode node : cluster.nodes) {
            node.cutPower();
            node.machine.setWallError(Duration.ofHours(-1));
        }
        cluster.nodes.forEach(TestNode::start);
    }
}
