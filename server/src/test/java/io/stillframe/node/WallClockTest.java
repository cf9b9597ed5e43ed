package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.UnsettledPeriod;
import io.stillframe.range.Ranges;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How cluster time follows the wall clocks, and when it does not. */
class WallClockTest {
    private static final Duration JUMP = Duration.ofHours(8);

    @Test
    void aJumpThatPassesWithinTenMinutesChangesNothing() {
        TestCluster cluster = threeThatMayJump();
        long old = cluster.put("k", "old");
        cluster.put("k", "new");
        cluster.result(cluster.client().put(Key.of("lease"), new byte[0], Duration.ofMinutes(15)));

        setWallErrors(cluster.nodes, JUMP);
        cluster.runFor(Duration.ofSeconds(590));
        assertThat(cluster.get("lease")).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("8:00:00 ahead"));
        setWallErrors(cluster.nodes, Duration.ZERO);
        cluster.runFor(Duration.ofMinutes(1));

        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofMillis(500));
        assertThat(cluster.result(cluster.client().getAsOf(Key.of("k"), old)).timestamp())
                .isEqualTo(old);
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aRollingRestartDuringAJumpDoesNotLetItIn() {
        TestCluster cluster = threeThatMayJump();
        long before = cluster.put("k", "old");
        setWallErrors(cluster.nodes, JUMP);

        for (TestNode node : cluster.nodes) {
            node.kill();
            node.start();
            cluster.runFor(Duration.ofSeconds(5));
        }

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void aSlowStartDoesNotLeaveTimeBehind() {
        TestCluster cluster = TestCluster.of(3);
        cluster.nodes.forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.nodes.forEach(TestNode::start);
        for (TestNode from : cluster.nodes) {
            cluster.nodes.forEach(
                    to -> cluster.simulator.network().setExtraDelay(from.machine, to.machine, 100_000_000));
        }

        cluster.runFor(Duration.ofSeconds(10));
        cluster.simulator.network().clearExtraDelays();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.put("k", "first");

        // Round trips tell the time only to within one way's delay.
        assertThat(offBy(cluster, cluster.nodes.getLast())).isLessThan(Duration.ofMillis(120));
    }

    @Test
    void oneThatLastsWaitsForTheOperator() {
        TestCluster cluster = TestCluster.of(3);
        cluster.result(cluster.client().put(Key.of("lease"), new byte[0], Duration.ofHours(1)));

        setWallErrors(cluster.nodes, JUMP);
        cluster.runFor(Duration.ofMinutes(11));
        assertThat(cluster.get("lease")).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("clock accept"));

        cluster.call(new Admin.AcceptClocks());
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofMillis(500));
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aRestartOfAllNodesDoesNotLetItIn() {
        TestCluster cluster = TestCluster.of(3);
        long before = cluster.put("k", "old");
        cluster.nodes.forEach(TestNode::kill);
        setWallErrors(cluster.nodes, JUMP);

        startStaggered(cluster, 3);

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void norDoesASlowOneInWhichAMinorityReboots() {
        TestCluster cluster = TestCluster.of(3);
        long before = cluster.put("k", "old");
        cluster.nodes.getFirst().cutPower();
        cluster.nodes.subList(1, 3).forEach(TestNode::kill);
        setWallErrors(cluster.nodes, JUMP);

        cluster.nodes.subList(0, 2).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(15));
        cluster.nodes.getLast().start();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void clocksThatWereGivenUpRefuteOnlyWrongWallClocks() {
        for (Duration error : List.of(Duration.ZERO, JUMP)) {
            TestCluster cluster = TestCluster.of(5);
            cluster.set("clock.max-jump", "2s");
            long before = cluster.put("k", "old");
            cluster.runFor(Duration.ofSeconds(10));
            cluster.nodes.subList(0, 3).forEach(TestNode::kill);
            cluster.nodes.subList(3, 5).forEach(TestNode::cutPower);
            setWallErrors(cluster.nodes, error);

            for (int number : List.of(3, 0, 1, 2, 4)) {
                cluster.nodes.get(number).start();
                cluster.runFor(Duration.ofSeconds(10));
            }

            assertThat(Duration.ofNanos(cluster.put("k", "new") - before))
                    .isBetween(Duration.ofSeconds(59), Duration.ofSeconds(62));
        }
    }

    @Test
    void aSmallJumpForwardThatLastsIsFollowedOnlyIfTheSettingAllowsIt() {
        TestCluster cluster = TestCluster.of(3);

        setWallErrors(cluster.nodes, Duration.ofSeconds(50));
        cluster.runFor(Duration.ofSeconds(610));
        assertThat(offBy(cluster, cluster.nodes.getFirst())).isGreaterThan(Duration.ofSeconds(49));
        cluster.set("clock.max-jump", "1m");
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofMillis(500));
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aJumpBackThatLastsShowsInStatusAndDoesNotExcuseALaterOneForward() {
        TestCluster cluster = threeThatMayJump();
        long before = cluster.put("k", "old");

        setWallErrors(cluster.nodes, JUMP.negated());
        cluster.runFor(Duration.ofMinutes(11));
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("8:00:00 behind"));
        setWallErrors(cluster.nodes, JUMP);
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before))
                .isBetween(Duration.ofMinutes(11), Duration.ofMinutes(12));
    }

    @Test
    void wrongClocksOnAllHoldersOfARangeDoNotMoveALargerCluster() {
        TestCluster cluster = TestCluster.of(9);
        cluster.set("clock.max-jump", "9h");
        List<Integer> holders = cluster.ranges().getFirst().replicas();

        setWallErrors(holders.stream().map(cluster::withId).toList(), JUMP);
        cluster.runFor(Duration.ofMinutes(11));

        TestNode right = cluster.nodes.stream()
                .filter(node -> !holders.contains(node.id()))
                .findFirst()
                .orElseThrow();
        assertThat(offBy(cluster, right)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void twoFastClocksOfFiveDoNotSetTheTimeOfAStaggeredStart() {
        TestCluster cluster = TestCluster.of(5);
        cluster.set("replication.factor", "5");
        cluster.awaitAllOn(1, 2, 3, 4, 5);
        long old = cluster.put("k", "old");
        cluster.put("k", "new");
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 2), JUMP);
        startStaggered(cluster, 3);

        assertThat(offBy(cluster, cluster.nodes.getLast())).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.result(cluster.client().getAsOf(Key.of("k"), old)).timestamp())
                .isEqualTo(old);
    }

    @Test
    void deadNodesThatHoldNothingDoNotHoldTimeBackAfterAPowerCut() {
        TestCluster cluster = threeLeftOf(6);
        switchOff(cluster);

        startStaggered(cluster, 3);

        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aDeadNodeThatHoldsNothingDoesNotSideWithOneSlowClock() {
        TestCluster cluster = threeLeftOf(4);
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 1), JUMP.negated());
        startStaggered(cluster, 3);

        assertThat(offBy(cluster, cluster.nodes.getLast())).isLessThan(Duration.ofSeconds(1));
    }

    /** The others see what they would if two clocks were fast and that node were late. So time lags, and must say so. */
    @ParameterizedTest
    @ValueSource(longs = {8 * 3600, 40})
    void oneThatDiesInThePowerCutLeavesTimeUnsettledUntilItIsRemoved(long slowSeconds) {
        TestCluster cluster = TestCluster.of(4);
        long before = cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(20));
        switchOff(cluster);
        int dead = cluster.nodes.removeLast().id();
        TestNode right = cluster.nodes.getLast();

        setWallErrors(cluster.nodes.subList(0, 1), Duration.ofSeconds(-slowSeconds));
        startStaggered(cluster, 3);
        long timeOfDay = right.machine.wallNanos();
        cluster.runFor(Duration.ofSeconds(5));
        long later = cluster.put("k", "later");

        assertThat(later).as("a later write's timestamp").isLessThan(timeOfDay);
        assertUnsettled(cluster, before, later, timeOfDay);
        cluster.runFor(Duration.ofMinutes(11));
        assertThat(unsettled(cluster).getLast().isOpen()).isTrue();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("have not confirmed"));

        cluster.call(new Admin.RemoveNode(dead));
        cluster.runFor(Duration.ofSeconds(15));
        assertThat(offBy(cluster, right)).isLessThan(Duration.ofSeconds(1));
        assertUnsettled(cluster, before, later, timeOfDay);
        assertThat(unsettled(cluster)).noneMatch(period -> period.contains(right.machine.wallNanos()));
        assertThat(cluster.status().warnings()).isEmpty();
    }

    /** A machine without a battery comes back with the time at which it stopped, so nothing seems to be amiss. */
    @Test
    void aClockThatAgreesWithTheLagDoesNotSettleIt() {
        TestCluster cluster = TestCluster.of(3);
        cluster.runFor(Duration.ofSeconds(20));
        cluster.put("k", "old");
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 1), Duration.ofSeconds(-40));
        cluster.nodes.subList(0, 2).forEach(TestNode::start);
        cluster.runFor(Duration.ofMinutes(11));

        assertThat(offBy(cluster, cluster.nodes.get(1))).isGreaterThan(Duration.ofSeconds(30));
        assertThat(unsettled(cluster)).singleElement().matches(UnsettledPeriod::isOpen);
    }

    @Test
    void aLagThatNoMetadataLeaderSawIsRecordedToo() {
        TestCluster cluster = TestCluster.of(3);
        long before = cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(20));
        switchOff(cluster);
        long inTheOutage = cluster.nodes.getLast().machine.wallNanos();
        setWallErrors(cluster.nodes.subList(0, 1), JUMP.negated());
        cluster.nodes.subList(0, 2).forEach(TestNode::start);
        cluster.simulator.await("a timeline", Duration.ofSeconds(20), () -> {
            Ranges ranges = cluster.nodes.getFirst().node.ranges();
            return ranges != null && ranges.timelines().standing().measured();
        });
        switchOff(cluster);

        setWallErrors(cluster.nodes, Duration.ZERO);
        startStaggered(cluster, 3);

        assertUnsettled(cluster, before, inTheOutage);
    }

    @Test
    void clocksThatAreSetForwardLeaveTheProbationUnsettled() {
        TestCluster cluster = threeThatMayJump();
        long before = cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(5));

        setWallErrors(cluster.nodes, JUMP);
        cluster.runFor(Duration.ofSeconds(5));
        long timeOfDay = cluster.nodes.getFirst().machine.wallNanos();
        long later = cluster.put("k", "later");
        assertUnsettled(cluster, before, later, timeOfDay);
        cluster.set("history.retention", "1d");
        cluster.runFor(Duration.ofSeconds(615));

        assertUnsettled(cluster, before, later, timeOfDay);
        assertThat(unsettled(cluster)).noneMatch(UnsettledPeriod::isOpen);
    }

    @Test
    void aJumpThatHasPassedLeavesNothingUnsettled() {
        TestCluster cluster = TestCluster.of(3);
        setWallErrors(cluster.nodes, JUMP);
        cluster.runFor(Duration.ofSeconds(5));
        setWallErrors(cluster.nodes, Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(10));

        List<UnsettledPeriod> periods = unsettled(cluster);
        KnownIssue.expectedToFail(
                "the periods", () -> assertThat(periods).as("the periods").isEmpty());
    }

    @Test
    void oneWrongClockAndAnOrdinaryPowerCutUnsettleNothing() {
        TestCluster cluster = TestCluster.of(5);
        cluster.set("replication.factor", "5");
        cluster.awaitAllOn(1, 2, 3, 4, 5);
        setWallErrors(cluster.nodes.subList(4, 5), JUMP.negated());
        cluster.runFor(Duration.ofSeconds(20));
        switchOff(cluster);

        startStaggered(cluster, 3);

        assertThat(unsettled(cluster)).isEmpty();
    }

    /** The attempt that heard all three is held up, and a second one, without a majority of right clocks, runs beside it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void aNodeThatFailsAsTimeIsBeingStartedLeavesNoLagBehind(int secondsLater) {
        TestCluster cluster = TestCluster.of(3);
        TestNode failing = cluster.nodes.getFirst();
        cluster.runFor(Duration.ofSeconds(secondsLater));
        switchOff(cluster);
        setWallErrors(cluster.nodes.subList(2, 3), JUMP.negated());
        cluster.nodes.forEach(TestNode::start);
        cluster.simulator.await("a draft", Duration.ofSeconds(10), () -> {
            Ranges ranges = failing.node.ranges();
            return ranges != null && !ranges.timelines().standing().memberOf().isEmpty();
        });
        failing.cutPower();
        cluster.nodes.forEach(node -> cluster.simulator.network().block(node.machine, failing.machine));
        cluster.runFor(Duration.ofSeconds(8));

        cluster.simulator.network().heal();
        failing.start();
        cluster.runFor(Duration.ofSeconds(10));

        assertThat(offBy(cluster, failing)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void nodesThatCameBackFromTheDeadCountAgainstTwoFastClocks() {
        TestCluster cluster = fiveThatHoldEverything();
        cluster.nodes.subList(3, 5).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(20));
        cluster.nodes.subList(3, 5).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 2), JUMP);
        startStaggered(cluster, 3);

        assertThat(offBy(cluster, cluster.nodes.getLast())).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void twoFastClocksOfFiveDoNotSetTheTimeHoweverLateTheLastNodesAre() {
        TestCluster cluster = fiveThatHoldEverything();
        long before = cluster.put("k", "old");
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 2), JUMP);
        cluster.nodes.subList(0, 3).forEach(TestNode::start);
        cluster.runFor(Duration.ofMinutes(12));

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(14));
    }

    @Test
    void norDoTheyMakeItJumpBesideTwoDeadNodes() {
        TestCluster cluster = fiveThatHoldEverything();
        cluster.nodes.subList(3, 5).forEach(TestNode::kill);
        cluster.runFor(Duration.ofSeconds(20));
        for (TestNode node : cluster.nodes.subList(0, 3)) {
            node.kill();
            node.start();
            cluster.runFor(Duration.ofSeconds(5));
        }

        setWallErrors(cluster.nodes.subList(0, 2), JUMP);
        cluster.runFor(Duration.ofMinutes(12));

        assertThat(offBy(cluster, cluster.nodes.get(2))).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void oneSlowClockOfThreeHoldsTimeBackOnlyUntilTheThirdNodeHasStarted() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("k", "old");
        switchOff(cluster);

        setWallErrors(cluster.nodes.subList(0, 1), JUMP.negated());
        startStaggered(cluster, 2);

        assertThat(offBy(cluster, cluster.nodes.getLast())).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aJumpDoesNotGetInWhileTheNodeThatRunsThroughoutIsCutOff() {
        TestCluster cluster = threeThatMayJump();
        long before = cluster.put("k", "old");
        TestNode running = cluster.nodes.getLast();
        setWallErrors(cluster.nodes, JUMP);

        for (TestNode node : cluster.nodes.subList(0, 2)) {
            cluster.simulator.network().block(node.machine, running.machine);
            cluster.simulator.network().block(running.machine, node.machine);
            node.kill();
        }
        cluster.nodes.subList(0, 2).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));
        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(1));
    }

    @Test
    void aRestartOfAllNodesTakesUpClocksThatWereSetForward() {
        TestCluster cluster = threeThatMayJump();
        cluster.nodes.forEach(TestNode::kill);

        setWallErrors(cluster.nodes, JUMP);
        startStaggered(cluster, 2);

        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aJumpSoonAfterARestartOfAllNodesIsOnProbation() {
        TestCluster cluster = threeThatMayJump();
        long before = cluster.put("k", "old");
        cluster.nodes.forEach(TestNode::kill);
        startStaggered(cluster, 2);

        setWallErrors(cluster.nodes, JUMP);
        cluster.nodes.getFirst().kill();
        cluster.nodes.getFirst().start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(Duration.ofNanos(cluster.put("k", "new") - before)).isLessThan(Duration.ofMinutes(2));
    }

    @Test
    void clocksThatAreAYearAheadAtAStartChangeNothingIfTheyAreSetInTime() {
        assertPassingErrorAtAStartIsIgnored(Duration.ofDays(365));
    }

    @Test
    void norDoClocksThatAreHoursAhead() {
        assertPassingErrorAtAStartIsIgnored(JUMP);
    }

    @Test
    void aLoneNodeDoubtsAnOutageOfAYearThoughItsRangesRunBeforeItsTimekeeper() {
        TestCluster cluster = new TestCluster();
        TestNode node = cluster.add("");
        node.join = List.of(node.address);
        node.singleNode = true;
        node.start();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.call(new Admin.Init());
        cluster.put("k", "old");
        cluster.runFor(Duration.ofSeconds(20));
        switchOff(cluster);
        setWallErrors(cluster.nodes, Duration.ofDays(365));
        node.startOn(node.disk.onLogOpened((_, _) -> node.stall("control", Duration.ofSeconds(1))));
        cluster.runFor(Duration.ofMinutes(2));

        setWallErrors(cluster.nodes, Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(offBy(cluster, node)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void anOutageOfAYearIsBelievedAfterTenMinutes() {
        TestCluster cluster = startedAgainWith(Duration.ofDays(365));
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("off for 8760:0"));

        cluster.runFor(Duration.ofMinutes(9));

        assertThat(offBy(cluster, cluster.nodes.getFirst())).isLessThan(Duration.ofSeconds(1));
    }

    private static void assertPassingErrorAtAStartIsIgnored(Duration error) {
        TestCluster cluster = startedAgainWith(error);
        setWallErrors(cluster.nodes, Duration.ZERO);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(offBy(cluster, cluster.nodes.getFirst()))
                .as("error of cluster time")
                .isLessThan(Duration.ofSeconds(1));
    }

    private static TestCluster startedAgainWith(Duration wallError) {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("k", "old");
        switchOff(cluster);
        setWallErrors(cluster.nodes, wallError);
        cluster.nodes.forEach(TestNode::start);
        cluster.runFor(Duration.ofMinutes(2));
        return cluster;
    }

    private static List<UnsettledPeriod> unsettled(TestCluster cluster) {
        return cluster.call(new Admin.ListUnsettled()).periods();
    }

    private static void assertUnsettled(TestCluster cluster, long settled, long... times) {
        List<UnsettledPeriod> periods = unsettled(cluster);
        assertThat(periods).noneMatch(period -> period.contains(settled));
        for (long time : times) {
            assertThat(periods).anyMatch(period -> period.contains(time));
        }
    }

    private static TestCluster threeThatMayJump() {
        TestCluster cluster = TestCluster.of(3);
        cluster.set("clock.max-jump", "9h");
        return cluster;
    }

    private static TestCluster fiveThatHoldEverything() {
        TestCluster cluster = TestCluster.of(5);
        cluster.set("clock.max-jump", "9h");
        cluster.set("replication.factor", "5");
        cluster.set("replication.dead-after", "10s");
        cluster.awaitAllOn(1, 2, 3, 4, 5);
        return cluster;
    }

    /** The others have died one by one and been repaired away, but not removed. */
    private static TestCluster threeLeftOf(int size) {
        TestCluster cluster = TestCluster.of(size);
        cluster.set("replication.dead-after", "10s");
        for (int dead = size; dead > 3; dead--) {
            TestNode node = cluster.withId(dead);
            node.kill();
            cluster.nodes.remove(node);
            cluster.runFor(Duration.ofSeconds(40));
        }
        cluster.awaitAllOn(1, 2, 3);
        cluster.put("k", "old");
        return cluster;
    }

    private static void switchOff(TestCluster cluster) {
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.disk.forgetClock();
        }
        cluster.runFor(Duration.ofSeconds(40));
    }

    private static void startStaggered(TestCluster cluster, int early) {
        cluster.nodes.subList(0, early).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(15));
        cluster.put("other", "early");
        cluster.nodes.subList(early, cluster.nodes.size()).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(5));
    }

    private static void setWallErrors(List<TestNode> nodes, Duration error) {
        nodes.forEach(node -> node.machine.setWallError(error));
    }

    /** How far a write's timestamp is from the node's wall clock. */
    private static Duration offBy(TestCluster cluster, TestNode node) {
        long timestamp = cluster.put("k", "now");
        return Duration.ofNanos(timestamp - node.machine.wallNanos()).abs();
    }
}
