package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.disk.DiskFailureException;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.TestStore.Kind;
import io.stillframe.storage.base.RocksLibrary;
import io.stillframe.storage.run.Segment;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksFailureTest {
    private static final int KEYS = 2000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedBlockFailsReadsAndNeverLooksEmptyToGc(boolean folded) throws IOException {
        try (TestStore subject = loadedAndClosed(folded)) {
            try (RandomAccessFile file =
                    new RandomAccessFile(largestFile(subject.directory).toFile(), "rw")) {
                file.seek(file.length() / 2);
                file.write(new byte[64]);
            }
            if (folded) {
                assertThatThrownBy(subject::open).isInstanceOf(DamagedStoreException.class);
                return;
            }
            subject.open();

            assertThatThrownBy(() -> subject.read(Selection.stateAt(1))).isInstanceOf(DamagedStoreException.class);
            assertThatThrownBy(() -> IntStream.range(0, KEYS)
                            .forEach(number -> assertThat(
                                            subject.store.latest(key(number)).isLive())
                                    .isTrue()))
                    .isInstanceOf(DamagedStoreException.class);
            subject.put(everyKey(2));
            // GC goes around a damaged segment, which stays until its span is cleared.
            subject.collectThrough(2);
            assertThat(subject.store.damagedAmong(List.of(Span.ALL))).containsExactly(Span.ALL);
            assertThatThrownBy(() -> subject.read(Selection.stateAt(2))).isInstanceOf(DamagedStoreException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMissingFileIsDamage(boolean folded) throws IOException {
        try (TestStore subject = loadedAndClosed(folded)) {
            Files.delete(largestFile(subject.directory));

            assertThatThrownBy(subject::open).isInstanceOf(DamagedStoreException.class);
        }
    }

    @Test
    void aPageThatAScanHasKeptDoesNotHideTheDamageThatAGetMeets() throws IOException {
        try (TestStore subject = loadedAndClosed(false)) {
            subject.open();
            assertThat(subject.rows()).hasSize(KEYS);
            Segment segment = ((MvccStore) subject.store)
                    .runs()
                    .getFirst()
                    .slices()
                    .getFirst()
                    .segment();
            Path path = subject.directory.resolve("history/%012d.seg".formatted(segment.id()));
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
                int inLastPage = segment.summary().indexOffset() - 1;
                file.seek(inLastPage);
                int old = file.read();
                file.seek(inLastPage);
                file.write(~old);
            }

            assertThatThrownBy(() -> IntStream.range(0, KEYS).forEach(number -> subject.store.latest(key(number))))
                    .isInstanceOf(DamagedStoreException.class);
            assertThat(subject.store.damagedAmong(List.of(Span.ALL))).containsExactly(Span.ALL);
        }
    }

    @Test
    void aLostIndexIsDamageAndTheTablesAreLeftAlone() throws IOException {
        try (TestStore subject = loadedAndClosed(true)) {
            Path table = largestFile(subject.directory);
            Files.delete(subject.directory.resolve("CURRENT"));

            assertThatThrownBy(subject::open).isInstanceOf(DamagedStoreException.class);
            assertThat(table).exists();
        }
    }

    @Test
    void segmentsWhoseTablesAreAllGoneAreDamageAndAreLeftAlone() {
        try (TestStore subject = loadedAndClosed(false)) {
            Path segment = largestFile(subject.directory);
            Stream.of(subject.directory.toFile().listFiles(File::isFile)).forEach(File::delete);
            assertThatThrownBy(subject::open).isInstanceOf(DamagedStoreException.class);
            assertThat(segment).exists();
        }
    }

    @Test
    void aSegmentThatACrashLeftHalfWrittenIsDeleted() throws IOException {
        try (TestStore subject = loadedAndClosed(false)) {
            Path leftover = Files.write(subject.directory.resolve("history/000000000099.seg"), new byte[10]);
            subject.open();
            assertThat(leftover).doesNotExist();
            assertThat(subject.read(Selection.stateAt(1))).hasSize(KEYS);
        }
    }

    @Test
    void anotherReleasesTablesAreRefusedAndAreNotDamage(@TempDir Path directory) throws RocksDBException {
        RocksLibrary.load();
        try (Options options = new Options().setCreateIfMissing(true);
                RocksDB other = RocksDB.open(options, directory.toString())) {
            other.createColumnFamily(new ColumnFamilyDescriptor(Key.of("other").bytes()))
                    .close();
        }
        ManualRuntime runtime = new ManualRuntime();

        assertThatThrownBy(() -> Stores.open(directory, 8 << 20, runtime, runtime))
                .isNotInstanceOf(DamagedStoreException.class)
                .hasMessageContaining("the release that wrote it");
    }

    @Test
    void aDirectoryInUseIsADiskFailureAndNotDamage() {
        try (TestStore subject = new TestStore(Kind.ROCKS)) {
            assertThatThrownBy(subject::open).isInstanceOf(DiskFailureException.class);
        }
    }

    @Test
    void aClosedStoreRefusesCallsInsteadOfCrashingTheProcess() {
        try (TestStore subject = loadedAndClosed(true)) {
            assertThatThrownBy(() -> subject.store.latest(key(0))).hasMessageContaining("closed");
            assertThatThrownBy(subject.store::snapshot).hasMessageContaining("closed");
            assertThatThrownBy(subject.store::flush).hasMessageContaining("closed");
        }
    }

    @Test
    void aKilledProcessLeavesWholeBatchesAndOneCopyOfTheLibrary(@TempDir Path directory, @TempDir Path temporary)
            throws Exception {
        for (int kill = 0; kill < 2; kill++) {
            long flushed = writeUntilKilled(directory, temporary);

            ManualRuntime runtime = new ManualRuntime();
            try (Store store = Stores.open(directory, 8 << 20, runtime, runtime);
                    Store.Snapshot snapshot = store.snapshot()) {
                List<Long> applied = new ArrayList<>();
                snapshot.forEachSystem(
                        Span.ALL,
                        (_, value) -> applied.add(ByteBuffer.wrap(value).getLong()));
                long last = applied.getFirst();
                assertThat(last).isGreaterThanOrEqualTo(flushed);
                assertThat(TestStore.versions(TestStore.pages(
                                snapshot, Span.ALL, Selection.stateAt(Long.MAX_VALUE), TestStore.EXPORT_PAGE)))
                        .hasSize(KEYS)
                        .allMatch(
                                version -> version.timestamp() == last && version.equals(store.latest(version.key())));
            }
        }
        try (Stream<Path> files = Files.walk(temporary)) {
            // LZ4 unpacks its own small library for each process, and a killed one leaves it behind.
            assertThat(files.filter(Files::isRegularFile)
                            .filter(file -> !file.getFileName().toString().startsWith("liblz4")))
                    .hasSize(1);
        }
    }

    /** Returns the last timestamp that the process reported as flushed. */
    private static long writeUntilKilled(Path directory, Path temporary) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + temporary,
                        "-cp",
                        System.getProperty("java.class.path"),
                        EndlessWriter.class.getName(),
                        directory.toString())
                .redirectErrorStream(true)
                .start();
        try (BufferedReader lines = process.inputReader()) {
            return lines.lines().limit(40).mapToLong(Long::parseLong).max().orElseThrow();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static List<Version> everyKey(long timestamp) {
        SplittableRandom random = new SplittableRandom(timestamp);
        return IntStream.range(0, KEYS)
                .mapToObj(number -> new Version(key(number), timestamp, TestStore.noise(random, 500)))
                .toList();
    }

    /** The data is in a table of RocksDB if an earlier release has folded it, and otherwise in a segment. */
    private static TestStore loadedAndClosed(boolean folded) {
        TestStore subject = new TestStore(Kind.ROCKS);
        if (folded) {
            subject.closeWithOldBase(everyKey(1));
        } else {
            subject.put(everyKey(1));
            subject.store.flush();
            subject.store.close();
        }
        return subject;
    }

    private static Path largestFile(Path directory) {
        return Collections.max(TestStore.files(directory), Comparator.comparingLong(File::length))
                .toPath();
    }

    /** Rewrites every key in each batch, with GC at work and write buffers so small that they flush by themselves. */
    static final class EndlessWriter {
        private EndlessWriter() {}

        public static void main(String[] args) {
            ManualRuntime runtime = new ManualRuntime();
            Store store = Stores.open(Path.of(args[0]), 8 << 20, runtime, runtime);
            long flushed = 0;
            // Printing fails once the test is gone.
            for (long timestamp = store.latest(key(0)).timestamp() + 1; !System.out.checkError(); timestamp++) {
                Store.Batch batch = store.batch();
                for (int number = 0; number < KEYS; number++) {
                    batch.put(new Version(key(number), timestamp, new byte[100]));
                }
                batch.putSystem(
                        key(0),
                        ByteBuffer.allocate(Long.BYTES).putLong(timestamp).array());
                batch.commit();
                if (timestamp % 17 == 0) {
                    store.flush();
                    flushed = timestamp;
                }
                store.raiseGcThreshold(timestamp - 1);
                runtime.runTasks(20);
                System.out.println(flushed);
            }
        }
    }
}
