package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.disk.AsyncReads;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.base.RocksEngine;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.lookup.Glimpse;
import io.stillframe.storage.run.DiskFolder;
import io.stillframe.storage.run.SegmentFolder;
import io.stillframe.storage.run.StoreSizes;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gets that do not wait for their reads. */
class FetchTest {
    private static final int MIB = 1 << 20;
    private static final int KEYS = 20_000;

    private final ManualRuntime runtime = new ManualRuntime();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Version> answers = new ArrayList<>();
    private int waitingReads;

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(TestStore.Kind.class)
    void eachAnswerWasTheNewestAtSomeMomentOfItsGetWhileTheStoreChanges(TestStore.Kind kind) {
        try (TestStore test = new TestStore(kind)) {
            long[] newest = new long[300];
            int asked = 0;
            for (long now = 1; now <= 5000; now++) {
                int written = random.nextInt(newest.length);
                newest[written] = now;
                test.put(new Version(key(written), now, new byte[random.nextInt(100) == 0 ? 200_000 : 500]));
                if (random.nextInt(100) == 0) {
                    test.store.flush();
                    test.store.raiseGcThreshold(now);
                }
                for (int left = random.nextInt(50) == 0 ? 400 : 1; left > 0; left--, asked++) {
                    int number = random.nextInt(newest.length);
                    long atStart = newest[number];
                    test.store.fetchLatest(
                            key(number),
                            version -> {
                                assertThat(version.key()).isEqualTo(key(number));
                                assertThat(version.timestamp()).isBetween(atStart, newest[number]);
                                answers.add(version);
                            },
                            Assertions::fail);
                }
                test.runtime.runTasks(random.nextInt(6));
            }
            test.runtime.runFor(Duration.ZERO);

            assertThat(answers).hasSize(asked);
            IntStream.range(0, newest.length)
                    .forEach(number -> assertThat(test.store.latest(key(number)).timestamp())
                            .isEqualTo(newest[number]));
        }
    }

    @Test
    void aGlimpseIsNeverOutOfDateWhateverIsWrittenFlushedOrClearedMeanwhile() {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            long[] newest = new long[40];
            Glimpse[] glimpses = new Glimpse[newest.length];
            int known = 0;
            for (long now = 1; now <= 3000; now++) {
                int written = random.nextInt(newest.length);
                if (random.nextInt(30) == 0) {
                    newest[written] = 0;
                    Store.Batch batch = test.store.batch();
                    batch.clear(new Span(key(written), key(written).next()));
                    batch.commit();
                } else {
                    newest[written] = now;
                    test.put(new Version(key(written), now, new byte[100]));
                }
                if (random.nextInt(20) == 0) {
                    test.store.flush();
                }
                int looked = random.nextInt(newest.length);
                glimpses[looked] = test.store.glimpse(key(looked));
                glimpses[looked].fetch(() -> {});
                test.runtime.runTasks(random.nextInt(6));

                for (int number = 0; number < newest.length; number++) {
                    Version latest = glimpses[number] == null ? null : glimpses[number].latest();
                    if (latest != null) {
                        assertThat(latest.timestamp()).isEqualTo(newest[number]);
                        known++;
                    }
                }
            }
            assertThat(known).isGreaterThan(3000 * newest.length / 2);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, true", "5000, false"})
    void aGlimpseKeepsOnlyASmallValue(int valueBytes, boolean isKept) {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            test.put(new Version(key(1), 1, new byte[valueBytes]));
            test.store.flush();
            Glimpse glimpse = test.store.glimpse(key(1));
            assertThat(glimpse.isCold()).isTrue();

            glimpse.fetch(() -> {});
            test.runtime.runFor(Duration.ZERO);

            // The cache makes a new copy each time.
            Set<@Nullable Version> copies = Collections.newSetFromMap(new IdentityHashMap<>());
            copies.add(glimpse.latest());
            copies.add(glimpse.latest());
            assertThat(copies.size() == 1 && !copies.contains(null)).isEqualTo(isKept);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldBaseAndAnUnflushedParcelAreReadWithOrWithoutAsynchronousReads(boolean asynchronous) {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            List<Version> rows = IntStream.range(0, 3)
                    .mapToObj(number -> new Version(key(number), number + 1, new byte[1]))
                    .toList();
            test.reopenWithOldBase(rows.subList(0, 1));
            if (!asynchronous) {
                test.folder().refuseAsynchronousReads();
            }
            test.put(rows.get(1));
            test.store.flush();
            Store.Batch batch = test.store.batch();
            batch.ingest(test.deliver(rows.subList(2, 3), random), 3);
            batch.commit();

            for (Version row : rows) {
                test.store.fetchLatest(row.key(), answers::add, Assertions::fail);
                test.runtime.runFor(Duration.ZERO);
            }

            assertThat(answers).isEqualTo(rows);
        }
    }

    @Test
    void aFileOutlivesTheGetsThatAreReadingIt() {
        try (TestStore test = new TestStore(TestStore.Kind.MEMORY)) {
            Version row = new Version(key(1), 1, new byte[1]);
            test.put(row);
            test.store.flush();
            test.folder().beforeEachRead(() -> {
                test.folder().beforeEachRead(() -> {});
                Store.Batch batch = test.store.batch();
                batch.clear(Span.ALL);
                batch.commit();
                test.store.flush();
                test.runtime.runFor(Duration.ofSeconds(10));
                assertThat(test.folder().list()).hasSize(1);
            });

            test.store.fetchLatest(row.key(), answers::add, Assertions::fail);
            test.runtime.runFor(Duration.ofSeconds(20));

            assertThat(answers).containsExactly(row);
            assertThat(test.folder().list()).isEmpty();
            assertThat(test.store.latest(row.key()).isLive()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void onDiskHardlyAnyGetNeedsAThreadOfItsOwnEvenIfNoIndexStaysCached(long pageCacheBytes) throws IOException {
        AsyncReads.assumeSupportedIn(directory);
        try (Store store = loadOnDisk(pageCacheBytes)) {
            for (int i = 0; i < 100; i++) {
                random.ints(20, 0, KEYS)
                        .forEach(number -> store.fetchLatest(key(number), answers::add, Assertions::fail));
                runtime.runFor(Duration.ZERO);
            }

            assertThat(answers)
                    .hasSize(2000)
                    .allMatch(version -> version.key().equals(key((int) version.timestamp() - 1)));
            assertThat(waitingReads).isLessThan(200);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void damageIsReportedToTheCallerAndLeavesAStoreThatCanBeClosed(boolean cutShort) throws IOException {
        try (Store store = loadOnDisk(0)) {
            store.latest(key(KEYS - 1));
            File segment = TestStore.files(directory.resolve("history")).getFirst();
            try (RandomAccessFile file = new RandomAccessFile(segment, "rwd")) {
                if (cutShort) {
                    file.setLength(100);
                } else {
                    file.write(new byte[100]);
                }
            }

            List<DamagedStoreException> damage = new ArrayList<>();
            store.fetchLatest(key(0), answers::add, damage::add);
            runtime.runFor(Duration.ZERO);

            assertThat(damage).singleElement().asString().contains(cutShort ? "cut short" : "checksum");
            assertThat(answers).isEmpty();
        }
    }

    @Test
    void aStoreClosesUnderGetsInFlightAndAnswersNoMore() {
        Store store = loadOnDisk(0);
        IntStream.range(0, 1000).forEach(number -> store.fetchLatest(key(number * 19), answers::add, Assertions::fail));
        runtime.runTasks(8);
        int answered = answers.size();

        store.close();
        runtime.runFor(Duration.ZERO);

        assertThat(answers).hasSize(answered).hasSizeLessThan(1000);
    }

    /** It has no room for index pages or values, and has read its one file's root. */
    private Store loadOnDisk(long pageCacheBytes) {
        SegmentFolder real = new DiskFolder(directory.resolve("history"), pageCacheBytes);
        SegmentFolder counted = (SegmentFolder) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SegmentFolder.class}, (_, method, arguments) -> {
                    waitingReads += method.getName().equals("read") ? 1 : 0;
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        StoreSizes sizes = new StoreSizes(1024, 1024, 64 * MIB, 16 * MIB, 8192, 16);
        Store store =
                new MvccStore(RocksEngine.open(directory, 8 * MIB), counted, sizes, new StoreThreads(runtime, runtime));
        Store.Batch batch = store.batch();
        IntStream.range(0, KEYS)
                .forEach(number -> batch.put(new Version(key(number), number + 1, TestStore.noise(random, 200))));
        batch.commit();
        store.flush();
        store.latest(key(KEYS / 2));
        return store;
    }
}
