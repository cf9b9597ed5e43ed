package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.Manifest;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.meta.Admin;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Here a day lasts a minute and an hour five seconds, which is longer than the retention. */
class ScheduleTest extends ClusterFixture {
    private static final String NIGHTLY = "0 * * * * *";
    private static final String HOURLY = "*/5 * * * * *";

    @BeforeEach
    void load() {
        cluster.set("history.retention", "2s");
        cluster.load(400, 400);
        cluster.splitEvery(400, 20);
    }

    @Test
    void everyMomentWithinTheTimeKeptCanBeRestoredAndOlderBackupsGo() {
        cluster.set("export.rate", "4KiB");
        create(Duration.ofSeconds(70));
        for (int second = 0; second < 240; second += 2) {
            cluster.write(List.of(TestCluster.key(second)), 30);
            pass(2);
        }

        List<JobInfo> jobs = jobs();
        assertThat(jobs).noneMatch(job -> job.state() == JobState.FAILED);
        JobInfo full = jobs.stream()
                .filter(job -> job.kind() == JobKind.FULL && job.state() == JobState.COMPLETE)
                .toList()
                .getLast();
        long fullEndedAt = full.startedAt() + (long) (full.elapsedSeconds() * 1e9);
        assertThat(jobs)
                .as("incrementals that completed during the full")
                .anyMatch(job -> job.job() > full.job() && job.id() != null && job.asOf() < fullEndedAt - 5e9);
        List<Manifest> kept = archive.list();
        assertThat(kept).noneMatch(backup -> backup.id().equals(jobs.getFirst().id()));
        long moment =
                cluster.await(cluster.client::now) - Duration.ofSeconds(69).toNanos();
        cluster.call(new ScheduleCalls.DropSchedule(1));
        TestCluster target = anotherCluster("b", 3);
        target.completed(target.startRestore(moment, ""));
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(moment));
    }

    @Test
    void pruningSparesTheBackupThatASlowIncrementalFollows() {
        JobInfo parent = cluster.completed(cluster.startFull());
        cluster.load(400, 400);
        cluster.set("export.rate", "1KiB");
        JobInfo slow = cluster.startIncremental();
        cluster.untilWaitingFor(slow, "export.rate");
        cluster.call(new JobCalls.PauseJob(slow.job()));
        cluster.set("export.rate", "unlimited");
        cluster.call(new CreateSchedule(
                1, URI, null, HOURLY, null, Duration.ofSeconds(1).toNanos()));
        pass(20);
        cluster.call(new JobCalls.ResumeJob(slow.job()));
        cluster.completed(slow);

        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        pass(20);
        assertThat(archive.list()).noneMatch(backup -> backup.id().equals(parent.id()));
    }

    @Test
    void inAnOutageRunsDoNotPileUpStatusSaysSoAndTheChainSurvives() {
        create(Duration.ZERO);
        JobInfo first = cluster.completed(
                cluster.until(JobCalls.ListJobs::new, list -> !list.jobs().isEmpty())
                        .jobs()
                        .getFirst());
        beginOutage();
        for (int second = 0; second < 150; second += 10) {
            cluster.load(10, 30);
            pass(10);
        }

        assertThat(jobs().stream().filter(job -> !job.state().isFinal())).hasSize(2);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
        endOutage();
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty());
        JobInfo incremental = jobs().stream()
                .filter(job -> job.kind() == JobKind.INCREMENTAL)
                .findFirst()
                .orElseThrow();
        assertThat(incremental.from()).isGreaterThanOrEqualTo(first.asOf());
        assertExact(cluster.completed(incremental));
    }

    @Test
    void aScheduleWhoseFirstBackupIsStuckShowsInStatus() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", HOURLY, 0));
        beginOutage();
        pass(20);

        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
        endOutage();
        cluster.until(Admin.GetStatus::new, status -> status.warnings().isEmpty());
        assertThat(archive.list()).isNotEmpty();
    }

    @Test
    void aBrokenChainIsRestartedWithAFullBackup() {
        cluster.call(new CreateSchedule(1, URI, null, "0 0 29 2 *", HOURLY, 0));
        pass(20);

        destination.files().clear();
        pass(20);

        assertThat(jobs()).filteredOn(job -> job.kind() == JobKind.FULL).hasSize(2);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void droppingAScheduleStopsItAndLetsGoOfItsHistory() {
        ScheduleInfo schedule = create(Duration.ZERO);
        pass(20);

        cluster.call(new ScheduleCalls.DropSchedule(schedule.schedule()));
        int started = jobs().size();
        pass(20);

        assertThat(jobs()).hasSize(started);
        assertThat(cluster.status().protections()).isEmpty();
    }

    @Test
    void aBadTimetableOrASecondScheduleForOneCollectionIsRefused() {
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(1, URI, null, "nightly", null, 0)))
                .hasMessageContaining("'0 2 * * *'");
        assertThatThrownBy(() -> cluster.call(new CreateSchedule(2, URI, null, "0 0 31 2 *", null, 0)))
                .hasMessageContaining("not a usable cron expression");

        CreateSchedule request = new CreateSchedule(3, URI, null, "@daily", "0 * * * *", 0);
        assertThat(cluster.call(request)).isEqualTo(cluster.call(request));
        assertThatThrownBy(() -> create(Duration.ZERO)).hasMessageContaining("already backs up to");
    }

    private ScheduleInfo create(Duration keep) {
        return cluster.call(new CreateSchedule(1001, URI, null, NIGHTLY, HOURLY, keep.toNanos()));
    }

    private List<JobInfo> jobs() {
        return cluster.call(new JobCalls.ListJobs()).jobs();
    }
}
