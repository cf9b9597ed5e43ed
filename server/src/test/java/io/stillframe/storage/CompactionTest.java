package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CompactionTest {
    private static final int LANES = 4;

    private final TestStore subject = new TestStore(TestStore.Kind.MEMORY);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Model model = new Model();
    private long now;

    @AfterEach
    void close() {
        subject.close();
    }

    @Test
    void aRestoreEndsInFewRunsWithoutBeingWrittenTwice() {
        for (int round = 0; round < 200; round++) {
            for (int lane = 0; lane < LANES; lane++) {
                int first = lane * 1_000_000 + round * 20;
                write(IntStream.range(first, first + 20));
            }
            subject.runtime.runFor(Duration.ofMillis(200));
        }
        assertThat(subject.runs()).isLessThan(12);
        assertThat(subject.segmentBytesWritten()).isLessThan(now * 200 * 2);
        assertHoldsEveryVersion();
    }

    @Test
    void slicesThatOnlyChangeRunsShareTheirSteps() {
        int lanes = 50;
        int runs = 6;
        for (int run = 0; run < runs; run++) {
            int offset = run * 10;
            write(IntStream.range(0, 10 * lanes).map(i -> i / 10 * 1000 + offset + i % 10));
            subject.store.flush();
        }
        long before = subject.changesOfCatalog();
        subject.runtime.runFor(Duration.ofSeconds(20));

        assertThat(subject.runs()).isLessThan(runs);
        assertThat(subject.changesOfCatalog() - before).isLessThan(lanes);
        assertHoldsEveryVersion();
    }

    @Test
    void aHotKeysHistoryIsFoundAtEveryMomentThoughItSpansSegments() {
        for (int round = 0; round < 100; round++) {
            write(IntStream.range(0, 40).map(i -> i % 4 == 0 ? random.nextInt(10) : 5));
            subject.runtime.runTasks(2);
        }
        try (Store.Snapshot snapshot = subject.store.snapshot()) {
            for (long asOf = 1; asOf <= now; asOf++) {
                assertThat(snapshot.get(key(5), asOf)).isEqualTo(model.get(key(5), asOf));
            }
        }
        assertHoldsEveryVersion();
    }

    @Test
    void aCrashAtAnyStepOfAMergeLosesNoFlushedVersion() {
        for (int steps = 0; steps < 30; steps++) {
            write(random.ints(150, 0, 1000));
            subject.store.flush();
            subject.runtime.runTasks(steps);
            subject.crashAndReopen(random);
            assertHoldsEveryVersion();
        }
    }

    @Test
    void aWriterThatOutrunsTheBackgroundDoesTheWorkItself() {
        for (int round = 0; round < 100; round++) {
            write(random.ints(150, 0, 1000));
        }
        assertThat(subject.runs()).isBetween(3, 24);
        assertHoldsEveryVersion();
    }

    @Test
    void manyShortScansHaveRunsMergedThatWouldOtherwiseStay() {
        for (int run = 0; run < 3; run++) {
            write(IntStream.range(0, 50));
            subject.store.flush();
        }
        subject.runtime.runFor(Duration.ofSeconds(10));
        assertThat(subject.runs()).isEqualTo(3);

        for (int scan = 0; scan < 5000; scan++) {
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                snapshot.read(Cursor.at(key(1)), key(3), Selection.stateAt(now), new PageLimits(1 << 20, 10));
            }
        }
        subject.runtime.runFor(Duration.ofSeconds(10));

        assertThat(subject.runs()).isEqualTo(1);
        assertHoldsEveryVersion();
    }

    private void write(IntStream keys) {
        List<Version> versions = keys.mapToObj(number -> new Version(key(number), ++now, TestStore.noise(random, 180)))
                .toList();
        versions.forEach(model::put);
        subject.put(versions);
    }

    private void assertHoldsEveryVersion() {
        assertThat(subject.read(Selection.EVERYTHING)).isEqualTo(model.read(Span.ALL, Selection.EVERYTHING));
    }
}
