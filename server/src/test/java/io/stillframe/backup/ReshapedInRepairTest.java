package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of ranges that were split or merged while a node or a client was away. */
class ReshapedInRepairTest extends RepairFixture {
    private List<Version> before;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatMissedASplitKeepsTheLastCopyOfTheRightHalf(boolean leftIsMergedAway) {
        loseTheRightHalfButForAStaleNode(leftIsMergedAway);

        assertRepairLosesNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItAlthoughTheLeftHalfIsMovedToIt(boolean leftIsMergedAway) {
        loseTheRightHalfButForAStaleNode(leftIsMergedAway);
        moveLeftHalfToTheStaleNode();

        assertRepairLosesNothing();
        cluster.until(
                () -> new Admin.ListRanges(key(40)),
                list -> list.ranges().getFirst().replicas().contains(7));
    }

    @Test
    void itKeepsItAlthoughItRestartsWhileItsOwnRangeIsMovedBackToIt() {
        loseTheRightHalfButForAStaleNode(false);
        moveLeftHalfToTheStaleNode();
        TestNode stale = node(7);
        stale.process().kill();
        stale.start();
        pass(15);

        assertRepairLosesNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itKeepsItAlthoughTheLeftHalfNeedsItsVote(boolean losesPowerAfterTheCopy) {
        form(7);
        place(key(40), 5, 6, 7);
        cluster.set("replication.dead-after", "1h");
        before = cluster.contents();
        node(7).process().kill();
        pass(10);
        cluster.call(new Admin.SplitRanges(List.of(key(50))));
        replaceOnlyInTheLeftHalf(6);
        destroy(5, 6);
        node(7).start();
        assertThat(valueOf(key(40))).isNotEmpty();
        if (losesPowerAfterTheCopy) {
            node(7).cutPower();
            node(7).start();
        }
        pass(15);

        assertRepairLosesNothing();
    }

    @Test
    void aNodeThatWasReplacedKeepsTheLastCopyOfTheWholeRange() {
        form(7);
        place(key(40), 5, 6, 7);
        before = cluster.contents();
        node(7).process().kill();
        pass(10);
        cluster.call(new Admin.MoveLease(key(40), 4));
        pass(2);
        assertThat(rangeAt(key(40)).replicas()).containsExactly(4, 5, 6);
        destroy(4, 5, 6);
        node(7).start();
        pass(15);

        assertRepairLosesNothing();
    }

    @Test
    void aNodeThatHasOnlyKeptKeysIsNotRemovedBeforeTheRepair() {
        form(8);
        cluster.set("replication.dead-after", "1h");
        for (int start = 0; start < KEYS; start += 20) {
            place(key(start), 1, 2, 3);
        }
        place(key(40), 6, 7, 8);
        before = cluster.contents();
        cluster.call(new Admin.DrainNode(8, false));
        node(8).process().kill();
        cluster.call(new Admin.MoveLease(key(40), 5));
        cluster.until(
                () -> new Admin.ListRanges(key(40)),
                list -> !list.ranges().getFirst().replicas().contains(8));
        destroy(rangeAt(key(40)).replicas().toArray(Integer[]::new));
        node(8).start();
        pass(15);

        assertThatThrownBy(() -> cluster.call(new Admin.RemoveNode(8))).hasMessageContaining("last copy");
    }

    @Test
    void aCopyOfTheMiddleLeavesBothSidesOfIt() {
        missASplit(false);
        cluster.call(new Admin.SplitRanges(List.of(key(53), key(56))));
        moveOffTheLastNodes(key(53));
        destroy(5, 6);
        node(7).start();
        cluster.call(new Admin.MoveLease(key(53), 7));

        assertThat(node(7).ranges().remnants())
                .map(remnant -> remnant.range().span())
                .contains(new Span(key(50), key(53)), new Span(key(56), key(60)));
        assertRepairLosesNothing();
    }

    @Test
    void oneRemnantServesForTwoLostRangesAroundOneThatLives() {
        missASplit(false);
        cluster.call(new Admin.SplitRanges(List.of(key(53), key(56))));
        moveOffTheLastNodes(key(53));
        destroy(5, 6);
        node(7).start();
        pass(15);

        assertThat(node(7).ranges().remnants())
                .map(remnant -> remnant.range().span())
                .contains(new Span(key(50), key(60)));
        assertRepairLosesNothing();
    }

    @Test
    void aLoggedWriteThatDependsOnTheOtherHalfIsKept() {
        form(7);
        place(key(40), 5, 6, 7);
        Key left = Key.of(key(41) + "count");
        Key right = Key.of(key(51) + "count");
        cluster.await(() -> cluster.client.write(new Write(List.of(), List.of(new Step.Increment(left, 1)), false)));
        Write both = new Write(List.of(), List.of(new Step.Increment(left, 1), new Step.Increment(right, 7)), false);
        cluster.await(() -> cluster.client.write(both.withAnchor(left)));
        pass(1);
        node(7).process().kill();
        pass(10);
        cluster.call(new Admin.SplitRanges(List.of(key(50))));
        moveOffTheLastNodes(key(40));
        destroy(5, 6);
        node(7).start();
        pass(15);
        repair(usual());

        assertThat(valueOf(right)).isEqualTo("7");
    }

    @Test
    void itDeletesItOnceTheRightHalfHasMovedAwayToo() {
        missASplit(false);
        cluster.call(new Admin.MoveLease(key(50), 2));
        node(7).start();
        pass(10);

        assertHasNothingOf(key(50));
    }

    @Test
    void theLeftHalfComesBackOnceTheRightHalfHasMovedAway() {
        missASplit(false);
        cluster.set("replication.dead-after", "1h");
        List<TestNode> others = List.of(node(5), node(6));
        others.forEach(node -> node.process().kill());
        node(7).start();
        pass(15);
        moveLeftHalfToTheStaleNode();
        others.forEach(node -> simulator.network().block(node.process().machine(), machine(7)));
        others.forEach(TestNode::start);
        pass(3);
        node(7).process().pause(Duration.ofSeconds(8).toNanos());
        pass(5);
        cluster.call(new Admin.MoveLease(key(50), 2));
        assertThat(rangeAt(key(50)).replicas()).doesNotContain(7);
        assertThat(rangeAt(key(40)).replicas()).contains(7);
        pass(10);

        assertHasNothingOf(key(50));
        simulator.network().heal();
        pass(30);
        cluster.call(new Admin.MoveLease(key(40), 7));
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRightHalfThatLivesIsCopiedInItsPlace(boolean leftIsMergedAway) {
        missASplit(leftIsMergedAway);
        destroy(5);
        node(7).start();

        cluster.call(new Admin.MoveLease(key(50), 7));
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aRebootedNodeTakesTheRightHalfAlthoughAVoterFromBeforeTheSplitIsDown() {
        missASplit(true, TestNode::cutPower);
        moveOffTheLastNodes(key(0));
        cluster.call(new Admin.DrainNode(6, false));
        cluster.until(
                () -> new Admin.ListRanges(key(50)),
                list -> !list.ranges().getFirst().replicas().contains(6));
        node(6).process().kill();
        node(7).start();

        cluster.call(new Admin.MoveLease(key(50), 7));
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aRebootedNodeThatKeepsTheLastCopyTakesOtherRanges() {
        missASplit(true, TestNode::cutPower);
        moveOffTheLastNodes(key(0));
        destroy(5, 6);
        node(7).start();

        cluster.call(new Admin.MoveLease(key(100), 7));
        assertRepairLosesNothing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTransactionThatWasCutIsNotAppliedAgainAfterAMerge(boolean retryWaitsForALease) {
        form(7);
        Key anchor = Key.of("a");
        Key other = Key.of("z");
        Write both = new Write(List.of(), List.of(new Step.Increment(anchor, 1), new Step.Increment(other, 1)), false)
                .withAnchor(anchor);
        for (int start = 40; start < KEYS; start += 20) {
            cluster.call(new Admin.MergeRanges(key(start)));
        }
        cluster.call(new Admin.MoveLease(anchor, 5));
        SimMachine payer = simulator.newMachine("payer");
        SimProcess process = payer.start();
        AsyncClient client = new AsyncClient(
                process,
                process.newLoop("payer"),
                ClientOptions.of(node(1).address()).withTimeout(Duration.ofSeconds(30)));
        cluster.await(() -> client.write(both));

        simulator.network().block(machine(5), machine(7));
        cluster.nodes.forEach(node -> simulator.network().block(node.process().machine(), payer));
        CompletableFuture<?> unanswered = client.write(both);
        pass(1);
        cluster.nodes.forEach(
                node -> simulator.network().block(payer, node.process().machine()));
        assertThat(valueOf(other)).isEqualTo("2");
        destroy(5, 6);
        repair(usual());
        assertThat(valueOf(anchor)).isEqualTo("1");
        cluster.call(new Admin.MergeRanges(key(20)));
        assertThat(unanswered).isNotDone();
        simulator.network().heal();
        if (retryWaitsForALease) {
            electSlowlyAfter(4);
        }

        assertThatThrownBy(() -> cluster.await(() -> unanswered))
                .isInstanceOfSatisfying(
                        StillframeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN));
        assertThat(valueOf(other)).isEqualTo("2");
    }

    /** A client then knows of a new leader well before that has its lease. */
    private void electSlowlyAfter(int seconds) {
        List<SimMachine> machines =
                cluster.nodes.stream().map(node -> node.process().machine()).toList();
        machines.forEach(from -> machines.forEach(to -> simulator.network().block(from, to)));
        pass(seconds);
        simulator.network().heal();
        machines.forEach(from -> machines.forEach(to -> simulator.network().setExtraDelay(from, to, 80_000_000)));
    }

    private Admin.RangeInfo rangeAt(Key key) {
        return cluster.call(new Admin.ListRanges(key)).ranges().getFirst();
    }

    private String valueOf(Key key) {
        return new String(cluster.await(() -> cluster.client.get(key)).value(), UTF_8);
    }

    /** Node 7 is down while its range is split at key 50, and while the left half leaves it. */
    private void missASplit(boolean leftIsMergedAway) {
        missASplit(leftIsMergedAway, node -> node.process().kill());
    }

    private void missASplit(boolean leftIsMergedAway, Consumer<TestNode> stop) {
        form(7);
        place(key(40), 5, 6, 7);
        before = cluster.contents();
        stop.accept(node(7));
        pass(10);
        cluster.call(new Admin.SplitRanges(List.of(key(50))));
        if (leftIsMergedAway) {
            cluster.call(new Admin.MergeRanges(key(40)));
        } else {
            moveOffTheLastNodes(key(40));
        }
    }

    /** The first move replaces the node that is down. */
    private void moveOffTheLastNodes(Key key) {
        cluster.call(new Admin.MoveLease(key, 4));
        cluster.call(new Admin.MoveLease(key, 1));
        pass(2);
        assertThat(rangeAt(key).replicas()).contains(1, 4).doesNotContain(7);
    }

    private void replaceOnlyInTheLeftHalf(int id) {
        Ranges leader = node(5).ranges();
        cluster.call(new Admin.MoveLease(key(40), 5));
        long range = rangeAt(key(40)).id();
        cluster.await(() -> leader.change(range, new RangeChange.AddReplica(4)));
        pass(5);
        cluster.await(() -> leader.change(range, new RangeChange.RemoveReplica(id, 3)));
        cluster.call(new Admin.MoveLease(key(40), 4));
        assertThat(rangeAt(key(40)).replicas()).containsExactly(4, 5, 7);
    }

    private void assertHasNothingOf(Key key) {
        Stream<Route> replicas =
                cluster.await(node(7).ranges()::replicas).stream().map(ReplicaStatus::route);
        assertThat(Stream.concat(replicas, node(7).ranges().remnants().stream()))
                .map(Route::range)
                .noneMatch(range -> range.holdsKeys() && range.span().contains(key));
    }

    private void loseTheRightHalfButForAStaleNode(boolean leftIsMergedAway) {
        missASplit(leftIsMergedAway);
        destroy(5, 6);
        node(7).start();
        pass(15);
    }

    private void moveLeftHalfToTheStaleNode() {
        cluster.client.call(new Admin.MoveLease(key(40), 7), Duration.ofMinutes(5));
        pass(10);
    }

    private void assertRepairLosesNothing() {
        repair(usual());
        assertThat(cluster.contents()).isEqualTo(before);
    }
}
