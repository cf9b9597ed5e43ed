package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.backup.api.RepairCalls.RepairedSpan;
import io.stillframe.backup.api.RepairCalls.Source;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code range repair --dry-run} says of a survivor that is behind the backups is what the repair then does. */
@Execution(ExecutionMode.CONCURRENT)
class RepairPlanTest extends RepairFixture {

    @Test
    void incrementalsThatLeadOnFromTheSurvivorAreAddedToIt() {
        form(7);
        cluster.completed(cluster.startFull());
        fallBehind();
        cluster.completed(cluster.startIncremental());

        assertPlannedAndUsed(Source.BOTH, 5, 6);
    }

    /** With seven nodes the metadata group lives on, and with three it is lost too. */
    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void soIsAFullThatNoIncrementalLeadsTo(int nodes) {
        form(nodes);
        cluster.completed(cluster.startFull());
        fallBehind();
        cluster.completed(cluster.startFull());

        assertPlannedAndUsed(Source.BOTH, nodes - 2, nodes - 1);
    }

    @Test
    void theBackupsTakeThePlaceOfOneThatHasMissedTheUndoingOfARestore() {
        form(7);
        long full = cluster.completed(cluster.startFull()).asOf();
        cluster.load(KEYS, 10);
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.startReplace(full, "key/");
        cluster.until(job, shown -> shown.doneBytes() > 0);
        node(7).cutPower();
        cluster.call(new JobCalls.CancelJob(job.job()));
        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
        cluster.completed(cluster.startIncremental());

        assertPlannedAndUsed(Source.BACKUP, 5, 6);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void andOfOneThatHasMissedARestoreWhichRanAcrossTheFull(int nodes) {
        form(nodes);
        long good = cluster.completed(cluster.startFull()).asOf();
        List<Version> restored = cluster.contents();
        cluster.load(KEYS, 10);
        fallBehind();
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.startReplace(good, "key/");
        cluster.until(job, shown -> shown.doneBytes() > 0);
        cluster.call(new JobCalls.PauseJob(job.job()));
        cluster.completed(cluster.startFull());
        cluster.set("restore.rate", "unlimited");
        cluster.call(new JobCalls.ResumeJob(job.job()));
        cluster.completed(job);
        cluster.completed(cluster.startIncremental());

        assertPlannedAndUsed(Source.BACKUP, nodes - 2, nodes - 1);
        assertThat(cluster.contents()).isEqualTo(restored);
    }

    private void fallBehind() {
        cluster.write(List.of(key(1)), 10);
        pass(1);
        node(cluster.nodes.size()).cutPower();
        cluster.write(List.of(key(0)), 10);
    }

    private void assertPlannedAndUsed(Source source, Integer... ids) {
        TestNode survivor = node(cluster.nodes.size());
        destroy(ids);
        survivor.start();
        pass(5);
        RepairRanges request = new RepairRanges(lost, URI, null, false, false, true, false);

        RepairedSpan planned = spanOfFirstKey(cluster.until(
                () -> request.withDryRun(true), plan -> !plan.spans().isEmpty()));
        RepairedSpan made = spanOfFirstKey(repair(request));

        assertThat(Stream.of(made, planned).map(RepairedSpan::source)).containsExactly(source, source);
        assertThat(planned.historyFrom()).isEqualTo(made.historyFrom());
    }
}
