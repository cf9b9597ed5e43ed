package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.KnownIssue;
import io.stillframe.audit.DifferingReplicas.TrustReplica;
import io.stillframe.audit.DifferingReplicas.TrustUncompared;
import io.stillframe.audit.Mismatches;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's memory goes wrong just before a write that reads it, so that its replica applies that write differently. */
class RunningHashTest {
    private static final Key KEY = Key.of("m/counter");
    private static final Duration SOON = Duration.ofSeconds(2);

    private TestCluster cluster;

    /** By id, which a node does not tell while it starts. */
    private final Map<Integer, TestNode> nodes = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aReplicaThatAppliesAWriteDifferentlyStopsServingAndIsRebuiltWhetherItLeadsOrFollows(int victim) {
        start(3);

        misapplyOn(victim);

        within(SOON, () -> !serves(victim));
        assertThat(cluster.get(KEY.toString())).isEqualTo("11");
        requireRepairOf(victim, "11");
    }

    @Test
    void aWrongReplyCountsThoughNothingWrongIsStored() {
        start(3);
        corrupt(2, "70");

        write(new Step.Set(KEY, bytes("11"), Step.When.ALWAYS, null, true));

        within(SOON, () -> !serves(2));
        requireRepairOf(2, "11");
    }

    @Test
    void aReplicaThatCannotBeSparedServesNothingAlsoAfterARestartWhileTheRangeGoesOn() {
        start(3);
        killNode3AsNode2IsFoundToDiffer();
        cluster.runFor(SOON);

        cluster.withId(2).cutPower();
        nodes.get(2).start();

        for (int i = 0; i < 100; i++) {
            cluster.runFor(Duration.ofMillis(50));
            assertThat(serves(2)).isFalse();
        }
        nodes.get(3).start();
        requireRepairOf(2, "11");
    }

    /** Node 3 may die before the dispute ends, before node 2 is copied, or after that. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 50, 200, 500, 1000, 3000})
    void wheneverTheThirdDiesAReplicaThatHasStoppedServingNeverServesItsWrongValue(int millisLater) {
        start(3);
        misapplyOn(2);
        within(SOON, () -> !serves(2));
        cluster.runFor(Duration.ofMillis(millisLater));
        nodes.get(3).kill();

        for (int i = 0; i < 200; i++) {
            if (i == 40) {
                nodes.get(2).cutPower();
                nodes.get(2).start();
            }
            cluster.runFor(Duration.ofMillis(50));
            assertThat(isSound(2, "71")).as("whether it serves the wrong value").isFalse();
        }
        nodes.get(3).start();
        requireAllToServe("11");
    }

    @Test
    void aSplitPassesTheDifferenceOn() {
        start(3);

        misapplyOn(3);
        cluster.call(new Admin.SplitRanges(List.of(KEY)));

        within(SOON, () -> !serves(3));
        requireRepairOf(3, "11");
    }

    @Test
    void aMergePassesTheDifferenceOn() {
        start(3);
        cluster.call(new Admin.SplitRanges(List.of(KEY)));
        cluster.runFor(Duration.ofSeconds(5));

        misapplyOn(3);
        cluster.call(new Admin.MergeRanges(KEY));

        within(SOON, () -> !serves(3));
        requireRepairOf(3, "11");
    }

    /** Otherwise the copy and the leader would outvote the one replica that is right. */
    @Test
    void aLeaderThatDiffersIsNotCopiedEvenBeforeItIsNoticed() {
        start(5);
        cluster.place(KEY, List.of(3, 2, 1));
        cluster.runFor(Duration.ofSeconds(5));
        List.of(2, 3).forEach(node -> cluster.withId(node).stall("writer", Duration.ofMillis(1500)));

        misapplyOn(1);
        cluster.send(cluster.withId(1), new Admin.MoveLease(KEY, 4));

        for (int i = 0; i < 1_000; i++) {
            cluster.runFor(Duration.ofMillis(10));
            assertThat(valueOn(4)).isNotEqualTo("71");
        }
        assertThat(valueOn(4)).isEqualTo("11");
        assertThat(accused()).containsExactly(1);
    }

    @Test
    void withoutAMajorityTheRangeServesNothingUntilTheThirdReplicaIsBack() {
        start(3);
        cluster.withId(3).kill();
        cluster.runFor(SOON);

        misapplyOn(1);

        within(SOON, () -> !serves(1) && !serves(2));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("differ with no majority"));
        assertThat(cluster.status().unavailableRanges()).isEqualTo(1);
        assertThat(List.of(valueOn(1), valueOn(2))).containsExactly("71", "11");
        CompletableFuture<Version> read = cluster.client().get(KEY);
        cluster.withId(1).cutPower();
        nodes.get(1).start();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(read).isNotCompleted();

        nodes.get(3).start();

        assertThat(cluster.result(read).value()).isEqualTo(bytes("11"));
        requireRepairOf(1, "11");
    }

    /** The leaseholder reports that all keep up before the replica that lost the dispute can report that. */
    @Test
    void aRangeIsNotCalledWholeBetweenTheEndOfItsDisputeAndTheRepair() {
        start(3);
        int leader = cluster.status().metaLeader();
        int wrong = leader % 3 + 1;
        int absent = wrong % 3 + 1;
        cluster.call(new Admin.MoveLease(KEY, leader));
        nodes.get(absent).kill();
        cluster.runFor(SOON);
        misapplyOn(wrong);
        cluster.runFor(Duration.ofSeconds(5));
        nodes.get(wrong).stall("jobs", Duration.ofSeconds(10));

        nodes.get(absent).start();
        within(Duration.ofSeconds(5), () -> !valueOn(absent).equals("10"));
        nodes.get(wrong).stall("control", SOON);

        within(Duration.ofMinutes(1), () -> {
            Admin.Status status = cluster.result(cluster.send(nodes.get(leader), new Admin.GetStatus()));
            return status.underReplicatedRanges() == 0;
        });
        assertThat(valueOn(wrong)).isEqualTo("11");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void whereAllDifferAnOperatorChoosesOne(int right) {
        start(3);
        long range = ranges(1).route(KEY).range().id();
        assertThatThrownBy(() -> cluster.call(new TrustReplica(range, right))).hasMessageContaining("no dispute");
        corrupt(3, "500");
        misapplyOn(3 - right);
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(List.of(1, 2, 3)).noneMatch(this::serves);
        assertThat(List.of(valueOn(1), valueOn(2), valueOn(3))).containsExactlyInAnyOrder("11", "71", "501");

        cluster.call(new TrustReplica(range, right));

        assertThat(cluster.get(KEY.toString())).isEqualTo("11");
        cluster.eventually("both repairs", () -> List.of(1, 2, 3).stream().allMatch(node -> isSound(node, "11")));
        assertThat(accused()).contains(3 - right, 3).doesNotContain(right);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 50, 300})
    void ofSeveralChoicesAtOnceOneHolds(int millisApart) {
        long range = startWithThreeHashes();
        for (TestNode from : cluster.nodes) {
            cluster.nodes.forEach(to -> cluster.simulator
                    .network()
                    .setExtraDelay(
                            from.machine, to.machine, Duration.ofMillis(20).toNanos()));
        }

        Map<Integer, CompletableFuture<?>> choices = new TreeMap<>();
        for (int node : List.of(3, 2, 1)) {
            choices.put(node, cluster.send(nodes.get(node), new TrustReplica(range, node)));
            cluster.runFor(Duration.ofMillis(millisApart));
        }

        cluster.eventually("the answers", () -> choices.values().stream().allMatch(CompletableFuture::isDone));
        choices.values().removeIf(CompletableFuture::isCompletedExceptionally);
        assertThat(choices).hasSize(1);
        int chosen = choices.keySet().iterator().next();
        requireAllToServe(List.of("11", "71", "501").get(chosen - 1));
        assertThat(accused()).doesNotContain(chosen);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noChoicesAmidFaultsCondemnEveryReplicaAndOneMoreAlwaysEndsTheDispute(long seed) {
        long range = startWithThreeHashes();
        Random random = new Random(seed);

        for (int step = 0; step < 30; step++) {
            int id = 1 + random.nextInt(3);
            TestNode node = nodes.get(id);
            switch (node.isUp() ? random.nextInt(8) : -1) {
                case -1 -> node.start();
                case 0 -> node.cutPower();
                case 1, 2 -> cluster.simulator.network().block(node.machine, nodes.get(1 + id % 3).machine);
                case 3 -> cluster.simulator.network().heal();
                default -> cluster.send(node, new TrustReplica(range, id));
            }
            cluster.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(1, 13))));
        }
        cluster.simulator.network().heal();
        cluster.nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(20));

        List<Integer> left = Stream.of(1, 2, 3)
                .filter(node -> !differs(node) && !valueOn(node).isEmpty())
                .toList();
        assertThat(left).isNotEmpty();
        String value = valueOn(left.getFirst());
        if (!serves(left.getFirst())) {
            cluster.call(new TrustReplica(range, left.getFirst()));
        }
        requireAllToServe(value);
    }

    static LongStream seeds() {
        return LongStream.range(0, 10);
    }

    @Test
    void aChoiceHoldsThoughTheLeaseIsWantedElsewhere() {
        long range = startWithThreeHashes();

        cluster.send(nodes.get(3), new TrustReplica(range, 3));
        for (int i = 0; i < 200; i++) {
            ranges(3).change(range, new RangeChange.MoveLease(1));
            cluster.runFor(Duration.ofMillis(5));
        }

        requireAllToServe("501");
    }

    @Test
    void ifTheChosenReplicaIsLostAnotherCanBeChosenThoughItWasSaidToDiffer() {
        long range = startWithThreeHashes();
        cluster.result(cluster.send(nodes.get(3), new TrustReplica(range, 3)));
        within(SOON, () -> differs(1) && differs(2));
        nodes.get(3).kill();
        cluster.runFor(Duration.ofSeconds(20));
        assertThat(List.of(valueOn(1), valueOn(2))).containsExactly("11", "71");

        cluster.result(cluster.send(nodes.get(1), new TrustReplica(range, 1)));

        assertThat(cluster.get(KEY.toString())).isEqualTo("11");
    }

    @Test
    void aReplicaThatAMajorityContradictedCannotBeChosenWhileTheRangeIsServed() {
        start(3);
        long range = ranges(1).route(KEY).range().id();
        killNode3AsNode2IsFoundToDiffer();
        cluster.runFor(SOON);

        assertThatThrownBy(() -> cluster.result(cluster.send(nodes.get(2), new TrustReplica(range, 2))))
                .hasMessageContaining("node 1 leads range " + range);

        assertThat(cluster.get(KEY.toString())).isEqualTo("11");
    }

    /** The range needs that copy to go on at all, and nobody is there to compare the leader with. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyDoesNotRepeatTheErrorOfALeaderThatCannotBeCompared(boolean thirdNeedsACopyToo) {
        start(3);
        long range = ranges(1).route(KEY).range().id();
        leaveNode1AloneWith(() -> misapplyOn(1));

        cluster.runFor(Duration.ofSeconds(10));

        assertThat(valueOn(3)).isEqualTo("11");
        assertThat(List.of(1, 3)).noneMatch(this::serves);
        if (thirdNeedsACopyToo) {
            List.of(1, 3).forEach(node -> nodes.get(node).kill());
            nodes.get(2).start();
            cluster.eventually("the start", () -> ranges(2) != null);
            ranges(2).discardData(range);
            cluster.runFor(SOON);
            List.of(1, 3).forEach(node -> nodes.get(node).start());
            cluster.runFor(Duration.ofSeconds(20));
            assertThat(List.of(1, 2, 3)).noneMatch(this::serves);
            cluster.call(new TrustReplica(range, 3));
        } else {
            nodes.get(2).start();
        }
        requireAllToServe("11");
        assertThat(accused()).containsOnly(1);
    }

    @Test
    void aSoundLeaderThatCannotBeComparedIsCopiedWithoutAnOperator() {
        start(3);

        leaveNode1AloneWith(() -> write(new Step.Increment(KEY, 1)));

        cluster.eventually("the copy", () -> isSound(3, "11"));
        write(new Step.Increment(KEY, 1));
        assertThat(cluster.get(KEY.toString())).isEqualTo("12");
    }

    @Test
    void aLeaderRemembersOverARestartThatItsLastWriteWasCompared() {
        start(3);
        cluster.runFor(Duration.ofSeconds(70));

        leaveNode1AloneWith(() -> nodes.get(1).kill());
        nodes.get(1).start();

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isSound(3, "10")).isTrue();
    }

    @Test
    void aSplitJustBeforeTheRestartLeavesBothHalvesCompared() {
        start(3);
        leaveNode1AloneWith(() -> cluster.result(
                ranges(1).change(ranges(1).route(KEY).range().id(), new RangeChange.Split(KEY, 100, true))));
        nodes.get(1).disk.store().flush();
        nodes.get(1).kill();
        nodes.get(3).kill();
        nodes.get(3).start();
        cluster.eventually("the start", () -> ranges(3) != null);
        cluster.runFor(SOON);
        ranges(3).discardData(ranges(3).route(KEY).range().id());

        nodes.get(1).start();

        cluster.runFor(Duration.ofSeconds(20));
        assertThat(isSound(3, "10")).isTrue();
    }

    @Test
    void aNewMemberDoesNotRepeatTheErrorOfALeaderWhoseFollowerAppliesNothing() {
        start(5);
        cluster.place(KEY, List.of(3, 2, 1));
        cluster.runFor(Duration.ofSeconds(5));
        // Node 3 must not ask for its repair while node 2 still seems alive.
        nodes.get(3).stall("jobs", Duration.ofSeconds(4));
        corrupt(3, "500");
        write(new Step.Increment(KEY, 1));
        within(SOON, () -> !serves(3));
        nodes.get(2).kill();
        cluster.runFor(Duration.ofSeconds(5));
        misapplyOn(1);

        cluster.set("replication.dead-after", "10s");
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(List.of(valueOn(4), valueOn(5))).containsExactlyInAnyOrder("12", "");
        assertThat(serves(1)).isFalse();
    }

    @Test
    void twoNodesOfThreeTakeWritesThoughTheLeaderHasLostItsLastComparedState() {
        restartNode1AloneAfterAWrite();
        CompletableFuture<Long> write = cluster.client().put(KEY, bytes("12"));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(cluster.call(new TrustUncompared(1)).ranges()).hasSize(1);
        assertThat(cluster.put(KEY.toString(), "13")).isPositive();
        String reason = "the write before the operator's word";
        KnownIssue.expectedToFail(reason, () -> assertThat(write).as(reason).isCompleted());
    }

    private void restartNode1AloneAfterAWrite() {
        start(3);
        leaveNode1AloneWith(() -> write(new Step.Increment(KEY, 1)));
        nodes.get(1).disk.store().flush();
        nodes.get(1).kill();
        nodes.get(1).start();
        cluster.runFor(Duration.ofSeconds(30));
    }

    @Test
    void aLeaderThatHasLostItsLastComparedStateIsCopiedOnlyOnAnOperatorsWord() {
        restartNode1AloneAfterAWrite();

        assertThat(valueOn(3)).isEmpty();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("trust --uncompared --node 1"));
        assertThat(cluster.call(new TrustUncompared(1)).ranges()).hasSize(1);
        cluster.eventually("the copy", () -> isSound(3, "11"));
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("--uncompared"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"declared lost", "back with an empty disk", "back without its data"})
    void itNeedsNoWordOnceNoVoterCouldEverConfirmIt(String third) {
        start(3);
        long range = ranges(1).route(KEY).range().id();
        leaveNode1AloneWith(() -> write(new Step.Increment(KEY, 1)));
        nodes.get(1).disk.store().flush();
        nodes.get(1).kill();
        if (third.endsWith("disk")) {
            nodes.get(2).disk = TestNode.emptyDisk();
        }
        if (third.startsWith("back")) {
            nodes.get(2).start();
        }
        if (third.endsWith("data")) {
            cluster.eventually("the start", () -> ranges(2) != null);
            ranges(2).discardData(range);
        }
        cluster.runFor(SOON);
        nodes.get(1).start();
        cluster.runFor(Duration.ofSeconds(10));
        if (third.endsWith("lost")) {
            cluster.call(new Admin.DeclareLost(2));
        }

        cluster.runFor(Duration.ofSeconds(20));

        assertThat(isSound(3, "11")).isTrue();
        assertThat(cluster.get(KEY.toString())).isEqualTo("11");
    }

    @Test
    void butWhileOneCouldItWaitsAndSoItsErrorIsFound() {
        start(3);
        leaveNode1AloneWith(() -> misapplyOn(1));
        nodes.get(1).disk.store().flush();
        nodes.get(1).kill();
        nodes.get(1).start();
        cluster.runFor(Duration.ofMinutes(1));

        nodes.get(2).start();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(List.of(valueOn(1), valueOn(2))).containsExactly("71", "11");
        assertThat(serves(1)).isFalse();
    }

    @Test
    void statusSaysSoIfThatLeavesTheMetadataGroupWithoutALeader() {
        start(3);
        int leader = cluster.status().metaLeader();
        int dead = 1 + leader % 3;
        int empty = 1 + dead % 3;
        List.of(dead, empty).forEach(node -> nodes.get(node).stall("writer", Duration.ofSeconds(1)));
        cluster.set("replication.dead-after", "1h");
        nodes.get(dead).kill();
        ranges(empty).discardData(RangeDescriptor.META_ID);
        nodes.get(leader).disk.store().flush();
        nodes.get(leader).kill();
        nodes.get(leader).start();

        cluster.runFor(Duration.ofSeconds(30));

        assertThatThrownBy(cluster::status).hasMessageContaining("trust --uncompared --node " + leader);
        cluster.call(new TrustUncompared(leader));
        assertThat(cluster.status().metaVoters()).contains(leader, empty);
    }

    private void start(int nodes) {
        cluster = TestCluster.of(nodes);
        prepare();
    }

    /** The nodes hold 11, 71 and 501. Returns the range. */
    private long startWithThreeHashes() {
        start(3);
        corrupt(3, "500");
        misapplyOn(2);
        cluster.runFor(Duration.ofSeconds(5));
        return ranges(1).route(KEY).range().id();
    }

    /** Only node 1 applies what happens. Node 2 then dies, and node 3 needs a copy. */
    private void leaveNode1AloneWith(Runnable event) {
        long range = ranges(1).route(KEY).range().id();
        List.of(2, 3).forEach(node -> nodes.get(node).stall("writer", Duration.ofSeconds(1)));
        event.run();
        nodes.get(2).kill();
        ranges(3).discardData(range);
    }

    /** Node 2 must not ask for its repair while node 3 still seems alive. */
    private void killNode3AsNode2IsFoundToDiffer() {
        nodes.get(2).stall("jobs", Duration.ofSeconds(4));
        misapplyOn(2);
        CompletableFuture<?> export = ranges(2).sealedData().awaitSealed(KEY, Long.MAX_VALUE);
        cluster.simulator.await("node 2 to stop serving", SOON, export::isDone);
        assertThat(serves(2))
                .as("whether it serves once it has refused an export")
                .isFalse();
        cluster.simulator.await("node 2 to be marked", SOON, () -> differs(2));
        nodes.get(3).kill();
        assertThat(serves(2)).isFalse();
    }

    private boolean differs(int node) {
        return !ranges(node).integrity().damage().needs().differing().isEmpty();
    }

    private void requireAllToServe(String value) {
        cluster.eventually("the repairs", () -> List.of(1, 2, 3).stream().allMatch(node -> isSound(node, value)));
        assertThat(cluster.get(KEY.toString())).isEqualTo(value);
    }

    private void prepare() {
        cluster.nodes.forEach(node -> nodes.put(node.id(), node));
        cluster.set("placement.balance", "off");
        cluster.put(KEY.toString(), "10");
        cluster.call(new Admin.MoveLease(KEY, 1));
        cluster.runFor(Duration.ofSeconds(5));
    }

    /** The increment gives 71 there, and 11 elsewhere. */
    private void misapplyOn(int node) {
        corrupt(node, "70");
        write(new Step.Increment(KEY, 1));
    }

    private void corrupt(int node, String value) {
        Store.Batch batch = nodes.get(node).disk.store().batch();
        batch.put(new Version(KEY, batch.latest(KEY).timestamp() + 1, bytes(value)));
        batch.commit();
    }

    private void write(Step step) {
        cluster.result(cluster.client().write(new Write(List.of(), List.of(step), false)));
    }

    private void within(Duration time, BooleanSupplier condition) {
        long deadlineNanos = cluster.simulator.nowNanos() + time.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(cluster.simulator.nowNanos()).as("the time").isLessThan(deadlineNanos);
            cluster.runFor(Duration.ofMillis(10));
        }
    }

    /** Whether it holds the key's lease, or would export it. */
    private boolean serves(int node) {
        Ranges ranges = ranges(node);
        if (ranges == null) {
            return false;
        }
        CompletableFuture<?> sealed = ranges.sealedData().awaitSealed(KEY, 1);
        cluster.runFor(Duration.ofMillis(5));
        return (sealed.isDone() && !sealed.isCompletedExceptionally())
                || ranges.leaseTime().spans().stream().anyMatch(span -> span.contains(KEY));
    }

    private void requireRepairOf(int node, String value) {
        cluster.eventually("the report", () -> !accused().isEmpty());
        cluster.eventually("the repair", () -> List.of(1, 2, 3).stream().allMatch(each -> isSound(each, value)));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(accused()).containsOnly(node);
        assertThat(cluster.status().warnings())
                .isNotEmpty()
                .allMatch(warning -> warning.contains("node " + node + "'s replica"));
    }

    private boolean isSound(int node, String value) {
        return serves(node) && valueOn(node).equals(value);
    }

    private List<Integer> accused() {
        return cluster.call(new Mismatches.ListMismatches()).mismatches().stream()
                .map(Mismatches.Mismatch::node)
                .toList();
    }

    private Ranges ranges(int node) {
        return nodes.get(node).node.ranges();
    }

    private String valueOn(int node) {
        Version version = nodes.get(node).disk.store().latest(KEY);
        return version.isLive() ? new String(version.value(), UTF_8) : "";
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
