package io.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads of a client inside a node that have large values from one range, and wait for another. */
class WaitingReadsTest extends ModelTestBase {
    private static final int READS = 100;
    private static final List<Key> KEYS = List.of(Key.of("large"), Key.of("z"));

    private final List<Runnable> heldBack = new ArrayList<>();
    private MemoryBudget budget;

    @BeforeEach
    void holdBackTheLastRange() {
        budget = process.memory().gatheredReads();
        cluster.split("m", 2);
        cluster.put("large", "x".repeat(1 << 20));
        cluster.put("z", "last");
        await(client.multiGet(KEYS));
        cluster.interceptor = (node, request, reply) -> {
            Runnable answer = () -> reply.accept(cluster.answer(node, request));
            if (node == 2 && !(request instanceof Request.Time)) {
                heldBack.add(answer);
            } else {
                answer.run();
            }
        };
    }

    @Test
    void multiGetsAreRefusedWhileTheirBudgetStaysFull() {
        HeldRows others = new HeldRows(budget);
        assertThat(others.tryHold(1, budget.limitBytes())).isTrue();

        long startNanos = simulator.nowNanos();
        CompletableFuture<List<Version>> read = client.multiGet(KEYS);
        while (!read.isDone() && since(startNanos).toSeconds() < 3) {
            simulator.runFor(Duration.ofMillis(200));
            heldBack.forEach(Runnable::run);
            heldBack.clear();
        }

        assertThat(read).isDone();
        assertThat(refusalOf(read)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(since(startNanos)).isGreaterThan(Duration.ofSeconds(2));
        others.release();
        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void scansEndTheirPagesEarlyOnceTheirBudgetIsFull() {
        List<CompletableFuture<ScanPage>> scans = new ArrayList<>();
        while (scans.size() < READS) {
            scans.add(client.scan(Span.ALL, 10));
            simulator.runFor(Duration.ofMillis(5));
        }
        assertThat(budget.heldBytes()).isBetween(budget.limitBytes() / 2, budget.limitBytes());
        assertThat(await(scans.getLast()).resume()).isEqualTo(Key.of("m"));

        letGo();

        assertThat(await(scans.getFirst()).rows()).extracting(Version::key).isEqualTo(KEYS);
        scans.forEach(this::await);
        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void oneReadThatIsLargerThanTheBudgetLeavesRoomForRepliesAndSmallReads() {
        NodeMemory small = new NodeMemory(384 << 20);
        HeldRows large = new HeldRows(small.gatheredReads());
        HeldRows little = new HeldRows(small.gatheredReads());
        MemoryBudget replies = small.budget(NodeMemory.Share.REPLIES);

        assertThat(large.tryHold(8, 8 << 20)).isTrue();
        assertThat(large.tryHold(16, 16 << 20)).isTrue();

        assertThat(replies.heldBytes()).isLessThan(replies.limitBytes() / 2);
        assertThat(little.tryHold(1, 5000)).isTrue();
        assertThat(new HeldRows(small.gatheredReads()).tryHold(1, 1 << 20)).isFalse();
        large.release();
        little.release();
        assertThat(replies.heldBytes()).isZero();
    }

    @Test
    void multiGetsOutlastAShortWaitForOneRange() {
        List<CompletableFuture<List<Version>>> reads = startMultiGets();
        assertThat(budget.heldBytes()).isBetween(budget.limitBytes() / 2, budget.limitBytes());

        letGo();

        simulator.await(
                "all reads to end", Duration.ofMinutes(1), () -> reads.stream().allMatch(CompletableFuture::isDone));
        List<String> errors = reads.stream()
                .filter(CompletableFuture::isCompletedExceptionally)
                .map(read -> Futures.messageOf(read.exceptionNow()))
                .distinct()
                .toList();
        assertThat(errors).isEmpty();
        assertThat(reads)
                .allSatisfy(
                        read -> assertThat(read.join()).extracting(Version::key).isEqualTo(KEYS));
        assertThat(budget.heldBytes()).isZero();
    }

    @Test
    void closingEndsTheMultiGetsThatWaitToBeRepeated() {
        List<CompletableFuture<List<Version>>> reads = startMultiGets();
        List.copyOf(heldBack.subList(READS - 5, READS)).forEach(Runnable::run);
        simulator.runFor(Duration.ofMillis(20));

        await(client.drain());

        assertThat(reads).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(budget.heldBytes()).isZero();
    }

    private List<CompletableFuture<List<Version>>> startMultiGets() {
        List<CompletableFuture<List<Version>>> reads = new ArrayList<>();
        while (reads.size() < READS) {
            reads.add(client.multiGet(KEYS));
            simulator.runFor(Duration.ofMillis(5));
        }
        return reads;
    }

    private void letGo() {
        cluster.interceptor = (node, request, reply) -> reply.accept(cluster.answer(node, request));
        heldBack.forEach(Runnable::run);
    }
}
