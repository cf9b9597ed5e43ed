package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deadlines in a collection. */
class ExpiringKeysTest {
    private static final Version LASTING = version("a", 5, Version.NEVER);
    private static final Version SHORTENED = version("a", 12, 15);
    private static final Version BRIEF = version("b", 13, 18);

    @TempDir
    Path folder;

    private Archive archive;

    @BeforeEach
    void backUp() {
        archive = Archive.open(folder.toString(), null);
        backUp(History.full(10), List.of(LASTING));
        backUp(History.incremental(10, 20), List.of(SHORTENED, BRIEF));
    }

    @Test
    void aMomentIsJudgedAtItsOwnTimeAndAnExpiredVersionHidesOlderOnes() {
        assertThat(History.restore(archive, 11L)).containsExactly(LASTING);
        assertThat(History.restore(archive, 14L)).containsExactly(SHORTENED, BRIEF);
        assertThat(History.restore(archive, 15L)).containsExactly(BRIEF);
        assertThat(History.restore(archive, 18L)).isEmpty();
    }

    @Test
    void theKeysOfAFullExpireThoughNoIncrementalNamesThem() {
        List<Version> held = List.of(version("c", 21, 50), version("d", 22, 35), version("e", 23, 50));
        backUp(History.full(30), held);
        backUp(History.incremental(30, 40), List.of());

        assertThat(History.restore(archive, 40L)).containsExactly(held.getFirst(), held.getLast());
    }

    @Test
    void onlyASectionWithADeadlineHasTheFormatThatEarlierReleasesRefuse() throws IOException {
        assertThat(formatOfSectionIn(History.full(10))).isEqualTo(1);
        assertThat(formatOfSectionIn(History.incremental(10, 20))).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"28, true", "27, false"})
    void anEarlierReleasesFullAndFingerprintMayHaveJustTheKeysThatExpiredDuringARollback(
            long hashedDeadline, boolean verifies) {
        RunningRestore rollback = new RunningRestore(new Window(25, 30), Key.of("c"), true);
        backUp(
                new BackupSpec("during", History.CLUSTER, Kind.FULL, 0, 30, List.of(rollback)),
                List.of(version("c", 21, 28)));
        archive.recordFingerprint(
                History.CLUSTER,
                30,
                new Fingerprint.Builder().add(version("c", 21, hashedDeadline)).build());

        assertThat(History.restore(archive, 30L)).isEmpty();
        assertThat(archive.verify(null, Runnable::run).problems()).hasSize(verifies ? 0 : 1);
    }

    @Test
    void anEarlierReleasesFingerprintStillVerifiesBesideAFullThatLeavesTheExpiredKeysOut() {
        Function<Long, List<RunningRestore>> rollback =
                end -> List.of(new RunningRestore(new Window(25, end), Key.of("c"), true));
        backUp(new BackupSpec("before", History.CLUSTER, Kind.FULL, 0, 22, List.of()), List.of(version("c", 21, 28)));
        backUp(new BackupSpec("later", History.CLUSTER, Kind.INCREMENTAL, 22, 35, rollback.apply(35L)), List.of());
        archive.recordFingerprint(
                History.CLUSTER,
                35,
                new Fingerprint.Builder().add(version("c", 21, 28)).build());
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();

        backUp(new BackupSpec("during", History.CLUSTER, Kind.FULL, 0, 30, rollback.apply(30L)), List.of());

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();

        archive.deletions().delete(Set.of("before"), 0, Runnable::run);
        List<String> problems = archive.verify(null, Runnable::run).problems();
        KnownIssue.expectedToFail(
                "cannot be compared", () -> assertThat(problems).isEmpty());
    }

    @Test
    void aFingerprintDependsOnDeadlines() {
        assertThat(Stream.of(Version.NEVER, 15L, 16L)
                        .map(expires -> new Fingerprint.Builder()
                                .add(version("a", 5, expires))
                                .build()))
                .doesNotHaveDuplicates();
    }

    private void backUp(BackupSpec backup, List<Version> versions) {
        archive.marks().mark(backup.id());
        History.backUpExactly(archive, backup, versions);
    }

    private int formatOfSectionIn(BackupSpec backup) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("data").resolve(backup.id()))) {
            byte[] data =
                    Files.readAllBytes(files.filter(file -> file.toString().endsWith(".data"))
                            .findFirst()
                            .orElseThrow());
            return data[data.length - Integer.BYTES - 1];
        }
    }

    private static Version version(String key, long timestamp, long expires) {
        return new Version(Key.of(key), timestamp, new byte[] {7}, expires);
    }
}
