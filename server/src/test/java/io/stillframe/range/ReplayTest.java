package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.sim.SimFolder;
import io.stillframe.storage.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes restart with splits and merges that only their logs have, and one range takes long to replay. */
class ReplayTest {
    private static final long FIRST = 2;
    private static final Duration REPLAY = Duration.ofSeconds(8);

    private final TestCluster cluster = new TestCluster();
    private final List<TestNode> nodes = Stream.of(1, 2, 3).map(cluster::node).toList();

    @Test
    void aFrozenRangeWaitsForALeftRangeThatIsNotBornYet() {
        long frozen = splitAndMergeWithoutFlushing();
        RangeDescriptor merged = cluster.descriptor("z");
        restartAllWithSlow(FIRST);

        cluster.run(3_000);
        nodes.forEach(node -> node.ranges.retireIfObsolete(frozen, merged, Span.ALL));
        cluster.run(REPLAY.toMillis());

        assertThat(cluster.get("n")).isEqualTo("left");
        assertThat(cluster.get("z")).isEqualTo("right");
    }

    @Test
    void aRepairDoesNotTakeAFrozenRangeForOneAtRestDuringAReplay() {
        splitAndMergeWithoutFlushing();
        long unborn = cluster.descriptor("z").id();
        restartAllWithSlow(FIRST);
        cluster.cutOff(1);
        cluster.run(3_000);

        RepairPort.Findings found = cluster.await(
                cluster.node(1).ranges.repairs().examine(List.of(Span.ALL.withStart(Key.of("t"))), List.of()));

        assertThat(found.remnants()).singleElement().matches(RepairPort.ReplicaSeen::busy);
        assertThat(found.highestRangeId()).isEqualTo(unborn);
    }

    @Test
    void aWriteThatWasRetriedAfterAMergeIsAppliedOnceAfterALongOutage() {
        cluster.change("", cluster.splitAt("m"));
        long right = cluster.descriptor("z").id();
        flushForTheLastTime();
        Request.Attempt increment = cluster.attempt(new Step.Increment(Key.of("z"), 1));
        cluster.ask(increment);
        cluster.change("", new RangeChange.Merge(Key.of("m")));
        cluster.ask(increment);

        nodes.forEach(TestNode::loseAllThatIsUnflushed);
        cluster.run(40_000);
        nodes.forEach(node -> startWithSlow(node, right, false));
        cluster.run(REPLAY.toMillis());

        assertThat(cluster.get("z")).isEqualTo("1");
    }

    @Test
    void anOldDiskDoesNotOutvoteANodeThatIsReplayingASplit() {
        writeToANewHalfAndRollNode1Back();
        startWithSlow(cluster.node(2), FIRST, false);
        cluster.node(1).start(List.of(), true);
        cluster.run(REPLAY.toMillis());

        assertThat(cluster.get("z")).isEqualTo("new");
    }

    @Test
    void aDiskStaysInDoubtUntilItsUnbornRangesHaveCaughtUp() {
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        cluster.put("z", "v");
        cluster.run(500);
        TestNode node = cluster.node(3);
        node.loseAllThatIsUnflushed();
        startWithSlow(node, FIRST, true);

        cluster.run(REPLAY.toMillis() - 1_000);
        assertThat(node.isPastDoubt()).isFalse();
        cluster.await("the end of the doubt", node::isPastDoubt);
    }

    @Test
    void aSurveyCountsTheTimestampsAndMembersOfAnUnbornRange() {
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        cluster.addVoter("z", 4);
        cluster.run(5_000);
        long confirmed = cluster.put("z", "v");
        TestNode node = cluster.node(1);
        cluster.cutOff(1);
        node.loseAllThatIsUnflushed();
        node.machine.setWallError(Duration.ofMinutes(-1));
        startWithSlow(node, FIRST, false);

        TimelinePort.Survey survey = cluster.await(node.ranges.timelines().survey(List.of()));

        assertThat(survey.highest()).isGreaterThanOrEqualTo(confirmed);
        assertThat(survey.fellows()).contains(4);
    }

    @Test
    void noCopyIsOfferedForARangeThatIsAboutToBeBorn() {
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        cluster.run(500);
        TestNode node = cluster.node(3);
        node.loseAllThatIsUnflushed();
        cluster.put("z", "v");
        List<PeerMessage> offers = new ArrayList<>();
        cluster.lose((_, message) -> message instanceof PeerMessage.CopyOffer && offers.add(message));

        startWithSlow(node, FIRST, false);
        cluster.run(REPLAY.toMillis());

        assertThat(offers).isEmpty();
        cluster.await("the write", () -> node.store.latest(Key.of("z")).value() != null);
    }

    @Test
    void aReplicaThatIsBornAfterItsNodeAskedForACopyKeepsItsData() {
        List<PeerMessage> offers = new ArrayList<>();
        BiPredicate<Integer, PeerMessage> isOffer =
                (_, message) -> message instanceof PeerMessage.CopyOffer && offers.add(message);
        cluster.lose(isOffer.or((to, message) ->
                to == 3 && message instanceof PeerMessage.ForRaft(long id, RaftMessage.Append _) && id == FIRST));
        cluster.change("", cluster.splitAt("m"));
        long half = cluster.descriptor("z").id();
        cluster.put("z", "v");
        cluster.await("an offer", () -> !offers.isEmpty());
        cluster.lose(isOffer);
        TestNode late = cluster.node(3);
        while (cluster.await(late.ranges.replicas()).stream()
                .noneMatch(replica -> replica.route().range().id() == half)) {
            cluster.run(10);
        }
        List<PeerMessage> parts = new ArrayList<>();

        cluster.lose((_, message) -> message instanceof PeerMessage.CopyStep && parts.add(message));
        cluster.run(10_000);

        assertThat(parts).isEmpty();
        assertThat(late.store.latest(Key.of("z")).value()).isNotNull();
    }

    @Test
    void aRangeIsCopiedIfItsParentIsDiscardedBeforeItIsBorn() {
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        cluster.put("z", "v");
        cluster.run(500);
        TestNode node = cluster.node(3);
        node.loseAllThatIsUnflushed();
        startWithSlow(node, FIRST, true);

        node.ranges.discardData(FIRST);

        cluster.await("a copy", () -> node.store.latest(Key.of("z")).value() != null);
        cluster.await("the end of the doubt", node::isPastDoubt);
    }

    @Test
    void anOldDiskStaysInDoubtThroughARestartWhileItsUnbornRangeIsCopied() {
        long half = writeToANewHalfAndRollNode1Back();
        TestNode old = cluster.node(1);
        BiPredicate<Integer, PeerMessage> catchesUpNode3 = (to, message) ->
                to == 3 && message instanceof PeerMessage.ForRaft(long id, RaftMessage.Append _) && id == half;
        cluster.lose(catchesUpNode3.or(
                (_, message) -> message instanceof PeerMessage.CopyOffer offer && offer.rangeId() == half));
        cluster.node(2).start(List.of(), false);
        startWithSlow(old, FIRST, true);
        old.ranges.discardData(FIRST);
        cluster.run(2 * REPLAY.toMillis());
        cluster.lose(catchesUpNode3.or((_, message) -> message instanceof PeerMessage.CopyStep));
        cluster.run(60_000);

        cluster.cutOff(2);
        old.store.flush();
        old.losePower();
        old.start(List.of(), !old.vouchedFor);
        cluster.lose((_, _) -> false);
        cluster.run(20_000);
        cluster.heal();

        assertThat(cluster.get("z")).isEqualTo("new");
        cluster.await("the end of the doubt", old::isPastDoubt);
    }

    @Test
    void aLeftRangeThatCannotMergeKeepsItsKeysUntilACopyIsOffered() {
        long frozen = splitAndMergeWithoutFlushing();
        TestNode node = cluster.node(3);
        cluster.cutOff(3);
        node.loseAllThatIsUnflushed();
        startWithSlow(node, FIRST, false);
        node.ranges.discardData(frozen);
        cluster.run(2 * REPLAY.toMillis());

        assertThat(node.store.latest(Key.of("n")).value()).asString().isEqualTo("left");
        assertThat(node.store.latest(Key.of("z")).value()).isNull();
        cluster.heal();
        cluster.await("a copy", () -> node.store.latest(Key.of("z")).value() != null);
    }

    /** The first range's new half takes its right neighbour in. Returns that neighbour's id. */
    private long splitAndMergeWithoutFlushing() {
        cluster.change("", cluster.splitAt("t"));
        long right = cluster.descriptor("z").id();
        cluster.put("n", "left");
        cluster.put("z", "right");
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        cluster.change("n", new RangeChange.Merge(Key.of("t")));
        cluster.run(500);
        return right;
    }

    /** Leaves nodes 1 and 2 off. Only node 2's log has the write. Returns the new half's id. */
    private long writeToANewHalfAndRollNode1Back() {
        flushForTheLastTime();
        cluster.change("", cluster.splitAt("m"));
        long half = cluster.descriptor("z").id();
        cluster.put("z", "old");
        cluster.run(500);
        cluster.cutOff(3);
        TestNode node = cluster.node(1);
        SimFolder oldLog = node.logFolder.copy();
        MemoryDisk oldStore = node.storeDisk.copy();
        cluster.put("z", "new");
        node.losePower();
        cluster.node(2).loseAllThatIsUnflushed();
        node.logFolder = oldLog;
        node.storeDisk = oldStore;
        cluster.run(100);
        cluster.heal();
        return half;
    }

    private void flushForTheLastTime() {
        cluster.run(5_000);
        for (TestNode node : nodes) {
            node.store.flush();
            node.process.stall("flush", Duration.ofHours(1).toNanos());
        }
    }

    private void restartAllWithSlow(long rangeId) {
        nodes.forEach(TestNode::loseAllThatIsUnflushed);
        nodes.forEach(node -> startWithSlow(node, rangeId, false));
    }

    private static void startWithSlow(TestNode node, long rangeId, boolean diskInDoubt) {
        node.replayDelay = id -> id == rangeId ? REPLAY : Duration.ZERO;
        node.start(List.of(), diskInDoubt);
    }
}
