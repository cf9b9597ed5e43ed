package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import io.stillframe.runtime.Futures;
import io.stillframe.sim.Scenario;
import io.stillframe.sim.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Entries of a few bytes that each write a large value again. */
class CostlyWritesTest {
    private static final Key KEY = Key.of("large");
    private static final int VALUE_BYTES = 200_000;
    private static final int APPENDS = 300;
    private static final long SMALL_DISK_BYTES = 32 << 20;

    private final TestCluster cluster = TestCluster.of(3);

    @BeforeEach
    void putLargeValue() {
        cluster.set("history.retention", "30s");
        byte[] value = new byte[VALUE_BYTES];
        cluster.simulator.random().nextBytes(value);
        cluster.result(cluster.client().put(KEY, value));
    }

    @Test
    void theyAreRefusedBeforeTheDisksAreFullAndTakenAgainOnceHistoryHasGone() {
        cluster.nodes.forEach(this::shrinkDisk);
        cluster.runFor(Duration.ofSeconds(2));

        List<CompletableFuture<Response.Written>> refused = appendAtOnce().stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .toList();

        assertThat(refused)
                .isNotEmpty()
                .extracting(write -> Futures.codeOf(write.exceptionNow()))
                .containsOnly(ErrorCode.UNAVAILABLE);
        assertThat(cluster.result(cluster.client().get(KEY)).value().length)
                .isEqualTo(VALUE_BYTES + APPENDS - refused.size());
        cluster.runFor(Duration.ofMinutes(1));
        cluster.result(append());
    }

    @Test
    void thoseThatAreChargedTheMostHoldUpNoOtherWrite() {
        cluster.result(cluster.client().put(KEY, new byte[70_000]));
        cluster.nodes.forEach(this::shrinkDisk);
        cluster.runFor(Duration.ofSeconds(2));

        // Meanwhile no room comes free, so the count does not depend on how long the other write takes to arrive.
        cluster.nodes.forEach(node -> node.stall("writer", Duration.ofMillis(300)));

        List<CompletableFuture<Response.Written>> appends =
                Stream.generate(this::append).limit(APPENDS).toList();
        cluster.runFor(Duration.ofMillis(100));
        long other = cluster.result(cluster.newClient(cluster.nodes.getFirst()).put(Key.of("other"), new byte[1]));

        assertThat(appends.stream()
                        .filter(append -> append.isDone() && append.join().timestamp() < other)
                        .count())
                .as("appends that waited for room, and went first all the same")
                .isLessThan(APPENDS / 10);
    }

    @Test
    void thoseOfTinyValuesAreLoggedTogetherOnASmallDisk() {
        cluster.nodes.forEach(this::shrinkDisk);
        cluster.runFor(Duration.ofSeconds(2));
        Key tiny = Key.of("tiny");
        cluster.result(append(tiny));
        cluster.nodes.forEach(node -> node.stall("writer", Duration.ofMillis(500)));

        List<CompletableFuture<Response.Written>> appends =
                Stream.generate(() -> append(tiny)).limit(20).toList();

        long first = cluster.result(appends.getFirst()).timestamp();
        assertThat(cluster.result(appends.getLast()).timestamp() - first)
                .as("the time between their stamps, while none was applied")
                .isLessThan(Duration.ofMillis(250).toNanos());
    }

    @Test
    void aReplicaThatWaitsForRoomIsReportedAndCanLeave() {
        cluster.set("history.retention", "1h");
        TestNode spare = cluster.add("");
        spare.start();
        cluster.awaitServing();
        cluster.place(KEY, List.of(1, 2, 3));
        TestNode tight = cluster.withId(3);
        cluster.call(new Admin.MoveLease(KEY, 1));
        cluster.result(cluster.client().put(KEY, new byte[3 << 20]));
        cluster.runFor(Duration.ofMinutes(2));
        // It is not full, but has less than the value to spare.
        tight.disk.use = new DiskUse(8 << 20, 3 << 20);
        cluster.runFor(Duration.ofSeconds(2));

        cluster.result(append());

        cluster.eventually(
                "the report of a full disk",
                () -> cluster.status().nodes().stream()
                        .anyMatch(node -> node.id() == 3 && node.disk().full()));
        cluster.call(new Admin.DrainNode(3, false));
        cluster.eventually(
                "the end of the replica", () -> !tight.disk.store().latest(KEY).isLive());
        assertThat(spare.disk.store().latest(KEY).isLive()).isTrue();
    }

    @Test
    void aFollowerWithASmallerDiskAppliesThemAsItFindsRoom() {
        cluster.place(KEY, List.of(1, 2, 3));
        shrinkDisk(cluster.withId(1));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(appendAtOnce()).noneMatch(CompletableFuture::isCompletedExceptionally);

        awaitEveryAppendEverywhere();
    }

    /** As 0.7.0 left them: the logs have committed more than the disks can ever hold at once. */
    @Test
    void nodesReplayMoreOfThemThanTheirDisksHold() {
        cluster.runFor(Duration.ofSeconds(5));
        List<SimDisk> before =
                cluster.nodes.stream().map(node -> node.disk.snapshot()).toList();
        cluster.nodes.forEach(node -> node.stall("flush", Duration.ofMinutes(1)));
        assertThat(appendAtOnce()).noneMatch(CompletableFuture::isCompletedExceptionally);

        for (TestNode node : cluster.nodes) {
            node.cutPower();
            node.disk = node.disk.withStoreOf(before.get(cluster.nodes.indexOf(node)));
            shrinkDisk(node);
        }
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();

        awaitEveryAppendEverywhere();
    }

    @Test
    void extremeSizesStayWithinTheDisksAndTheBudgets() {
        assertThat(LongStream.rangeClosed(1, 4).mapToObj(Scenario.COSTS::run))
                .allMatch(run -> run.counts().containsKey("writes that committed"));
    }

    private void awaitEveryAppendEverywhere() {
        cluster.eventually(
                "every append on every node",
                () -> cluster.nodes.stream()
                        .allMatch(node ->
                                node.disk.store().latest(KEY).logicalBytes() == KEY.length() + VALUE_BYTES + APPENDS));
    }

    private List<CompletableFuture<Response.Written>> appendAtOnce() {
        List<CompletableFuture<Response.Written>> writes =
                Stream.generate(this::append).limit(APPENDS).toList();
        cluster.simulator.await(
                "the answers", Duration.ofMinutes(1), () -> writes.stream().allMatch(CompletableFuture::isDone));
        return writes;
    }

    private CompletableFuture<Response.Written> append() {
        return append(KEY);
    }

    private CompletableFuture<Response.Written> append(Key key) {
        return cluster.client().write(new Write(List.of(), List.of(new Step.Append(key, new byte[1])), false));
    }

    private void shrinkDisk(TestNode node) {
        node.disk.capacityBytes = SMALL_DISK_BYTES;
        watch(node.disk);
    }

    private void watch(SimDisk disk) {
        assertThat(disk.usedBytes()).as("bytes on a disk").isLessThanOrEqualTo(disk.capacityBytes);
        cluster.simulator.after(Duration.ofMillis(10).toNanos(), () -> watch(disk));
    }
}
