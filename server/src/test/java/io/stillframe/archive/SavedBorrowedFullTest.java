package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A collection that two real clusters of release 0.8.0 owned in turn. The second was restored to a moment inside the first's
 * incremental. If this fails, users' backups no longer open. Never replace the fixture.
 */
class SavedBorrowedFullTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-borrowed.zip");
    private static final long FORMER_OWNERS_LAST = 1799574283343561802L;
    private static final long BIRTH = 1799574289550539102L;

    private Archive archive;

    @BeforeEach
    void unpackFixture(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE)) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        archive = new Archive(new DirectoryDestination(folder), null);
    }

    @Test
    void itIsWhole() {
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void theSuccessorGoesOnFromTheFork() {
        assertThat(stateAt(FORMER_OWNERS_LAST)).containsExactly("a=1", "b=0", "c=dropped");
        assertThat(stateAt(BIRTH)).containsExactly("a=1", "b=0", "c=0");
        assertThat(stateAt(null)).containsExactly("a=1", "c=0", "d=1");
    }

    private List<String> stateAt(@Nullable Long timestamp) {
        return Owners.restore(archive, timestamp, null).stream()
                .map(row -> new String(row.key().bytes(), UTF_8) + "=" + new String(row.value(), UTF_8))
                .toList();
    }
}
