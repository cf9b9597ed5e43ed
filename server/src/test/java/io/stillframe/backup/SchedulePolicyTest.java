package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.History;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.environment.Release;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UpgradeCalls;
import io.stillframe.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Altering schedules, their tiers, and what they say when backups lapse. Options are JSON, with ' for ". */
class SchedulePolicyTest extends ClusterFixture {
    private static final String YEARLY = "'full': '0 0 29 2 *'";

    @BeforeEach
    void load() {
        cluster.set("history.retention", "2s");
        cluster.load(40, 40);
    }

    @Test
    void noAlterationLeavesAGapOrTakesAFull() {
        create(URI, YEARLY + ", 'incremental': '*/10 * * * * *'");
        writeFor(16);
        for (String changes : List.of(
                "'continuous': true",
                "'incremental': '0 * * * * *'",
                "'pace': {'bytes_per_second_max': 1000000}, 'fingerprint': true",
                "'continuous': false",
                "'merge': true, 'keep_nanos': 3600000000000",
                "'full': '0 0 1 7 *', 'incremental': null, 'continuous': true",
                "'merge': false, 'keep_nanos': 0, 'pace': {'bytes_per_second_max': 0}")) {
            alter(changes);
            restartCoordinator();
            writeFor(16);
        }
        long last = now();
        pass(10);

        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.to() >= last);
        assertThat(jobs(JobKind.FULL)).hasSize(1);
        assertThat(schedule().options())
                .isEqualTo(options(
                        "'full': '0 0 1 7 *', 'incremental': '@hourly', 'continuous': true, 'fingerprint': true"));
        assertThat(schedule().warnings()).isEmpty();
        assertRestores(archive.contents().restorable().getFirst().from() / 2 + last / 2);
    }

    @Test
    void aNewScheduleDoesNotClaimABackupWhoseHistoryWentWhileItLooked() {
        cluster.set("history.retention", "5s");
        JobInfo byHand = cluster.completed(cluster.startFull());
        boolean[] delayed = {false};
        destination.beforeEachCall((_, name) -> {
            if (!delayed[0] && name.equals("damage")) {
                delayed[0] = true;
                pass(15);
            }
        });

        create(URI, YEARLY + ", 'incremental': '0 * * * * *'");
        pass(20);

        assertThat(delayed[0]).isTrue();
        assertThat(cluster.status().gcThreshold()).isGreaterThan(byHand.asOf());
        assertThat(schedule().warnings()).isEmpty();
        assertThat(schedule().lastSuccess()).isZero();
        writeFor(120);
        assertThat(archive.contents().restorable()).hasSize(2);
        assertThat(schedule().warnings()).isEmpty();
    }

    @Test
    void roundsBeginAndEndWithTheOption() {
        create(URI, "'full': '0 * * * * *'");
        cluster.until(
                ScheduleCalls.ListSchedules::new,
                list -> list.schedules().getFirst().lastSuccess() > 0);
        pass(10);

        alter("'continuous': true");
        writeFor(10);
        assertThat(schedule().lagSeconds()).isLessThan(10);
        assertThat(archive.list()).anyMatch(backup -> RoundId.isRound(backup.id()));

        alter("'continuous': false");
        pass(1);
        List<BackupSummary> before = archive.list();
        writeFor(10);
        assertThat(archive.list()).isEqualTo(before);
    }

    @Test
    void fullsAreMergedOnlyWhileTheOptionIsSet() {
        create(URI, "'full': '0 * * * * *', 'continuous': true");
        writeFor(70);
        alter("'merge': true");
        writeFor(120);
        assertThat(MergeId.isMerged(fulls().getLast().id())).isTrue();

        destination.beforeEachCall((_, name) -> {
            if (name.startsWith("merges/")) {
                throw MemoryDestination.outage();
            }
        });
        cluster.until(
                JobCalls.ListJobs::new,
                list -> list.jobs().getLast().kind() == JobKind.MERGE
                        && !list.jobs().getLast().state().isFinal());
        alter("'merge': false");
        endOutage();
        writeFor(20);

        assertThat(MergeId.isMerged(fulls().getLast().id())).isFalse();
        assertThat(jobs(JobKind.MERGE)).allMatch(job -> job.state().isFinal());
        assertThat(archive.contents().restorable()).hasSize(1);
    }

    @Test
    void aBadAlterationChangesNothing() {
        ScheduleOptions before = create(URI, YEARLY + ", 'continuous': true").options();

        Map.of(
                        "'full': 'at night'", "at night",
                        "'keep_nanos': 1000", "less than",
                        "'continuous': false, 'incremental': null, 'merge': true", "--merge needs",
                        "'policy': {'tiers': {'yearly': 7}}", "without --keep",
                        "'keep_nanos': 86400000000000, 'policy': {'tiers': {'yearly': 101}}", "0 to 100",
                        "'uri': '/elsewhere'", "no such options")
                .forEach((changes, words) ->
                        assertThatThrownBy(() -> alter(changes)).hasMessageContaining(words));

        assertThat(schedule().options()).isEqualTo(before);
    }

    @Test
    void theKeyFileMayMoveButNotChange(@TempDir Path folder) throws IOException {
        Path first = Files.writeString(folder.resolve("first"), "a".repeat(64));
        Path same = Files.copy(first, folder.resolve("same"));
        Path other = Files.writeString(folder.resolve("other"), "b".repeat(64));
        create(URI, YEARLY + ", 'continuous': true, 'key_file': '" + first + "'");
        writeFor(6);

        assertThatThrownBy(() -> alter("'key_file': '" + other + "'")).hasMessageContaining("backup change-key");
        assertThatThrownBy(() -> alter("'key_file': null")).hasMessageContaining("is encrypted");
        Files.delete(first);
        alter("'key_file': '" + same + "'");
        writeFor(20);

        assertThat(schedule().lagSeconds()).isLessThan(10);
        assertThat(schedule().keyId()).isEqualTo(archive.list().getLast().keyId());
        assertThat(jobs(JobKind.FULL)).hasSize(1);
    }

    @Test
    void aScheduleThinsNineYearsOfFullsToItsTiersAndPins() {
        cluster.completed(cluster.startFull());
        BackupSummary newest = archive.list().getLast();
        for (int weeks = 1; weeks < 9 * 52; weeks++) {
            long asOf = newest.asOf() - Duration.ofDays(7L * weeks).toNanos();
            History.backUpExactly(
                    archive,
                    new BackupSpec("old-" + weeks, newest.clusterId(), Kind.FULL, 0, asOf, List.of()),
                    List.of());
        }
        archive.deletions().pins().pin("old-460", null);

        create(
                URI,
                "'full': '0 * * * * *', 'continuous': true, 'keep_nanos': 60000000000, 'policy': {'tiers': {'monthly': 13, 'yearly': 7}}");
        writeFor(200);
        // This month's is among those of the last minutes, and one of the years among the months.
        assertThat(fulls()).filteredOn(full -> full.id().startsWith("old-")).hasSize(12 + 5 + 1);
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("schedule"));
        Period kept = archive.contents().restorable().getLast();
        assertThat(kept.from()).isGreaterThan(newest.asOf());

        alter("'policy': {'tiers': {'monthly': 0}}");
        pass(10);
        assertThat(fulls()).filteredOn(full -> full.id().startsWith("old-")).hasSize(6 + 1);
        assertRestores(archive.contents().restorable().getLast().from());
    }

    /** A leader of the previous release would drop the tiers, and prune the fulls that they keep. */
    @Test
    void aClusterThatCanStillGoBackResumesNoInheritedTiers() {
        create(
                URI,
                YEARLY
                        + ", 'keep_nanos': 86400000000000, 'incremental': '@hourly', 'policy': {'tiers': {'yearly': 7}}");
        cluster.completed(cluster.startFull());
        TestCluster formed = anotherCluster("b", 3);
        formed.nodes.forEach(node -> node.release = Release.V0_7_1);
        TestCluster heir = formed.replace(new Admin.Init());
        for (TestNode node : heir.nodes) {
            node.cutPower();
            node.release = Release.CURRENT;
            node.start();
            pass(5);
        }
        cluster.nodes.forEach(TestNode::cutPower);
        JobInfo standby = heir.startStandby();
        heir.untilWaitingFor(standby, "next backup");
        heir.completed(heir.call(new JobCalls.PromoteJob(standby.job(), false)));
        ScheduleCalls.ResumeSchedule resume = new ScheduleCalls.ResumeSchedule(1, true);

        assertThatThrownBy(() -> heir.call(resume)).hasMessageContaining("upgrade finalize");

        heir.call(new UpgradeCalls.FinalizeUpgrade());
        assertThat(heir.call(resume).options().policy().tiers().yearly()).isEqualTo(7);
    }

    @Test
    void aPassThatBeganBeforeKeepWasRaisedDeletesNothing() {
        create(URI, "'full': '*/10 * * * * *'");
        pass(60);
        List<BackupSummary> before = archive.list();
        boolean[] raised = {false};
        destination.beforeEachCall((_, name) -> {
            // A pass lists the files of the full that stays, just before it deletes the others.
            if (!raised[0]
                    && name.equals("data/" + before.get(before.size() - 3).id())) {
                raised[0] = true;
                alter("'keep_nanos': 0");
            }
        });

        // Between two fulls, so that no millisecond decides which one stays.
        alter("'keep_nanos': 15000000000");
        pass(30);

        assertThat(raised[0]).isTrue();
        assertThat(archive.list()).containsAll(before);
    }

    @Test
    void aScheduleThatNeverSucceedsIsOverdueAndAnotherTimetableDoesNotHideThat() {
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".data")) {
                throw MemoryDestination.outage();
            }
        });
        create(URI, YEARLY + ", 'incremental': '*/10 * * * * *'");
        pass(120);
        assertThat(schedule().overdueSeconds()).isBetween(105.0, 125.0);

        alter("'incremental': '*/20 * * * * *'");
        assertThat(schedule().overdueSeconds()).isGreaterThan(95);

        endOutage();
        pass(40);
        assertThat(schedule().overdueSeconds()).isLessThan(5);
    }

    @Test
    void aRareScheduleIsNotOverdueBetweenItsRunsNorOnceItIsMadeFrequent() {
        create(URI, "'full': '* * * * * *'");
        pass(3);
        alter(YEARLY);
        pass(100);
        assertThat(schedule().overdueSeconds()).isZero();

        assertThat(alter("'full': '*/10 * * * * *'").overdueSeconds()).isZero();
    }

    @Test
    void aYearlyScheduleDoesNotHideThatTheOthersHaveStopped() {
        Map<String, MemoryDestination> places = new HashMap<>();
        cluster = new TestCluster(simulator, "c", 3, uri -> places.computeIfAbsent(uri, _ -> new MemoryDestination()));
        create(URI, YEARLY + ", 'continuous': true");
        create("/yearly", YEARLY);
        assertThat(stopped()).isNull();

        cluster.call(new ScheduleCalls.PauseSchedule(1));
        assertThat(stopped()).contains("schedule 1 is paused");
        cluster.call(new ScheduleCalls.DropSchedule(1));
        restartCoordinator();
        assertThat(stopped()).contains("schedule 1 was dropped");

        create(URI, YEARLY + ", 'continuous': true");
        assertThat(stopped()).isNull();
        create("/daily", "'full': '@daily'");
        cluster.call(new ScheduleCalls.DropSchedule(3));
        assertThat(stopped()).isNull();
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("less often"));

        cluster.call(new ScheduleCalls.ResumeSchedule(4, false));
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("backed up"));
    }

    @Test
    void whateverKeepsBackupsPastTheirTimeIsNamed() {
        create(URI, "'full': '*/20 * * * * *', 'incremental': '*/10 * * * * *', 'keep_nanos': 20000000000");
        pass(30);
        TestCluster standby = anotherCluster("b", 1);
        JobInfo following = standby.until(standby.startStandby(), job -> job.lagSeconds() != null);
        assertThat(standby.call(new ScheduleCalls.ListSchedules()).standby()).isEqualTo(JobState.RUNNING);
        pass(200);
        assertThat(schedule().warnings()).isEmpty();

        standby.call(new JobCalls.PauseJob(following.job()));
        pass(200);
        assertThat(schedule().warnings()).singleElement().asString().contains("past --keep", "the standby or restore");

        destination.lock("manifests/" + fulls().getFirst().id() + ".manifest");
        standby.call(new JobCalls.CancelJob(following.job()));
        pass(30);
        assertThat(schedule().warnings()).singleElement().asString().contains("legal hold");

        archive.deletions().pins().pin(fulls().getFirst().id(), null);
        pass(30);
        assertThat(schedule().warnings()).isEmpty();
    }

    private ScheduleInfo create(String uri, String options) {
        return cluster.call(new ScheduleCalls.AddSchedule(cluster.newRequestId(), uri, false, options(options)));
    }

    private ScheduleInfo alter(String changes) {
        return cluster.call(new ScheduleCalls.AlterSchedule(1, parse(changes)));
    }

    private static ScheduleOptions options(String options) {
        return ScheduleOptions.DEFAULTS.with(parse(options));
    }

    private static ObjectNode parse(String fields) {
        return Json.fromBytes(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8), ObjectNode.class);
    }

    private ScheduleInfo schedule() {
        return cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }

    private String stopped() {
        return cluster.call(new ScheduleCalls.ListSchedules()).stopped();
    }

    private List<JobInfo> jobs(JobKind kind) {
        return cluster.call(new JobCalls.ListJobs()).jobs().stream()
                .filter(job -> job.kind() == kind)
                .toList();
    }

    private List<BackupSummary> fulls() {
        return archive.list().stream().filter(BackupSummary::startsChain).toList();
    }

    private void restartCoordinator() {
        TestNode coordinator = cluster.coordinator();
        coordinator.cutPower();
        coordinator.start();
    }

    private long now() {
        return cluster.await(cluster.client::now);
    }

    private void writeFor(int seconds) {
        for (int second = 0; second < seconds; second += 2) {
            cluster.write(List.of(TestCluster.key(second % 40)), 30);
            pass(2);
        }
    }

    private void assertRestores(long moment) {
        assertThat(Acknowledged.withoutTimestamps(History.restore(archive, moment)))
                .isEqualTo(cluster.acknowledged.contentsAt(moment));
    }
}
