package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, users' data no longer opens. Teach the new code the old format; never replace the sample. */
class SavedStoreTest {
    private final Model model = SavedStore.model();

    @ParameterizedTest
    @ValueSource(strings = {"store-format-4.zip", "store-format-5.zip", "store-format-6.zip"})
    void itHoldsEveryVersionBeforeWhileAndAfterItIsCompacted(String sample, @TempDir Path directory)
            throws IOException {
        unpack(sample, directory);
        for (int steps : List.of(1, 2, 3, 200, 0)) {
            ManualRuntime runtime = new ManualRuntime();
            try (MvccStore store = (MvccStore) Stores.open(directory, 32 << 20, runtime, runtime)) {
                assertWhole(store);
                runtime.runTasks(steps);
                assertWhole(store);
                if (steps == 0) {
                    assertThat(TestStore.rowsOf(store)).isEqualTo(model.read(Span.ALL, Selection.EVERYTHING));
                }
            }
        }
    }

    @Test
    void damageInAnOldSegmentCostsOnlyItsKeys(@TempDir Path directory) throws IOException {
        unpack("store-format-4.zip", directory);
        Path segment = directory.resolve("history/5225608189600411233.seg");
        byte[] bytes = Files.readAllBytes(segment);
        bytes[bytes.length / 2] ^= 1;
        Files.write(segment, bytes);
        ManualRuntime runtime = new ManualRuntime();

        try (Store store = Stores.open(directory, 32 << 20, runtime, runtime)) {
            Span sound = new Span(key(0), key(100));
            assertThat(store.damagedAmong(List.of(sound, Span.ALL))).containsExactly(Span.ALL);
            assertThat(store.latest(key(1))).isEqualTo(model.get(key(1), Long.MAX_VALUE));
            assertThatThrownBy(() -> store.latest(key(SavedStore.KEYS + 100)))
                    .isInstanceOf(DamagedStoreException.class);
        }
    }

    private static void unpack(String sample, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources", sample))) {
            SavedFiles.copy(zip.getPath("/"), directory);
        }
    }

    private void assertWhole(Store store) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            for (Selection selection : List.of(
                    Selection.history(SavedStore.THRESHOLD, SavedStore.NEWEST),
                    Selection.stateAt(200),
                    Selection.changes(200, SavedStore.NEWEST))) {
                PageLimits limits = new PageLimits(20_000, Integer.MAX_VALUE);
                assertThat(TestStore.versions(TestStore.pages(snapshot, Span.ALL, selection, limits)))
                        .isEqualTo(model.read(Span.ALL, selection));
            }
            for (int number = 0; number < SavedStore.KEYS + 600; number++) {
                assertThat(store.latest(key(number))).isEqualTo(model.get(key(number), Long.MAX_VALUE));
                long past = SavedStore.THRESHOLD + number % 300;
                assertThat(snapshot.get(key(number), past)).isEqualTo(model.get(key(number), past));
            }
        }
    }
}
