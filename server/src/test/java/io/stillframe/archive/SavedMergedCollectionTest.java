package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.chain.Contents;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.verify.Verification;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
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
 * A continuous backup by a real cluster of release 0.7.0, under {@link History#KEY}. It has a log with a checkpoint, two
 * merged fulls with their proofs, fingerprints and keys that expire. If this fails, users' backups no longer open. Never
 * replace the fixture.
 */
class SavedMergedCollectionTest {
    private static final Path FIXTURE = Path.of("src/test/resources/backup-0.7.0.zip");
    private static final String OWNER = "ecd6fba1a5a68980";
    private static final String FIRST_MERGED = "20270108-225802-merged-c4cb51ad1c9e-03909637";
    private static final long LONG_WRITTEN = 1799449027122820948L;
    private static final long EXPORTED_FULL = 1799449028311319525L;
    private static final long SHORT_WRITTEN = 1799449030148784614L;
    private static final long A_WRITTEN = 1799449030940472664L;
    private static final long B_DELETED = 1799449031684508850L;
    private static final long LAST_ROUND = 1799449170140220131L;

    /** Between the two merged fulls. */
    private static final long SHORT_EXPIRES =
            SHORT_WRITTEN + Duration.ofSeconds(90).toNanos();

    private static final long LONG_EXPIRES =
            LONG_WRITTEN + Duration.ofDays(36_500).toNanos();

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
        Verification verification = archive.verify(null, Runnable::run);

        assertThat(contents.damagedLog()).isNull();
        assertThat(contents.backups()).hasSize(52);
        assertThat(contents.restorable()).containsExactly(new Period(EXPORTED_FULL, LAST_ROUND, OWNER));
        assertThat(verification.problems()).isEmpty();
        assertThat(verification.proofs()).hasSize(5);
    }

    @Test
    void aMergedFullKeepsItsProofTimestampsAndDeadlines() {
        assertThat(archive.merges().proofs().isTrusted(FIRST_MERGED)).isTrue();
        assertThat(archive.dump(FIRST_MERGED))
                .toIterable()
                .containsExactly(
                        new Version(Key.of("a"), A_WRITTEN, "1".getBytes(UTF_8)),
                        new Version(Key.of("long"), LONG_WRITTEN, "0".getBytes(UTF_8), LONG_EXPIRES),
                        new Version(Key.of("short"), SHORT_WRITTEN, "1".getBytes(UTF_8), SHORT_EXPIRES));
    }

    @Test
    void eachChangeAndExpiryShowsFromItsOwnMoment() {
        assertThat(stateAt(EXPORTED_FULL)).containsExactly("a=0", "b=0", "long=0");
        assertThat(stateAt(A_WRITTEN)).containsExactly("a=1", "b=0", "long=0", "short=1");
        assertThat(stateAt(B_DELETED)).containsExactly("a=1", "long=0", "short=1");
        assertThat(stateAt(SHORT_EXPIRES - 1)).containsExactly("a=1", "long=0", "short=1");
        assertThat(stateAt(SHORT_EXPIRES)).containsExactly("a=1", "long=0");
        assertThat(stateAt(LAST_ROUND)).containsExactly("a=1", "c=1", "long=0");
    }

    private List<String> stateAt(long timestamp) {
        return History.restore(archive, timestamp).stream()
                .map(row -> new String(row.key().bytes(), UTF_8) + "=" + new String(row.value(), UTF_8))
                .toList();
    }
}
