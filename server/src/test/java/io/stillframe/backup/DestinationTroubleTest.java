package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.meta.Admin;
import io.stillframe.sim.SimDisk;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job waits out whatever passes, from its first call to its last, and costs other jobs nothing. */
class DestinationTroubleTest extends ClusterFixture {
    private static final int KEYS = 600;

    @BeforeEach
    void load() {
        cluster.load(KEYS, 400);
        cluster.splitEvery(KEYS, 50);
    }

    @Test
    void aBackupByHandWaitsOutAnOutageAtItsStartIfTheCollectionHasWorkedBefore() {
        cluster.completed(cluster.startFull());
        beginOutage();

        JobInfo job = cluster.startIncremental();
        pass(300);
        endOutage();

        assertExact(cluster.completed(job));
    }

    @Test
    void anOutageAsAJobStartsDelaysIt() {
        beginOutage();
        JobInfo job = cluster.startFull();
        pass(10);
        endOutage();

        assertExact(cluster.completed(job));
    }

    @Test
    void anOperatorHearsOfADestinationThatRefusesOrNeverWorks() {
        denyAccess();
        assertThatThrownBy(cluster::startFull).hasMessageContaining("access denied");

        beginOutage();
        assertThat(cluster.ended(cluster.startFull()).error()).contains("the destination is unavailable");
    }

    @Test
    void aRestoreFromADestinationThatNeverWorksEnds() {
        beginOutage();
        JobInfo job = cluster.startRestore(JobCalls.NEWEST, "other/");
        pass(60);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.FAILED);
        assertThat(cluster.show(job).error()).contains("the destination is unavailable");
    }

    @Test
    void aBackupThatIsStuckAtItsManifestCanBeCancelledAndKeepsItsFiles() {
        JobInfo job = stuckAtItsManifest();
        pass(70);

        assertThat(cluster.call(new JobCalls.CancelJob(job.job())).state()).isEqualTo(JobState.CANCELLED);
        endOutage();
        pass(60);
        assertThat(cluster.show(job).error()).contains("manifest");
        assertThat(archive.deletions().unfinished()).hasSize(1);
    }

    @Test
    void aBackupThatIsStuckAtItsManifestLetsItsHistoryGoWhenADiskFills() {
        cluster.set("history.retention", "5s");
        JobInfo job = stuckAtItsManifest();
        cluster.nodes.forEach(node -> node.disk.use = SimDisk.FULL);
        pass(70);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.FAILED);
        assertThat(cluster.show(job).error()).contains("nearly full");
    }

    private JobInfo stuckAtItsManifest() {
        destination.beforeEachCall((_, name) -> {
            if (name.endsWith(".manifest")) {
                throw MemoryDestination.outage();
            }
        });
        return cluster.untilWaitingFor(cluster.startFull(), "the destination is unavailable");
    }

    @Test
    void aRunningJobWaitsForItsRightsToBeMendedAndStatusSaysSo() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        denyAccess();
        cluster.until(
                Admin.GetStatus::new, status -> status.warnings().toString().contains("access denied"));
        endOutage();

        assertExact(cluster.hurry(job));
        assertThat(cluster.status().warnings()).isEmpty();
    }

    @Test
    void aScheduledJobWaitsForItsRightsFromItsFirstCall() {
        cluster.call(new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "* * * * *", null, 0));
        denyAccess();
        pass(180);
        List<JobInfo> jobs = cluster.call(new JobCalls.ListJobs()).jobs();
        assertThat(jobs).extracting(JobInfo::state).containsExactly(JobState.RUNNING);
        endOutage();

        assertExact(cluster.completed(jobs.getFirst()));
    }

    @Test
    void aShortOutageRepeatsFewUploadsAndNoReading() {
        Map<String, Integer> attempts = new HashMap<>();
        long endNanos = simulator.nowNanos() + Duration.ofSeconds(10).toNanos();
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.PUT && name.endsWith(".data")) {
                attempts.merge(name, 1, Integer::sum);
                if (simulator.nowNanos() < endNanos) {
                    throw MemoryDestination.outage();
                }
            }
        });

        assertExact(cluster.completed(cluster.startFull()));
        assertThat(attempts.values()).allMatch(count -> count <= 7).anyMatch(count -> count > 2);
        assertThat(destination.files()).containsKeys(attempts.keySet().toArray(String[]::new));
    }

    @Test
    void aDestinationThatTakesMinutesForEachFileIsEnough() {
        cluster.set("export.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        cluster.nodes.forEach(node -> node.slowDownUploads(Duration.ofSeconds(70)));
        cluster.set("export.rate", "unlimited");
        pass(600);

        assertExact(cluster.completed(job));
    }

    @Test
    void manyJobsToHungDestinationsStayWithinOneBudgetAndLeaveRoomForAnother() {
        cluster.load(KEYS, 20_000);
        cluster.set("export.rate", "1KiB");
        List<JobInfo> jobs = new ArrayList<>();
        for (int job = 0; job < 31; job++) {
            String uri = "/hung-" + job;
            MemoryDestination own = new MemoryDestination();
            for (TestNode node : cluster.nodes) {
                var others = node.destinations;
                node.destinations = opened -> opened.equals(uri) ? own : others.apply(opened);
            }
            jobs.add(cluster.call(
                    new JobCalls.CreateBackup(cluster.newRequestId(), uri, null, false, JobCalls.NEWEST, false)));
        }
        pass(2);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        cluster.set("export.rate", "unlimited");
        pass(60);
        assertThat(budgets()).allMatch(budget -> budget.heldBytes() > 0 && !budget.isFull());

        cluster.nodes.forEach(TestNode::hangNoMore);
        assertExact(cluster.completed(cluster.startFull()));

        cluster.nodes.forEach(TestNode::release);
        jobs.forEach(cluster::completed);
        pass(5);
        assertThat(budgets()).allMatch(budget -> budget.heldBytes() == 0);
    }

    @Test
    void aCancelledJobGivesItsMemoryBack() {
        cluster.set("export.rate", "4KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        beginOutage();
        pass(6);
        assertThat(budgets()).anyMatch(budget -> budget.heldBytes() > 0);

        cluster.call(new JobCalls.CancelJob(job.job()));
        pass(2);

        assertThat(budgets()).allMatch(budget -> budget.heldBytes() == 0);
    }

    @Test
    void anUploadThatACancelCutsShortIsNoOutage() {
        cluster.set("export.rate", "4KiB");
        JobInfo job = cluster.until(cluster.startFull(), shown -> shown.doneBytes() > 0);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        pass(6);
        cluster.nodes.forEach(TestNode::hangNoMore);
        cluster.call(new JobCalls.CancelJob(job.job()));
        pass(2);
        List<String> cutShort = new ArrayList<>();
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.PUT && name.endsWith(".data")) {
                cutShort.add(name);
                throw new RejectedExecutionException("the client has been closed");
            }
        });

        String log = logOf(() -> {
            cluster.nodes.forEach(TestNode::release);
            pass(2);
        });

        assertThat(cutShort).isNotEmpty();
        assertThat(log).doesNotContain("an upload failed");
        assertThat(budgets()).allMatch(budget -> budget.heldBytes() == 0);
    }

    @Test
    void anOutageLogsNoStackTrace() {
        cluster.set("export.rate", "4KiB");
        cluster.call(new ScheduleCalls.CreateMergingSchedule(
                new ScheduleCalls.CreateSchedule(1, TestCluster.URI, null, "0 * * * * *", "*/5 * * * * *", 0)));
        beginOutage();

        assertThat(logOf(() -> pass(30))).doesNotContain("\tat ");
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("missed a backup"));
    }

    private static String logOf(Runnable action) {
        PrintStream usual = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            action.run();
        } finally {
            System.setErr(usual);
        }
        return log.toString(UTF_8);
    }

    private List<MemoryBudget> budgets() {
        return cluster.nodes.stream()
                .map(node -> node.memory().budget(Share.UPLOADS))
                .toList();
    }

    private void denyAccess() {
        destination.beforeEachCall((_, _) -> {
            throw new SetupException("access denied", null);
        });
    }
}
