package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Piece;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A continuous backup by a real cluster of release 0.6.0, which began plain and was then given {@link History#KEY}. If
 * this fails, users' backups no longer open. Never replace the fixture.
 */
class SavedMixedCollectionTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-mixed.zip");
    private static final String OWNER = "050d896de8f99997";
    private static final long PLAIN_FULL = 1799412029241184684L;
    private static final long A_WRITTEN = 1799412035241604643L;
    private static final long B_DELETED = 1799412041187180407L;
    private static final long LAST_ROUND = 1799412055911798177L;

    private final Random random = new Random(1);
    private Archive plain;
    private Archive encrypted;

    @BeforeEach
    void unpackFixture(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(FIXTURE)) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        plain = new Archive(new DirectoryDestination(folder), null);
        encrypted = new Archive(new DirectoryDestination(folder), History.KEY);
    }

    @Test
    void itsPlainAndItsEncryptedMomentsAreRestored() {
        assertThat(encrypted.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(plain.contents().restorable()).containsExactly(new Period(PLAIN_FULL, LAST_ROUND, OWNER));
        assertThat(stateAt(plain, A_WRITTEN - 1)).containsExactly("a=0", "b=0");
        assertThat(stateAt(plain, A_WRITTEN)).containsExactly("a=1", "b=0");
        assertThat(stateAt(encrypted, B_DELETED)).containsExactly("a=1");
        assertThat(stateAt(encrypted, LAST_ROUND)).containsExactly("a=1", "c=1");
    }

    @Test
    void itsOwnerGoesOnWithTheKeyAndLeavesNoGap() {
        assertThatThrownBy(() -> plain.ownership().claim(OWNER, false, random)).hasMessageContaining("is encrypted");
        encrypted.ownership().claim(OWNER, false, random);
        long from = encrypted.coverage().startForSchedule(OWNER, LAST_ROUND, 0);
        BackupSpec next = new BackupSpec("next", OWNER, Kind.INCREMENTAL, from, LAST_ROUND + 9, List.of());
        encrypted.marks().mark(next.id());
        List<Piece> pieces =
                new History(1).export(encrypted, next.id(), List.of(new Version(Key.of("a"), LAST_ROUND + 1, null)));

        encrypted.publishInChain(next, List.of(), pieces, random);

        assertThat(plain.contents().restorable()).containsExactly(new Period(PLAIN_FULL, next.asOf(), OWNER));
        assertThat(stateAt(encrypted, next.asOf())).containsExactly("c=1");
        assertThat(stateAt(plain, A_WRITTEN)).containsExactly("a=1", "b=0");
    }

    private static List<String> stateAt(Archive archive, long timestamp) {
        return History.restore(archive, timestamp).stream()
                .map(row -> new String(row.key().bytes(), UTF_8) + "=" + new String(row.value(), UTF_8))
                .toList();
    }
}
