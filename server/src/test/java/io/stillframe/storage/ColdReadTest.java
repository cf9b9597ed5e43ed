package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.StoreSizes;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts what a store of production's shape reads from its files, and what it has to keep in memory for that. */
class ColdReadTest {
    private static final int KEYS = 100_000;
    private static final int VALUE_BYTES = 268;
    private static final long DATA_BYTES = KEYS * 280L;
    private static final int READS = 10_000;
    private static final int MIB = 1 << 20;

    private final ManualRuntime runtime = new ManualRuntime();
    private final MemoryFolder folder = new MemoryFolder();
    private final SplittableRandom random = new SplittableRandom(1);
    private MemoryEngine engine = new MemoryEngine(MemoryEngine.State.EMPTY);
    private MvccStore store;
    private long now;

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25})
    void aGetCostsOneReadAndAnAbsentKeyHardlyAnyHoweverManyRunsOverlap(int runs) {
        load(runs, MIB);
        getPresentKeys();

        assertThat(readsOf(this::getPresentKeys)).isBetween(READS * 95L / 100, READS * 104L / 100);
        assertThat(readsOf(this::getAbsentKeys)).isLessThan(READS * 6L / 100);
    }

    @Test
    void theIndexOfOneLargeRunTakesUnderHalfAPercentOfItsData() {
        load(1, MIB);

        getPresentKeys();

        assertThat(store.segments().cachedIndexBytes()).isBetween(DATA_BYTES / 400, DATA_BYTES / 200);
    }

    @Test
    void withATenthOfThatMemoryAGetCostsOnlyASecondSmallRead() {
        load(1, DATA_BYTES / 2000);
        long bytesBefore = folder.bytesRead();

        assertThat(readsOf(this::getPresentKeys)).isLessThanOrEqualTo(2L * READS);
        assertThat(folder.bytesRead() - bytesBefore).isLessThan(READS * 6000L);
        assertThat(store.segments().cachedIndexBytes()).isLessThanOrEqualTo(DATA_BYTES / 2000);
    }

    @Test
    void anExportInSmallPagesReadsEachByteOnceInLargePiecesAndCachesNoIndex() {
        load(25, MIB);

        long reads = readsOf(() -> {
            try (Store.Snapshot snapshot = store.snapshot()) {
                PageLimits limits = new PageLimits(64 << 10, Integer.MAX_VALUE);
                assertThat(TestStore.versions(TestStore.pages(snapshot, Span.ALL, Selection.stateAt(now), limits)))
                        .hasSize(KEYS);
            }
        });

        assertThat(reads).isLessThan(200);
        assertThat(folder.bytesRead()).isLessThanOrEqualTo(folder.bytesWritten());
        assertThat(store.segments().cachedIndexBytes()).isZero();
    }

    @Test
    void runsAreCompactedOnceALoadHasEnded() {
        load(25, MIB);
        runtime.runFor(Duration.ofSeconds(5));
        assertThat(store.runs()).hasSize(25);

        runtime.runFor(Duration.ofSeconds(5));

        assertThat(store.runs()).hasSize(1);
    }

    @Test
    void lookupsOfOtherKeysDoNotEvenOpenTheNewestRuns() {
        load(25, 16 * MIB);

        assertThat(readsOf(() -> IntStream.range(0, 1000)
                        .forEach(number -> store.latest(key(number * 97).next()))))
                .isLessThan(5);
    }

    @Test
    void norDoTheyAfterARestartOnceThereHaveBeenSome() {
        load(25, 16 * MIB);
        store.close();
        open(16 * MIB);
        store.setDiskSpace(0, false);
        IntStream.range(0, 1000).forEach(number -> store.latest(key(number)));
        runtime.runFor(Duration.ofSeconds(4));

        assertThat(store.runs()).hasSize(25);
        assertThat(readsOf(() -> IntStream.range(0, 1000)
                        .forEach(number -> store.latest(key(number * 97).next()))))
                .isLessThan(25);
        assertThat(IntStream.range(0, KEYS))
                .allMatch(number -> store.latest(key(number)).isLive());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000, 100_000})
    void noKeyIsMissedWhenTheFilterCannotHoldAllRunsAndNewKeysPushOlderOnesOut(int newKeys) {
        load(25, MIB / 2);
        store.close();
        open(MIB / 2);
        store.setDiskSpace(0, false);

        for (int round = 0; round < 10; round++) {
            IntStream.range(0, 1000).forEach(number -> store.latest(key(number)));
            runtime.runTasks(20);
            Store.Batch batch = store.batch();
            random.ints(newKeys / 10, 0, KEYS)
                    .forEach(number -> batch.put(new Version(key(number).next(), ++now, new byte[1])));
            batch.commit();
            store.flush();

            assertThat(random.ints(READS, 0, KEYS))
                    .allMatch(number -> store.latest(key(number)).isLive());
        }
    }

    @Test
    void aFlushAndAClearGoAheadWhileACompactionWaitsForTheDisk() throws Exception {
        load(40, MIB);
        CountDownLatch reading = new CountDownLatch(1);
        CompletableFuture<Void> disk = new CompletableFuture<>();
        Thread compaction = Thread.ofPlatform().unstarted(() -> runtime.runFor(Duration.ofSeconds(1)));
        folder.beforeEachRead(() -> {
            if (Thread.currentThread() == compaction) {
                reading.countDown();
                disk.join();
            }
        });
        compaction.start();
        reading.await();

        Store.Batch batch = store.batch();
        batch.clear(new Span(key(10), key(KEYS - 10)));
        batch.commit();
        try {
            CompletableFuture.runAsync(store::flush).get(1, TimeUnit.MINUTES);
        } finally {
            disk.complete(null);
            compaction.join();
        }

        assertThat(store.runs()).hasSizeLessThan(40);
        try (Store.Snapshot snapshot = store.snapshot()) {
            assertThat(TestStore.versions(
                            TestStore.pages(snapshot, Span.ALL, Selection.stateAt(now), TestStore.EXPORT_PAGE)))
                    .hasSize(20);
        }
    }

    @Test
    void onlyAFewThreadsReadLargeValuesAtOnceAndSmallOnesDoNotWaitForThem() throws Exception {
        load(1, MIB);
        Store.Batch batch = store.batch();
        batch.put(new Version(key(0), ++now, new byte[MIB]));
        batch.commit();
        store.flush();
        store.latest(key(0));
        AtomicInteger reading = new AtomicInteger();
        CompletableFuture<Void> disk = new CompletableFuture<>();
        List<Thread> readers = Stream.generate(() -> Thread.ofPlatform().unstarted(() -> store.latest(key(0))))
                .limit(16)
                .toList();
        folder.beforeEachRead(() -> {
            if (readers.contains(Thread.currentThread())) {
                reading.incrementAndGet();
                disk.join();
            }
        });

        readers.forEach(Thread::start);
        while (!readers.stream().allMatch(reader -> reader.getState() == Thread.State.WAITING)) {
            Thread.sleep(1);
        }

        assertThat(store.latest(key(1)).isLive()).isTrue();
        assertThat(reading).hasValueBetween(1, 4);
        disk.complete(null);
        for (Thread reader : readers) {
            reader.join();
        }
    }

    /** Every run has keys from all over. */
    private void load(int runs, long indexBytes) {
        open(indexBytes);
        for (int run = 0; run < runs; run++) {
            Store.Batch batch = store.batch();
            for (int number = run; number < KEYS; number += runs) {
                batch.put(new Version(key(number), ++now, new byte[VALUE_BYTES]));
            }
            batch.commit();
            store.flush();
        }
    }

    private void open(long indexBytes) {
        StoreSizes sizes = new StoreSizes(1024, indexBytes, 64 * MIB, 16 * MIB, 8192, 16);
        engine = new MemoryEngine(engine.survivableStates().getLast());
        store = new MvccStore(engine, folder, sizes, new StoreThreads(runtime, runtime));
    }

    private void getPresentKeys() {
        random.ints(READS, 0, KEYS)
                .forEach(
                        number -> assertThat(store.latest(key(number)).isLive()).isTrue());
    }

    private void getAbsentKeys() {
        random.ints(READS, 0, KEYS)
                .forEach(number ->
                        assertThat(store.latest(key(number).next()).isLive()).isFalse());
    }

    private long readsOf(Runnable work) {
        long before = folder.reads();
        work.run();
        return folder.reads() - before;
    }
}
