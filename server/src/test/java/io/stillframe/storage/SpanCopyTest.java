package io.stillframe.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.copy.CopyPiece;
import io.stillframe.storage.copy.SpanCopy;
import io.stillframe.storage.run.CopiedSlice;
import io.stillframe.storage.run.Parcel;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SpanCopyTest {
    private static final int KEYS = 1000;
    private static final Span MIDDLE = new Span(TestStore.key(100), TestStore.key(900));
    private static final PageLimits LIMITS = new PageLimits(3000, 20);

    private final TestStore sender = new TestStore(TestStore.Kind.MEMORY);
    private final TestStore receiver = new TestStore(TestStore.Kind.MEMORY);
    private SplittableRandom random = new SplittableRandom(1);
    private long now;
    private boolean flushesEachFile;

    @AfterEach
    void close() {
        sender.close();
        receiver.close();
    }

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theReceiverAnswersAsTheSenderDoesWhateverLayersThatHad(int seed) {
        random = new SplittableRandom(seed);
        for (int step = 0; step < 25; step++) {
            changeSender();
        }

        commit(receiver, batch -> batch.clear(MIDDLE));
        flushesEachFile = seed % 2 == 0;
        deliver(piecesOf(MIDDLE));

        assertSameHistory();
        receiver.store.flush();
        receiver.crashAndReopen(random);
        sender.collectThrough(now - 3);
        receiver.collectThrough(now - 3);
        assertSameHistory();
    }

    /** The second file of the upper layer overlaps nothing, but goes on with the key that ends the first. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aKeyWhoseVersionsGoOnFromOneFileToTheNextKeepsThemInOrder(boolean flushAfterEachFile) {
        write(100, 400);
        sender.store.flush();
        List<Version> upper = new ArrayList<>(versions(390, 400, false));
        IntStream.range(0, 200).forEach(_ -> upper.addAll(versions(500, 501, false)));
        sender.put(upper);
        sender.store.flush();
        flushesEachFile = flushAfterEachFile;

        deliver(piecesOf(MIDDLE));
        receiver.store.flush();

        assertThat(receiver.store.latest(TestStore.key(500)).timestamp()).isEqualTo(now);
        assertSameHistory();
    }

    @Test
    void aFileWithTheVersionsOfOneKeyIsNotHiddenByTheClearThatCameBeforeIt() {
        IntStream.range(0, 100).forEach(_ -> write(100, 101));
        commit(receiver, batch -> batch.clear(MIDDLE));

        deliver(piecesOf(MIDDLE));

        assertSameHistory();
    }

    @Test
    void loadedRowsArriveAsFilesAndAreNotWrittenAgain() {
        write(0, KEYS);
        sender.collectThrough(now);

        List<CopyPiece> pieces = piecesOf(MIDDLE);
        deliver(pieces);
        receiver.store.flush();
        receiver.collectThrough(now);

        long sentBytes = pieces.stream()
                .mapToLong(piece -> piece instanceof CopyPiece.OfFile file ? file.bytes().length : 0)
                .sum();
        assertThat(pieces.getLast()).isEqualTo(new CopyPiece.OfRows(List.of(), true));
        assertThat(receiver.segmentBytesWritten()).isEqualTo(sentBytes);
        assertThat(receiver.runs()).isOne();
        assertSameHistory();
    }

    @Test
    void aSegmentWithinTheSpanGoesUnchangedButNotIfAnyByteOfItIsDamaged() throws IOException {
        try (TestStore onDisk = new TestStore(TestStore.Kind.ROCKS)) {
            onDisk.put(versions(0, 40_000, false));
            onDisk.store.flush();
            Path segment = TestStore.files(onDisk.directory).stream()
                    .map(File::toPath)
                    .filter(path -> path.toString().endsWith(".seg"))
                    .findFirst()
                    .orElseThrow();
            byte[] sound = Files.readAllBytes(segment);
            ByteArrayOutputStream sent = new ByteArrayOutputStream();
            for (CopyPiece piece : piecesOf(onDisk, Span.ALL)) {
                sent.write(piece instanceof CopyPiece.OfFile part ? part.bytes() : new byte[0]);
            }
            assertThat(sent.toByteArray()).isEqualTo(sound);

            // Ever longer strides from the end meet the root, the last index page and then blocks.
            for (int stride = 1, at = sound.length - 1; at >= 0; at -= stride, stride += 1 + stride / 4) {
                byte[] damaged = sound.clone();
                damaged[at] ^= 1;
                Files.write(segment, damaged);
                assertThatThrownBy(() -> piecesOf(onDisk, Span.ALL)).isInstanceOf(DamagedStoreException.class);
            }
        }
    }

    @Test
    void largeRunsWhoseKeysInterleaveArriveAsOne() {
        for (int run = 0; run < 3; run++) {
            List<Version> all = versions(0, KEYS, false);
            sender.put(IntStream.iterate(run, key -> key < KEYS, key -> key + 3)
                    .mapToObj(all::get)
                    .toList());
            sender.store.flush();
        }

        deliver(piecesOf(MIDDLE));
        receiver.store.flush();

        assertThat(receiver.runs()).isOne();
        assertSameHistory();
    }

    @Test
    void anIncrementalAfterACopyDoesNotReadTheOldRows() {
        write(0, KEYS);
        sender.collectThrough(now);
        long full = now;
        IntStream.range(1, 9).forEach(hundred -> write(100 * hundred, 100 * hundred + 1));

        deliver(piecesOf(MIDDLE));
        receiver.store.flush();

        List<Page> pages = receiver.pages(Selection.changes(full, now), TestStore.EXPORT_PAGE);
        assertThat(TestStore.versions(pages)).hasSize(8);
        assertThat(pages.stream().mapToLong(Page::scannedBytes).sum()).isLessThan(2000);
    }

    @Test
    void aSmallSpanAndAnOlderReceiverGetOnlyRows() {
        write(0, KEYS);
        sender.store.flush();

        assertThat(piecesOf(new Span(TestStore.key(5), TestStore.key(8))))
                .hasOnlyElementsOfType(CopyPiece.OfRows.class);
    }

    @Test
    void aFileThatWasNeverAdoptedIsGoneAfterARestart() {
        write(0, KEYS);
        CopyPiece.OfFile first = (CopyPiece.OfFile) piecesOf(MIDDLE).getFirst();
        receiver.store.parcels().write(Parcel.newId(random), 0, ByteBuffer.wrap(first.bytes()), true);

        receiver.crashAndReopen(random);

        assertThat(receiver.store.parcels().takeFound()).isEmpty();
    }

    private void changeSender() {
        int first = random.nextInt(KEYS);
        int end = Math.min(KEYS, first + 1 + random.nextInt(random.nextBoolean() ? 20 : KEYS));
        switch (random.nextInt(12)) {
            case 0 -> sender.collectThrough(Math.max(0, now - 3 - random.nextInt(5)));
            case 1, 2 -> sender.store.flush();
            case 3 -> commit(sender, batch -> batch.clear(new Span(TestStore.key(first), TestStore.key(end))));
            case 4 -> {
                List<Version> rows = versions(first, Math.min(end, first + 80), false);
                Parcel parcel = sender.deliver(rows, random);
                commit(sender, batch -> batch.ingest(parcel, now));
            }
            case 5 -> IntStream.range(0, 300).forEach(_ -> write(first, first + 1));
            default -> sender.put(versions(first, end, true));
        }
    }

    private void write(int first, int end) {
        sender.put(versions(first, end, false));
    }

    private List<Version> versions(int first, int end, boolean withDeletes) {
        now++;
        return IntStream.range(first, end)
                .mapToObj(key -> new Version(
                        TestStore.key(key),
                        now,
                        withDeletes && random.nextInt(4) == 0 ? null : TestStore.noise(random, 100)))
                .toList();
    }

    private List<CopyPiece> piecesOf(Span span) {
        return piecesOf(sender, span);
    }

    private static List<CopyPiece> piecesOf(TestStore source, Span span) {
        List<CopyPiece> pieces = new ArrayList<>();
        try (Store.Snapshot snapshot = source.store.snapshot();
                SpanCopy copy = snapshot.copy(span, LIMITS)) {
            do {
                pieces.add(copy.next(LIMITS.scannedBytes()));
            } while (!(pieces.getLast() instanceof CopyPiece.OfRows rows && rows.last()));
        }
        return pieces;
    }

    private void deliver(List<CopyPiece> pieces) {
        receiver.store.raiseGcThreshold(sender.store.gcThreshold());
        long fileId = 0;
        for (CopyPiece piece : pieces) {
            switch (piece) {
                case CopyPiece.OfRows rows -> receiver.put(rows.versions());
                case CopyPiece.OfFile file -> {
                    fileId = file.offset() == 0 ? Parcel.newId(random) : fileId;
                    store(file, fileId);
                }
            }
        }
    }

    private void store(CopyPiece.OfFile part, long fileId) {
        receiver.store.parcels().write(fileId, part.offset(), ByteBuffer.wrap(part.bytes()), part.finished() != null);
        if (part.finished() != null) {
            ByteWriter wire = new ByteWriter(64);
            part.finished().write(wire);
            commit(receiver, batch -> batch.adopt(CopiedSlice.read(new ByteReader(wire.toBytes())), fileId));
            if (flushesEachFile) {
                receiver.store.flush();
            }
        }
    }

    private static void commit(TestStore target, Consumer<Store.Batch> change) {
        Store.Batch batch = target.store.batch();
        change.accept(batch);
        batch.commit();
    }

    /** The receiver must have nothing outside the span, although its files may. */
    private void assertSameHistory() {
        long threshold = sender.store.gcThreshold();
        Selection retained = Selection.history(threshold, Long.MAX_VALUE);
        List<Version> expected = sender.read(retained).stream()
                .filter(version -> MIDDLE.contains(version.key()))
                .toList();
        assertThat(receiver.read(retained)).isEqualTo(expected);
        try (Store.Snapshot theirs = sender.store.snapshot();
                Store.Snapshot ours = receiver.store.snapshot()) {
            for (int key = 100; key < 900; key++) {
                long asOf = key % 2 == 0 ? now : random.nextLong(threshold, now + 1);
                assertThat(ours.get(TestStore.key(key), asOf).value())
                        .isEqualTo(theirs.get(TestStore.key(key), asOf).value());
            }
        }
    }
}
