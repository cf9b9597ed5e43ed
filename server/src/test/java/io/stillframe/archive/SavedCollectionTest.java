package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A collection that release 0.4.0 wrote from {@link OpenFormatTest#fixtureHistory}: a full backup at time 20 under
 * {@link History#KEY}, a change of key, and an incremental to time 40 that saved a setting. If this fails, users'
 * backups no longer open. Teach the new code the old format; never replace the fixture.
 */
class SavedCollectionTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-with-identity");
    private static final String COLLECTION_ID = "bb1ad57319b89cd868fb0e6f684df992";
    private static final EncryptionKey NEW_KEY = EncryptionKey.parse("2".repeat(64), "the new key");

    private final History history = OpenFormatTest.fixtureHistory();
    private final Random random = new Random(2);

    @TempDir
    private Path folder;

    @BeforeEach
    void copyFixture() throws IOException {
        SavedFiles.copy(FIXTURE, folder);
    }

    @Test
    void theNewKeyAloneOpensEveryBackup() {
        Archive archive = openWith(NEW_KEY);

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(History.restore(archive, 20L)).isEqualTo(history.stateAt(20));
        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(40));
        assertThat(archive.configurationOf(archive.chain(null)))
                .extracting(Configuration::settings)
                .isEqualTo(Map.of("history.retention", "30d"));
    }

    @Test
    void onlyItsOwnerWithTheNewKeyMayAddToIt() {
        Archive archive = openWith(NEW_KEY);

        assertThatThrownBy(() -> archive.ownership().claim("another", false, random))
                .hasMessageContaining("belongs to another cluster, " + History.CLUSTER);
        assertThatThrownBy(() -> openWith(History.KEY).ownership().claim(History.CLUSTER, false, random))
                .hasMessageContaining("encrypted with key " + NEW_KEY.id());
        assertThat(archive.ownership().claim(History.CLUSTER, false, random)).isEqualTo(COLLECTION_ID);

        BackupSpec next = History.incremental(40, 60);
        archive.marks().mark(next.id());
        history.backUp(archive, next);

        assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(60));
    }

    private Archive openWith(EncryptionKey key) {
        return new Archive(new DirectoryDestination(folder), key);
    }
}
