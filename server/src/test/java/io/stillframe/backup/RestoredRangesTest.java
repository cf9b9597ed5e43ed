package io.stillframe.backup;

import static io.stillframe.backup.api.JobCalls.NEWEST;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster has to carry its source's load at once, so it is divided as that was. */
class RestoredRangesTest extends ClusterFixture {
    private static final int KEYS = 600;

    private final TestCluster target = anotherCluster("b", 3);

    @BeforeEach
    void backUp() {
        cluster.splitEvery(KEYS, 10);
        cluster.load(KEYS, 100);
        cluster.completed(cluster.startFull());
    }

    @Test
    void theOperatorsRangesComeBackWithTheirLeasesSpreadAndAreNotMergedAway() {
        cluster.write(List.of(TestCluster.key(5)), 50);
        cluster.completed(cluster.startIncremental());
        target.set("range.merge-after", "1s");

        target.completed(target.startRestore(NEWEST, ""));
        pass(3);
        assertThat(rangesOf(target).stream().collect(groupingBy(Admin.RangeInfo::leader, counting())))
                .hasSize(3)
                .allSatisfy((_, leases) -> assertThat(leases).isBetween(10L, 30L));
        pass(60);

        assertThat(startsOf(target)).hasSize(60).isEqualTo(startsOf(cluster));
        assertThat(Acknowledged.withoutTimestamps(target.contents()))
                .isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    @Test
    void aStandbyFollowsInFewRangesAndGetsTheRestWhenPromotedWithoutItsCollection() {
        JobInfo standby = target.startStandby();
        pass(10);
        assertThat(startsOf(target)).hasSizeLessThan(40);
        TestNode coordinator = target.coordinator();
        coordinator.cutPower();
        pass(10);
        coordinator.start();
        pass(10);
        beginOutage();

        target.call(new JobCalls.PromoteJob(standby.job(), true));
        target.completed(standby);

        assertThat(startsOf(target)).isEqualTo(startsOf(cluster));
    }

    @Test
    void pinsComeBackAlthoughRangesAreOutOfReachAsTheRestoreEnds() {
        TestCluster large = anotherCluster("c", 7);
        List<Integer> voters = large.status().metaVoters();
        List<TestNode> others =
                large.nodes.stream().filter(node -> !voters.contains(node.id())).toList();
        AtomicBoolean pinning = new AtomicBoolean();
        JobInfo restore = large.untilWaitingFor(large.startStandby(), "next backup");
        cluster.nodes.forEach(TestNode::cutPower);
        simulator
                .network()
                .watchFrames((_, frame) ->
                        pinning.compareAndSet(false, new String(frame, ISO_8859_1).contains("\"pinned\":true")));
        large.call(new JobCalls.PromoteJob(restore.job(), true));
        simulator.await("the first pin", Duration.ofMinutes(1), pinning::get);
        others.forEach(node -> node.process().pause(Duration.ofSeconds(60).toNanos()));
        pass(50);
        large.completed(restore);
        pass(60);

        assertThat(rangesOf(large).stream().filter(Admin.RangeInfo::pinned).count())
                .isEqualTo(KEYS / 10 - 1);

        large.call(new Admin.MergeRanges(TestCluster.key(10)));
        pass(60);
        assertThat(startsOf(large)).doesNotContain(TestCluster.key(10));
    }

    @Test
    void aPrefixBringsOnlyTheRangesWithinIt() {
        target.completed(target.startRestore(NEWEST, "key/001"));

        assertThat(startsOf(target))
                .contains(TestCluster.key(110), TestCluster.key(190))
                .doesNotContain(TestCluster.key(90), TestCluster.key(210));
    }

    @Test
    void restoredRowsDoNotMakeARangeLookBusy() {
        cluster.load(KEYS, 40_000);
        cluster.completed(cluster.startFull());
        target.set("restore.rate", "1MiB");

        target.until(target.startRestore(NEWEST, ""), shown -> shown.doneBytes() > 10 << 20);

        assertThat(rangesOf(target)).anyMatch(range -> range.bytes() > 100_000);
        assertThat(rangesOf(target)).allMatch(range -> range.requestsPerSecond() < 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rangesMergeOnlyOnceTheirRowsHaveCome(boolean online) {
        TestCluster fresh = cluster.replace(new Admin.InitForRestore());
        fresh.set("restore.rate", "1KiB");
        JobCalls.RestoreCluster order =
                new JobCalls.RestoreCluster(fresh.newRequestId(), TestCluster.URI, null, NEWEST, null, false);
        fresh.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        JobInfo job = fresh.untilWaitingFor(
                online ? fresh.call(new JobCalls.RestoreOnline(order)) : fresh.call(order), ": the collection");
        fresh.call(new JobCalls.PauseJob(job.job()));
        pass(1);
        fresh.nodes.forEach(TestNode::release);
        List<Key> made = startsOf(fresh);
        assertThat(rangesOf(fresh).stream().filter(range -> !range.pinned())).hasSizeGreaterThan(3);

        fresh.set("range.merge-after", "1s");
        pass(60);
        assertThat(startsOf(fresh)).isEqualTo(made);

        fresh.set("restore.rate", "unlimited");
        fresh.call(new JobCalls.ResumeJob(job.job()));
        fresh.completed(job);
        pass(60);
        assertThat(rangesOf(fresh))
                .allMatch(range -> range.pinned() || range.start().isEmpty());
    }

    private static List<Key> startsOf(TestCluster some) {
        return rangesOf(some).stream().map(Admin.RangeInfo::start).toList();
    }

    private static List<Admin.RangeInfo> rangesOf(TestCluster some) {
        return some.call(new Admin.ListRanges(Key.EMPTY)).ranges();
    }
}
