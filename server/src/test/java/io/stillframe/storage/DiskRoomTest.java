package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskRoomTest {
    private static final int RUNS = 15;
    private static final int KEYS = 10;

    private final TestStore subject = new TestStore(TestStore.Kind.MEMORY);

    @BeforeEach
    void makeManyRunsOnADiskWithNothingToSpare() {
        subject.store.setDiskSpace(0, true);
        SplittableRandom random = new SplittableRandom(1);
        for (int run = 1; run <= RUNS; run++) {
            long timestamp = run;
            List<Version> versions = IntStream.range(0, KEYS)
                    .mapToObj(key -> new Version(TestStore.key(key), timestamp, TestStore.noise(random, 500)))
                    .toList();
            subject.put(versions);
            subject.store.flush();
        }
    }

    @AfterEach
    void close() {
        subject.close();
    }

    @Test
    void runsAreNotMergedUntilThereIsRoom() {
        long writtenBytes = subject.segmentBytesWritten();
        subject.collectThrough(0);
        assertThat(subject.segmentBytesWritten()).isEqualTo(writtenBytes);

        subject.store.setDiskSpace(1L << 30, false);
        subject.collectThrough(0);

        assertThat(subject.runs()).isLessThan(RUNS);
    }

    @Test
    void collectionWaitsWhileASnapshotKeepsWhatItHasFreed() {
        long writtenBytes = subject.segmentBytesWritten();

        try (Store.Snapshot _ = subject.store.snapshot()) {
            subject.collectThrough(RUNS);
            assertThat(subject.segmentBytesWritten() - writtenBytes).isLessThan(2 * writtenBytes / RUNS);
        }

        subject.collectThrough(RUNS);
        assertThat(subject.store.collectedVersions()).isEqualTo((RUNS - 1) * KEYS);
    }

    @Test
    void aLargeOldRunIsNotRewrittenForEachSmallRunAboveIt() {
        SplittableRandom random = new SplittableRandom(2);
        int keys = 2000;
        subject.put(IntStream.range(0, keys)
                .mapToObj(key -> new Version(TestStore.key(key), RUNS + 1, TestStore.noise(random, 500)))
                .toList());
        subject.store.flush();
        subject.collectThrough(RUNS + 1);
        for (int run = 1; run <= RUNS; run++) {
            int offset = run;
            subject.put(IntStream.range(0, keys / 20)
                    .mapToObj(key -> new Version(
                            TestStore.key(20 * key + offset), RUNS + 1 + offset, TestStore.noise(random, 100)))
                    .toList());
            subject.store.flush();
        }
        long writtenBytes = subject.segmentBytesWritten();
        long collected = subject.store.collectedVersions();

        subject.collectThrough(2 * RUNS + 1);

        assertThat(subject.store.collectedVersions() - collected).isEqualTo(RUNS * keys / 20);
        assertThat(subject.segmentBytesWritten() - writtenBytes).isLessThan(3L * keys * 500);
    }

    @Test
    void garbageIsStillCollected() {
        subject.collectThrough(RUNS);

        assertThat(subject.store.collectedVersions()).isEqualTo((RUNS - 1) * KEYS);
        assertThat(subject.read(Selection.stateAt(RUNS))).hasSize(KEYS);
    }
}
