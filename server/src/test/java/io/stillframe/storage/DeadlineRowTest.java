package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows with and without a deadline lie side by side in every layer. */
class DeadlineRowTest {
    private static final int KEYS = 300;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Integer, Version> newest = new HashMap<>();

    @ParameterizedTest
    @EnumSource(TestStore.Kind.class)
    void aVersionKeepsItsDeadlineThroughMemtablesTheCacheFlushesCompactionsAndRestarts(TestStore.Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            for (long now = 1; now <= 8; now++) {
                subject.put(randomVersions(now));
                assertNewest(subject);
                subject.store.flush();
                assertNewest(subject);
                subject.runtime.runTasks(5);
            }
            subject.crashAndReopen(random);
            assertNewest(subject);

            subject.collectThrough(Duration.ofDays(2).toNanos());
            assertThat(subject.rows())
                    .isEqualTo(IntStream.range(0, KEYS).mapToObj(newest::get).toList());
        }
    }

    @ParameterizedTest
    @EnumSource(TestStore.Kind.class)
    void aPageJudgesDeadlinesAtItsOwnTime(TestStore.Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            List<Version> lasting = versions(10, Version.NEVER);
            List<Version> brief = versions(20, 30);
            subject.put(lasting.subList(0, KEYS / 2));
            subject.store.flush();
            subject.put(brief);
            subject.store.flush();

            assertThat(subject.read(Selection.stateAt(29))).isEqualTo(brief);
            assertThat(subject.read(Selection.stateAt(30))).isEmpty();
            assertThat(subject.read(Selection.changes(10, 40))).isEqualTo(brief);
        }
    }

    @ParameterizedTest
    @EnumSource(TestStore.Kind.class)
    void aScanOverExpiredKeysDoesNotHideThemFromAnEarlierTime(TestStore.Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            PageLimits foreground = new PageLimits(1 << 20, KEYS);
            subject.put(versions(20, 30));
            subject.store.flush();

            assertThat(TestStore.versions(subject.pages(Selection.stateAt(40), foreground)))
                    .isEmpty();
            assertThat(TestStore.versions(subject.pages(Selection.stateAt(25), foreground)))
                    .hasSize(KEYS);
        }
    }

    private static List<Version> versions(long timestamp, long expires) {
        return IntStream.range(0, KEYS)
                .mapToObj(number -> new Version(key(number), timestamp, new byte[] {1}, expires))
                .toList();
    }

    /** A value of 8 bytes without a deadline takes as much room as an empty one with. A large one has a block to itself. */
    private List<Version> randomVersions(long now) {
        return IntStream.range(0, KEYS)
                .mapToObj(number -> {
                    byte[] value = TestStore.noise(random, random.nextInt(30) == 0 ? 20_000 : 8 * random.nextInt(2));
                    long expires = random.nextBoolean() ? Version.NEVER : random.nextLong(1, Long.MAX_VALUE);
                    newest.put(number, new Version(key(number), now, value, expires));
                    return newest.get(number);
                })
                .toList();
    }

    /** The second reading comes from the cache. */
    private void assertNewest(TestStore subject) {
        newest.values().forEach(version -> {
            assertThat(subject.store.latest(version.key())).isEqualTo(version);
            assertThat(subject.store.latest(version.key())).isEqualTo(version);
        });
    }
}
