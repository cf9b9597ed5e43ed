package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.TestStore.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PagingTest {
    private static final long SECOND = 1_000_000_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @EnumSource
    void aLongRunOfDeletesGivesEmptyPagesThatAreChargedAndGoOn(Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            Version survivor = new Version(key(5000), 1, new byte[100]);
            subject.put(IntStream.rangeClosed(0, 5000)
                    .mapToObj(number -> new Version(key(number), 1, new byte[100]))
                    .toList());
            subject.put(IntStream.range(0, 5000)
                    .mapToObj(number -> new Version(key(number), 2, null))
                    .toList());

            for (PageLimits limits : List.of(new PageLimits(500, 10_000), new PageLimits(32 << 10, 1))) {
                List<Page> pages = subject.pages(Selection.stateAt(2), limits);

                assertThat(pages).hasSizeGreaterThan(10).allMatch(page -> page.scannedBytes() > 0);
                assertThat(TestStore.versions(pages)).containsExactly(survivor);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aDrainGetsAllButTheLastPackOfAPage(Kind kind) {
        try (TestStore subject = new TestStore(kind)) {
            List<Version> written = IntStream.range(0, 2000)
                    .mapToObj(number ->
                            new Version(key(number), 1, new byte[number % 300 == 0 ? 200_000 : random.nextInt(400)]))
                    .toList();
            subject.put(written);
            List<Version> read = new ArrayList<>();

            List<Page> pages = subject.pages(
                    Selection.stateAt(1), new PageLimits(4 << 20, 10_000, pack -> pack.forEach(read::add)));

            assertThat(pages).singleElement().matches(page -> page.packs().size() == 1);
            read.addAll(TestStore.versions(pages));
            assertThat(read).isEqualTo(written);
        }
    }

    @Test
    void aHotKeyInManyRunsDoesNotTakeAPageFarPastItsLimit() {
        try (TestStore subject = new TestStore(Kind.MEMORY)) {
            long timestamp = 0;
            for (int run = 0; run < 12; run++) {
                for (int i = 0; i < 20; i++) {
                    subject.put(new Version(key(0), ++timestamp, new byte[10]));
                }
                subject.store.flush();
            }

            List<Page> pages = subject.pages(Selection.stateAt(timestamp), new PageLimits(100, 10_000));

            assertThat(TestStore.versions(pages)).containsExactly(new Version(key(0), timestamp, new byte[10]));
            assertThat(pages).allMatch(page -> page.scannedBytes() < 200);
        }
    }

    @Test
    void aKeyRefilledWithOlderVersionsAfterAClearIsPagedInOrder() {
        try (TestStore subject = new TestStore(Kind.MEMORY)) {
            subject.put(LongStream.rangeClosed(11, 20)
                    .mapToObj(i -> new Version(key(0), i, new byte[1]))
                    .toList());
            List<Version> refill = LongStream.rangeClosed(1, 3)
                    .mapToObj(i -> new Version(key(0), i, new byte[1]))
                    .toList();
            Store.Batch batch = subject.store.batch();
            batch.clear(Span.ALL);
            refill.forEach(batch::put);
            batch.commit();
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                Page page = snapshot.read(
                        new Cursor(key(0), 2), Key.EMPTY, Selection.changes(0, 30), TestStore.EXPORT_PAGE);
                assertThat(page.versions()).containsExactly(refill.getLast());
            }
        }
    }

    @Test
    void oneKeysHistoryResumesOnAnotherReplicaThatHasFoldedMore() {
        List<Version> history = LongStream.rangeClosed(1, 500)
                .mapToObj(i -> new Version(key(0), i * SECOND, TestStore.noise(random, 100)))
                .toList();
        Selection selection = Selection.history(100 * SECOND, 400 * SECOND);
        try (TestStore unfolded = new TestStore(Kind.MEMORY);
                TestStore folded = new TestStore(Kind.ROCKS)) {
            unfolded.put(history);
            folded.store.setRetentionNanos(2 * SECOND);
            folded.put(history);
            folded.collectThrough(selection.from());

            List<Page> pages = new ArrayList<>();
            for (Cursor cursor = Cursor.at(Key.EMPTY);
                    cursor != null;
                    cursor = pages.getLast().resume()) {
                try (Store.Snapshot snapshot = (pages.size() % 2 == 0 ? folded : unfolded).store.snapshot()) {
                    pages.add(snapshot.read(cursor, Key.EMPTY, selection, new PageLimits(300, 1000)));
                }
            }

            assertThat(pages).hasSizeGreaterThan(100);
            assertThat(TestStore.versions(pages)).isEqualTo(history.subList(99, 400));
        }
    }

    @ParameterizedTest
    @EnumSource
    void theLargestKeyAndValueComeBackWholeBeforeAndAfterAFold(Kind kind) {
        Version large =
                new Version(Key.of(new byte[Limits.KEY_BYTES_MAX]), 1, TestStore.noise(random, Limits.VALUE_BYTES_MAX));
        Version empty = new Version(key(0), 1, new byte[0]);
        try (TestStore subject = new TestStore(kind)) {
            subject.put(List.of(large, empty));
            for (long threshold = 0; threshold <= 1; threshold++) {
                subject.collectThrough(threshold);

                assertThat(subject.read(Selection.stateAt(1))).containsExactly(large, empty);
                assertThat(subject.store.latest(large.key())).isEqualTo(large);
                assertThat(subject.store.latest(empty.key())).isEqualTo(empty);
            }
        }
    }
}
