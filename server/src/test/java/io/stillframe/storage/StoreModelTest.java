package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.ReversePage;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.compact.KeptHistory;
import io.stillframe.storage.row.Clearing;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random writes, late writes, parcels, clears, single steps of GC and crashes, with every kind of read checked against a model. */
class StoreModelTest {
    @Test
    void theStoreInMemoryAnswersLikeTheModel() {
        LongStream.rangeClosed(1, 100).parallel().forEach(seed -> run(TestStore.Kind.MEMORY, seed));
    }

    @Test
    void theStoreOnDiskAnswersLikeTheModel() {
        LongStream.rangeClosed(51, 60).parallel().forEach(seed -> run(TestStore.Kind.ROCKS, seed));
    }

    @Test
    void alsoWhenLaterVersionsAreTakenBack() {
        LongStream.rangeClosed(101, 200).parallel().forEach(seed -> run(TestStore.Kind.MEMORY, seed, true));
    }

    @Test
    void aVersionIsCollectedAlthoughItsSuccessorStartsTheNextSegment() {
        run(TestStore.Kind.MEMORY, 549, true);
    }

    private static void run(TestStore.Kind kind, long seed) {
        run(kind, seed, false);
    }

    private static void run(TestStore.Kind kind, long seed, boolean takesBack) {
        try (TestStore subject = new TestStore(kind)) {
            new Story(subject, new SplittableRandom(seed)).play(takesBack);
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed " + seed, e);
        }
    }

    private static final class Story {
        private static final int STEPS = 250;
        private static final byte[] AWKWARD_BYTES = {0, 1, 'a', (byte) 0xff};
        private static final Key BATCH_NUMBER = Key.of("batch");

        private final TestStore subject;
        private final SplittableRandom random;
        private final int keyLengthMax;

        /** The model after each batch. */
        private final List<Model> history = new ArrayList<>(List.of(new Model()));

        private int flushedBatches;
        private long now = 1000;

        /** Later puts must lie above the versions that were taken back. */
        private long takenBackAt;

        Story(TestStore subject, SplittableRandom random) {
            this.subject = subject;
            this.random = random;
            this.keyLengthMax = random.nextInt(1, 7);
        }

        void play(boolean takesBack) {
            for (int step = 0; step < STEPS; step++) {
                if (takesBack && random.nextInt(6) == 0) {
                    takeBack(random.nextInt(1, 4));
                }
                switch (random.nextInt(23)) {
                    case 0, 1, 2, 3, 4, 5 -> commitBatch();
                    case 14, 15, 16 -> ingestParcel();
                    case 6, 7, 8, 9, 10 -> subject.runtime.runTasks(random.nextInt(1, 8));
                    case 11 -> subject.store.raiseGcThreshold(randomRetainedTimestamp());
                    case 12 -> rareEvent();
                    case 13 -> checkSnapshotOutlivesChanges();
                    default -> checkPresent();
                }
            }
            if (takesBack) {
                takeBack(0);
            }
            subject.collectThrough(now);
            checkPresent();
            subject.store.flush();
            now += Duration.ofDays(1).toNanos();
            subject.collectThrough(now);
            assertThat(subject.runs()).isLessThan(2);
            assertThat(subject.rows()).isEqualTo(history.getLast().read(Span.ALL, Selection.stateAt(now)));
            checkPresent();
        }

        private void rareEvent() {
            switch (random.nextInt(5)) {
                case 0 -> subject.store.expectBackup();
                case 1 -> subject.store.setRetentionNanos(Duration.ofSeconds(2).toNanos());
                case 2 -> {
                    subject.store.flush();
                    flushedBatches = history.size() - 1;
                }
                default -> crash();
            }
        }

        private void commitBatch() {
            Model model = history.getLast().copy();
            Store.Batch batch = subject.store.batch();
            now += random.nextBoolean()
                    ? 1
                    : random.nextLong(Duration.ofSeconds(1).toNanos());
            for (int left = random.nextInt(10) == 0 ? 400 : random.nextInt(12); left > 0; left--) {
                if (left < 12 && random.nextInt(60) == 0) {
                    Span span = randomSpan();
                    batch.clear(span);
                    model.clear(span);
                }
                Key key = randomKey();
                Version previous = model.get(key, Long.MAX_VALUE);
                if (random.nextInt(4) == 0) {
                    assertSameVersion(batch.latest(key), previous, subject.store.gcThreshold());
                }
                now++;
                long timestamp = random.nextInt(4) == 0
                        ? random.nextLong(Math.max(previous.timestamp(), takenBackAt), now) + 1
                        : now;
                Version version = new Version(key, timestamp, randomValue());
                batch.put(version);
                model.put(version);
            }
            commit(batch, model);
        }

        /** Clears what the last call has announced, and announces this many other clears. */
        private void takeBack(int announced) {
            Model model = history.getLast().copy();
            Store.Batch batch = subject.store.batch();
            Version own = new Version(randomKey(), ++now, randomValue());
            takenBackAt = now;
            batch.put(own);
            model.put(own);
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                snapshot.forEachSystem(Span.ofPrefix(KeptHistory.ROWS), (_, row) -> {
                    KeptHistory.decode(row).forEach(batch::clear);
                    KeptHistory.decode(row).forEach(model::clear);
                });
            }
            for (Key key : List.of(own.key(), randomKey())) {
                assertSameVersion(batch.latest(key), model.get(key, Long.MAX_VALUE), subject.store.gcThreshold());
            }
            List<Clearing> next = Stream.generate(() -> new Clearing(randomSpan(), now))
                    .limit(announced)
                    .toList();
            batch.putSystem(KeptHistory.ROWS, KeptHistory.encode(next));
            commit(batch, model);
            checkPresent();
        }

        private void ingestParcel() {
            Model model = history.getLast().copy();
            now++;
            List<Version> rows = Stream.generate(this::randomKey)
                    .limit(200)
                    .distinct()
                    .sorted()
                    .dropWhile(_ -> random.nextInt(20) > 0)
                    .limit(random.nextInt(1, 40))
                    .map(key -> new Version(key, now, randomValue()))
                    .toList();
            if (!rows.isEmpty()) {
                rows.forEach(model::put);
                Store.Batch batch = subject.store.batch();
                batch.ingest(subject.deliver(rows, random), now);
                commit(batch, model);
            }
        }

        private void commit(Store.Batch batch, Model model) {
            subject.runtime.runTasks(random.nextInt(2));
            batch.putSystem(
                    BATCH_NUMBER, ByteBuffer.allocate(4).putInt(history.size()).array());
            batch.commit();
            history.add(model);
        }

        private void crash() {
            subject.crashAndReopen(random);
            int[] survived = {0};
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                snapshot.forEachSystem(
                        Span.ofPrefix(BATCH_NUMBER),
                        (_, value) -> survived[0] = ByteBuffer.wrap(value).getInt());
            }
            assertThat(survived[0]).isGreaterThanOrEqualTo(flushedBatches);
            history.subList(survived[0] + 1, history.size()).clear();
            checkPresent();
        }

        private void checkSnapshotOutlivesChanges() {
            Model model = history.getLast();
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                commitBatch();
                subject.store.raiseGcThreshold(randomRetainedTimestamp());
                subject.runtime.runTasks(random.nextInt(20));
                check(snapshot, model);
            }
        }

        private void checkPresent() {
            Model model = history.getLast();
            for (int i = 0; i < 10; i++) {
                Key key = randomKey();
                assertSameVersion(
                        subject.store.latest(key), model.get(key, Long.MAX_VALUE), subject.store.gcThreshold());
            }
            try (Store.Snapshot snapshot = subject.store.snapshot()) {
                check(snapshot, model);
            }
        }

        private void check(Store.Snapshot snapshot, Model model) {
            long from =
                    random.nextInt(3) == 0 ? snapshot.gcThreshold() : random.nextLong(snapshot.gcThreshold(), now + 1);
            long to = random.nextLong(from, now + 1);
            for (int i = 0; i < 10; i++) {
                Key key = randomKey();
                assertSameVersion(snapshot.get(key, from), model.get(key, from), snapshot.gcThreshold());
            }
            for (Selection selection :
                    List.of(Selection.stateAt(from), Selection.changes(from, to), Selection.history(from, to))) {
                Span span = random.nextBoolean() ? Span.ALL : randomSpan();
                PageLimits limits = new PageLimits(1 << random.nextInt(20), 1 << random.nextInt(12));
                List<Page> pages = TestStore.pages(snapshot, span, selection, limits);
                assertThat(pages).allMatch(page -> page.versions().size() <= limits.versions());
                assertThat(TestStore.versions(pages))
                        .as(() -> selection + " of " + span)
                        .isEqualTo(model.read(span, selection));
                assertThat(readBackwards(snapshot, span, selection.to(), limits).reversed())
                        .as(() -> span + " backwards at " + selection.to())
                        .isEqualTo(model.read(span, Selection.stateAt(selection.to())));
            }
        }

        private static List<Version> readBackwards(Store.Snapshot snapshot, Span span, long asOf, PageLimits limits) {
            List<Version> versions = new ArrayList<>();
            for (Key end = span.end(); end != null; ) {
                ReversePage page = snapshot.readBackwards(span.withEnd(end), asOf, limits);
                assertThat(page.versions()).hasSizeLessThanOrEqualTo(limits.versions());
                versions.addAll(page.versions());
                end = page.resume();
            }
            return versions;
        }

        /** GC may have turned a delete at or below the threshold into no version at all. */
        private static void assertSameVersion(Version actual, Version expected, long threshold) {
            boolean collectable = !expected.isLive() && expected.timestamp() <= threshold;
            assertThat(actual).isIn(expected, collectable ? Version.absent(expected.key()) : expected);
        }

        private long randomRetainedTimestamp() {
            long threshold = subject.store.gcThreshold();
            return random.nextLong(threshold, threshold + (now - threshold) / random.nextInt(1, 4) + 1);
        }

        private Key randomKey() {
            byte[] bytes = new byte[random.nextInt(200) == 0 ? Limits.KEY_BYTES_MAX : random.nextInt(keyLengthMax) + 1];
            Arrays.fill(bytes, AWKWARD_BYTES[random.nextInt(AWKWARD_BYTES.length)]);
            for (int i = 0; i < bytes.length && i < keyLengthMax; i++) {
                bytes[i] = AWKWARD_BYTES[random.nextInt(AWKWARD_BYTES.length)];
            }
            return Key.of(bytes);
        }

        private Span randomSpan() {
            return new Span(
                    random.nextInt(5) == 0 ? Key.EMPTY : randomKey(), random.nextInt(5) == 0 ? Key.EMPTY : randomKey());
        }

        private byte[] randomValue() {
            if (random.nextInt(5) == 0) {
                return null;
            }
            return TestStore.noise(random, random.nextInt(40) == 0 ? 60_000 : random.nextInt(4) * 30);
        }
    }
}
