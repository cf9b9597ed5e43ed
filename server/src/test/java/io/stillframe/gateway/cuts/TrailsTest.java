package io.stillframe.gateway.cuts;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.gateway.cuts.Topic.Kind;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrailsTest {
    private static final String SENDER = "lettuce role WRITE";

    private final MemoryBudget ofSuspicions = new MemoryBudget("suspicions", 512 << 10);
    private final MemoryBudget ofPrints = new MemoryBudget("prints", 512 << 10);
    private long nowNanos;
    private final Trails trails = new Trails(() -> nowNanos, ofSuspicions, ofPrints);

    @Test
    void aConnectionThatHasRunABatchKeepsLittleOnceItIsIdle() {
        long beforeBytes = liveBytes();
        List<Trails.Trail> idle = IntStream.range(0, 10_000)
                .mapToObj(_ -> {
                    Trails.Trail trail = multi(0, 1000);
                    pass(Duration.ofMillis(10));
                    return trail;
                })
                .toList();
        pass(Duration.ofSeconds(2));

        assertThat((liveBytes() - beforeBytes) / idle.size()).isLessThan(3 << 10);
    }

    @Test
    void noFloodMakesItForgetAWriteOrPassItsBudget() {
        for (int second = 0; second < 60; second++) {
            multi(second * 20_000L, 20_000).close(false);
            pass(Duration.ofSeconds(1));
        }

        assertThat(LongStream.range(0, 60 * 20_000).allMatch(this::hasWrite)).isTrue();
        assertThat(LongStream.range(0, 1000).filter(other -> trails.mayHave(Prints.ofMulti(SENDER, other, 0))))
                .as("prints of the other kind")
                .isEmpty();
        assertThat(ofPrints.heldBytes()).isBetween(1L, ofPrints.limitBytes());
        assertThat(ofSuspicions.heldBytes()).isBetween(1L, ofSuspicions.limitBytes());
        pass(Duration.ofSeconds(70));
        assertThat(ofPrints.heldBytes() + ofSuspicions.heldBytes()).isZero();
        assertThat(trails.topics(false)).isEmpty();
    }

    @Test
    void aSummaryHasEveryPrintAndHardlyAnyOther() {
        multi(0, 100);
        pass(Duration.ofSeconds(20));
        multi(100, 3);

        byte[] summary = trails.summaryOfPrints();

        assertThat(summary).hasSizeLessThan(8 << 10);
        assertThat(LongStream.range(0, 100_000).filter(write -> Prints.mayHave(summary, Prints.ofWrite(SENDER, write))))
                .containsExactlyElementsOf(LongStream.range(0, 103).boxed().toList());
    }

    @Test
    void watchesThatDoNotFitCastDoubtOnEverything() {
        Key large = Key.of("k".repeat(1000));
        Topic topic = new Topic(SENDER, Kind.WATCH);
        for (int period = 0; period < 10; period++) {
            Trails.Trail trail = trails.new Trail(SENDER);
            trail.begin(Kind.WATCH);
            List<Key> keys = IntStream.range(0, 100)
                    .mapToObj(n -> Key.of(large.toString() + n))
                    .toList();
            trail.onWatched(0, keys, new long[keys.size()], 0);
            trail.close(false);
            assertThat(trails.new Check(topic).result().unlimited()).isEqualTo(period >= 3);
            pass(Duration.ofSeconds(2));
        }

        assertThat(ofSuspicions.heldBytes()).isLessThanOrEqualTo(ofSuspicions.limitBytes());
    }

    @Test
    void onlyAQuitThatComesAfterTheRepliesTakesATransactionBack() {
        Trails.Trail answered = multi(1, 1);
        answered.onQuit();
        answered.close(true);
        Trails.Trail pipelined = multi(2, 1);
        pipelined.begin(Kind.ENDED_MULTI);
        pipelined.end(0, false);
        pipelined.onQuit();
        pipelined.close(true);

        assertThat(hasWrite(1)).isFalse();
        assertThat(hasWrite(2)).isTrue();
    }

    private Trails.Trail multi(long firstWrite, int count) {
        Trails.Trail trail = trails.new Trail(SENDER);
        trail.begin(Kind.MULTI, Kind.ENDED_MULTI);
        LongStream.range(firstWrite, firstWrite + count).forEach(trail::onWrite);
        trail.end(0, false);
        trail.forgetWrites();
        trail.onAnswered();
        return trail;
    }

    private boolean hasWrite(long hash) {
        return trails.mayHave(Prints.ofWrite(SENDER, hash));
    }

    private void pass(Duration time) {
        nowNanos += time.toNanos();
        trails.topics(false);
    }

    private static long liveBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
