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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two minutes of a continuous backup by a real cluster of release 0.4.0: a full, rounds, and a wider round over the
 * first two changes. If this fails, users' backups no longer open. Never replace the fixture.
 */
class SavedRoundsTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-continuous.zip");
    private static final long FULL = 1799234183216374983L;
    private static final long A_WRITTEN = 1799234183557095179L;
    private static final long B_DELETED = 1799234188578319183L;
    private static final long C_WRITTEN = 1799234292976503103L;
    private static final long LAST_ROUND = 1799234300756313868L;

    private Archive archive;

    @BeforeEach
    void unpackFixture(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE)) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        archive = new Archive(new DirectoryDestination(folder), null);
    }

    @Test
    void itIsWholeAndHasNoGap() {
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(archive.contents().restorable())
                .singleElement()
                .matches(period -> period.from() == FULL && period.to() == LAST_ROUND);
    }

    @Test
    void eachChangeShowsFromItsOwnMoment() {
        assertThat(stateAt(A_WRITTEN - 1)).containsExactly("a=0", "b=0", "c=0");
        assertThat(stateAt(A_WRITTEN)).containsExactly("a=1", "b=0", "c=0");
        assertThat(stateAt(B_DELETED)).containsExactly("a=1", "c=0");
        assertThat(stateAt(C_WRITTEN - 1)).containsExactly("a=1", "c=0");
        assertThat(stateAt(LAST_ROUND)).containsExactly("a=1", "c=1");
    }

    private List<String> stateAt(long timestamp) {
        return History.restore(archive, timestamp).stream()
                .map(row -> new String(row.key().bytes(), UTF_8) + "=" + new String(row.value(), UTF_8))
                .toList();
    }
}
