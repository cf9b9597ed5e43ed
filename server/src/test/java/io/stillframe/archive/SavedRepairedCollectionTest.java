package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A continuous backup by a real cluster of release 0.7.1, under {@link History#KEY}. It has a merged full, keys that
 * expire, and a transfer between two ranges on each side of a repair. If this fails, users' backups no longer open. Never
 * replace the fixture.
 */
class SavedRepairedCollectionTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-0.7.1.zip");
    private static final String OWNER = "c9aaea78ac87f055";
    private static final String MERGED = "20270110-045555-merged-47d59f6ecfb8-c2999825";
    private static final long EXPORTED_FULL = 1799556949251709831L;
    private static final long SHORT_EXPIRES =
            1799556950310753016L + Duration.ofSeconds(20).toNanos();
    private static final long FIRST_TRANSFER = 1799556950364559363L;
    private static final long TRANSFER_AFTER_REPAIR = 1799556984610994179L;
    private static final long LAST_ROUND = 1799557011148279280L;

    private Archive archive;

    @BeforeEach
    void unpackFixture(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE)) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        archive = new Archive(new DirectoryDestination(folder), History.KEY);
    }

    @Test
    void itsLogListsEveryBackupAndAllAreSound() {
        Contents contents = archive.contents();

        assertThat(contents.damagedLog()).isNull();
        assertThat(contents.backups()).hasSize(20);
        assertThat(contents.restorable()).containsExactly(new Period(EXPORTED_FULL, LAST_ROUND, OWNER));
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void theMergedFullKeepsItsProofAndKeys() {
        assertThat(archive.merges().proofs().isTrusted(MERGED)).isTrue();
        assertThat(archive.dump(MERGED))
                .toIterable()
                .map(row -> new String(row.key().bytes(), UTF_8))
                .containsExactly("ann", "long", "short", "zoe");
    }

    @Test
    void eachTransferAndExpiryShowsWholeFromItsOwnMoment() {
        assertThat(stateAt(FIRST_TRANSFER - 1)).containsExactly("ann=100", "gone=0", "long=0", "short=1", "zoe=0");
        assertThat(stateAt(FIRST_TRANSFER)).containsExactly("ann=75", "gone=0", "long=0", "short=1", "zoe=25");
        assertThat(stateAt(SHORT_EXPIRES - 1)).containsExactly("ann=75", "long=0", "short=1", "zoe=25");
        assertThat(stateAt(SHORT_EXPIRES)).containsExactly("ann=75", "long=0", "zoe=25");
        assertThat(stateAt(TRANSFER_AFTER_REPAIR)).containsExactly("ann=50", "long=0", "zoe=50");
        assertThat(stateAt(LAST_ROUND)).containsExactly("ann=50", "long=0", "zoe=50");
    }

    private List<String> stateAt(long timestamp) {
        return History.restore(archive, timestamp).stream()
                .map(row -> new String(row.key().bytes(), UTF_8) + "=" + new String(row.value(), UTF_8))
                .toList();
    }
}
