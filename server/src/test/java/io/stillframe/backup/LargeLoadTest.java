package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.History;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.continuous.ContinuousBackup;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores whose rows would take minutes at {@code export.rate} neither wait for continuous backup nor hold it up. */
class LargeLoadTest extends ClusterFixture {
    private long filled;

    @BeforeEach
    void fillAndSchedule() {
        cluster.write(keysOf("a/"), 2_000);
        cluster.write(keysOf("b/"), 2_000);
        cluster.call(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "@yearly", "0 */10 * * * *", 0, false, true, Pace.USUAL, false));
        pass(15);
        filled = now();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keysOpenWithoutWaitingForAnExport(boolean replace) {
        spoil(replace ? 10 : -1);

        JobInfo job = start("a/", replace);
        pass(5);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.COMPLETE);
        assertTheClusterIsSavedInTime();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherKeysAreSavedThroughoutTwoAtOnceAndEachAppearsWhole(boolean replace) {
        spoil(replace ? 10 : -1);
        List<Version> before = cluster.contents();
        long began = now();
        cluster.set("restore.rate", "64KiB");
        List<JobInfo> jobs = List.of(start("a/", replace), start("b/", replace));

        List<Long> writes = new ArrayList<>();
        while (jobs.stream().noneMatch(job -> cluster.show(job).state().isFinal())) {
            cluster.load(1, 10);
            writes.add(now());
            pass(1);
            assertSavedIfOlder(writes, Duration.ofSeconds(9));
        }
        // Only the writes of the last seconds share a round with the rows that have just opened.
        assertThat(writes).hasSizeGreaterThan(10);
        assertSavedIfOlder(writes, ContinuousBackup.PERIOD.plusSeconds(2));
        jobs.forEach(cluster::completed);
        KnownIssue.expectedToFail("to be greater than or equal to", () -> assertAWriteIsSaved(10));
        // The rows take as long to save as they took to load, and not the 400 s of export.rate.
        assertThat(savedAt(assertAWriteIsSaved(30))).isEqualTo(cluster.contents());

        List<Version> after = restoredKeysAt(filled);
        assertThat(restoredKeysAt(archive.list().getLast().asOf())).isEqualTo(after);
        for (BackupSummary backup : archive.list()) {
            if (backup.asOf() > began) {
                List<Version> saved = restoredKeysAt(backup.asOf());
                assertThat(under("a/", saved)).isIn(under("a/", before), under("a/", after));
                assertThat(under("b/", saved)).isIn(under("b/", before), under("b/", after));
            }
        }
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void theRowsGoBeforeAFullThatWaitsForTheRate() {
        spoil(1_500);
        JobInfo full = cluster.untilWaitingFor(cluster.startFull(), "export.rate");

        cluster.completed(start("a/", true));

        assertTheClusterIsSavedInTime();
        assertThat(cluster.show(full).state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void clientsWritesOfThoseKeysKeepToTheExportRateAfterwards() {
        spoil(-1);
        cluster.completed(start("a/", false));
        assertTheClusterIsSavedInTime();

        cluster.write(keysOf("a/"), 1_999);
        long written = now();
        pass(30);

        assertThat(archive.list().getLast().asOf()).isLessThan(written);
    }

    @Test
    void aNewCoordinatorSavesTheRowsAgain() {
        spoil(-1);
        cluster.set("restore.rate", "64KiB");
        cluster.completed(start("a/", false));
        long opened = now();
        pass(4);
        assertThat(archive.list().getLast().asOf()).isLessThan(opened);

        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
        pass(20);

        assertTheClusterIsSavedInTime();
    }

    private void spoil(int valueBytes) {
        cluster.write(keysOf("a/"), valueBytes);
        cluster.write(keysOf("b/"), valueBytes);
        pass(60);
        cluster.set("export.rate", "4KiB");
    }

    private JobInfo start(String prefix, boolean replace) {
        return replace ? cluster.startReplace(filled, prefix) : cluster.startRestore(filled, prefix);
    }

    private void assertTheClusterIsSavedInTime() {
        assertThat(savedAt(assertAWriteIsSaved(10))).isEqualTo(cluster.contents());
    }

    private long assertAWriteIsSaved(int withinSeconds) {
        cluster.load(1, 10);
        long written = now();
        pass(withinSeconds);
        assertThat(archive.list().getLast().asOf()).isGreaterThanOrEqualTo(written);
        return written;
    }

    private void assertSavedIfOlder(List<Long> writes, Duration age) {
        long due = now() - age.toNanos();
        long saved = archive.list().getLast().asOf();
        assertThat(writes).noneMatch(written -> written > saved && written <= due);
    }

    private static List<Version> under(String prefix, List<Version> rows) {
        return rows.stream()
                .filter(row -> Span.ofPrefix(Key.of(prefix)).contains(row.key()))
                .toList();
    }

    private List<Version> restoredKeysAt(long time) {
        return savedAt(time).stream()
                .filter(row -> !row.key().equals(TestCluster.key(0)))
                .toList();
    }

    private List<Version> savedAt(long time) {
        return Acknowledged.withoutTimestamps(History.restore(archive, time));
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private static List<Key> keysOf(String prefix) {
        return IntStream.range(100, 500).mapToObj(n -> Key.of(prefix + n)).toList();
    }
}
