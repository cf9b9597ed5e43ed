package io.stillframe.node;

import static io.stillframe.node.SavedSites.COLLECTION;
import static io.stillframe.node.SavedSites.COPY;
import static io.stillframe.node.SavedSites.WRITTEN_DURING_THE_LOAD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.protocol.Span;
import io.stillframe.storage.SavedFiles;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** If this fails, what release 0.8.0 stored no longer opens. Teach the new code the old format; never replace the fixture. */
class SavedSitesTest {
    private SavedSites sites;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(Path.of("src/test/resources/sites-0.8.0.zip"))) {
            SavedFiles.copy(zip.getPath("/"), folder);
        }
        sites = new SavedSites(folder, 2, Duration.ofMinutes(3));
    }

    @AfterEach
    void close() throws IOException {
        sites.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {COLLECTION, COPY})
    void theBackupsOfBothOwnersAreWholeAndPinned(String name) {
        Archive archive = sites.archive(name);
        BackupSummary borrowed = archive.list().stream()
                .filter(backup -> BorrowedId.isBorrowed(backup.id()))
                .findFirst()
                .orElseThrow();

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(archive.deletions()
                        .pins()
                        .reasonFor(archive.list().getFirst().id()))
                .isEqualTo("the audit");
        assertThat(stateOf(archive, archive.chain(borrowed.asOf(), borrowed.clusterId())))
                .isEqualTo(SavedSites.stateAfter(0));
        assertThat(newestOf(archive)).isEqualTo(SavedSites.stateAfter(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFormerSourceTakesItsPlaceBackWithKeysSettingsAndBackups(boolean finalized) {
        sites.world.awaitServing();
        assertThat(sites.call(sites.successor, new UpgradeCalls.ShowUpgrade()).backTo())
                .isEqualTo("0.8.0");
        if (finalized) {
            for (TestNode site : List.of(sites.formerSource, sites.successor)) {
                assertThat(sites.call(site, new UpgradeCalls.FinalizeUpgrade()).finalized())
                        .isTrue();
            }
        }
        assertThat(sites.keysOf(sites.successor)).isEqualTo(SavedSites.stateAfter(1));
        assertThatThrownBy(() -> sites.call(sites.formerSource, new RecoveryCalls.Reopen()))
                .hasMessageContaining("standby");

        sites.switchOver(sites.successor, sites.formerSource);
        sites.write(sites.formerSource, Map.of("back", "again"));
        sites.world.runFor(Duration.ofMinutes(1));

        SortedMap<String, String> expected = SavedSites.stateAfter(1);
        expected.put("back", "again");
        assertThat(sites.keysOf(sites.formerSource)).isEqualTo(expected);
        assertThat(newestOf(sites.archive(COLLECTION))).isEqualTo(expected);
        assertThat(newestOf(sites.archive(COPY))).isEqualTo(expected);
        assertThat(sites.call(sites.formerSource, new Admin.ListSettings()).settings())
                .anyMatch(setting -> setting.name().equals("history.retention")
                        && setting.value().equals("30d"));
        assertThat(sites.call(sites.formerSource, new ScheduleCalls.ListSchedules())
                        .schedules())
                .singleElement()
                .matches(schedule -> !schedule.paused());
    }

    @Test
    void theOnlineRestoreGoesOnAndKeepsWhatWasWrittenMeanwhile() {
        sites.world.awaitServing();
        long job = sites.newestJob(sites.halfRestored).job();
        assertThat(sites.newestJob(sites.halfRestored).state()).isEqualTo(JobState.PAUSED);

        sites.call(sites.halfRestored, new Admin.SetSetting("restore.rate", "unlimited"));
        sites.call(sites.halfRestored, new JobCalls.ResumeJob(job));
        sites.awaitJob(sites.halfRestored, job, shown -> shown.state() == JobState.COMPLETE);

        SortedMap<String, String> expected = SavedSites.stateAfter(1);
        expected.put(WRITTEN_DURING_THE_LOAD, WRITTEN_DURING_THE_LOAD);
        assertThat(sites.keysOf(sites.halfRestored)).isEqualTo(expected);
    }

    private static Map<String, String> newestOf(Archive archive) {
        return stateOf(archive, archive.chain((Long) null, null));
    }

    private static Map<String, String> stateOf(Archive archive, Chain chain) {
        Map<String, String> found = new TreeMap<>();
        archive.scan(chain, Span.ALL)
                .forEachRemaining(
                        row -> found.put(new String(row.key().bytes(), UTF_8), new String(row.value(), UTF_8)));
        return found;
    }
}
