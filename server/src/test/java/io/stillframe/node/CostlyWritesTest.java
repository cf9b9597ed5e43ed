package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.IntStream;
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
    void thoseOfTinyValuesHoldUpNoOtherWrite() {
        cluster.nodes.forEach(this::shrinkDisk);
        cluster.runFor(Duration.ofSeconds(2));

        List<CompletableFuture<Response.Written>> appends = IntStream.range(0, APPENDS)
                .mapToObj(number -> append(Key.of("tiny/" + number)))
                .toList();
        cluster.result(cluster.client().put(Key.of("other"), new byte[1]));

        assertThat(appends.stream().filter(CompletableFuture::isDone).count())
                .as("appends that waited for room, and went first all the same")
                .isLessThan(APPENDS / 10);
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
