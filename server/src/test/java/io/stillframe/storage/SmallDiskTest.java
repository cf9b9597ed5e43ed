package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.DiskUse;
import io.stillframe.protocol.Version;
import io.stillframe.storage.run.StoreSizes;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SmallDiskTest {
    private static final long DISK_BYTES = 64 << 20;
    private static final long FLOOR_BYTES = -new DiskUse(DISK_BYTES, 0).spareBytes();
    private static final int KEYS = 3000;
    private static final int RUNS = 4;

    private final ManualRuntime runtime = new ManualRuntime();
    private final MemoryDisk disk = new MemoryDisk();
    private final StoreSizes usual = StoreMemory.of(256 << 20, runtime.memory()).sizes();

    @Test
    void collectingGarbageFitsInWhatAFullNodeKeepsFree() {
        writeRunsThatShareOneKey(usual.onDiskOf(DISK_BYTES));

        assertThat(roomTakenByCollecting()).isBetween(1L, FLOOR_BYTES);
    }

    @Test
    void collectingLargeSegmentsFromElsewhereFitsToo() {
        writeRunsThatShareOneKey(usual);

        long takenBytes = roomTakenByCollecting();
        KnownIssue.expectedToFail(
                "room taken", () -> assertThat(takenBytes).as("room taken").isLessThanOrEqualTo(FLOOR_BYTES));
    }

    @Test
    void segmentsKeepTheirSizeOnADiskThatIsLargeOrUnknown() {
        assertThat(usual.onDiskOf(1L << 30)).isEqualTo(usual);
        assertThat(usual.onDiskOf(0)).isEqualTo(usual);
    }

    private long roomTakenByCollecting() {
        try (Store store = openOnAFullDisk(usual.onDiskOf(DISK_BYTES))) {
            long before = disk.segmentBytes();
            AtomicLong peak = new AtomicLong();
            disk.folder().beforeEachDelete(() -> peak.accumulateAndGet(disk.segmentBytes(), Math::max));

            store.raiseGcThreshold(RUNS);
            runtime.runFor(Duration.ofMinutes(1));

            assertThat(store.collectedVersions()).isEqualTo(RUNS - 1);
            return peak.get() - before;
        }
    }

    private void writeRunsThatShareOneKey(StoreSizes sizes) {
        SplittableRandom random = new SplittableRandom(1);
        try (Store store = openOnAFullDisk(sizes)) {
            for (int run = 1; run <= RUNS; run++) {
                Store.Batch batch = store.batch();
                for (int row = 0; row < KEYS; row++) {
                    batch.put(new Version(
                            TestStore.key(row == 0 ? 0 : row * RUNS + run), run, TestStore.noise(random, 2000)));
                }
                batch.commit();
                store.flush();
            }
        }
    }

    private Store openOnAFullDisk(StoreSizes sizes) {
        Store store = disk.open(runtime, runtime, sizes);
        store.setDiskSpace(0, true);
        return store;
    }
}
