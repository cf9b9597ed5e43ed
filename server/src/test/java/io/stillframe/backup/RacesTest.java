package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.History;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.destination.SetupException;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Races that random simulation found, each set up on purpose, since a seed's story changes with the code. */
class RacesTest extends ClusterFixture {
    @Test
    void aRestoreOutlivesAnOutageLongerThanTheRetention() {
        cluster.load(10, 10);
        JobInfo full = cluster.completed(cluster.startFull());
        TestCluster target = anotherCluster("b", 3);
        target.set("history.retention", "2s");
        target.nodes.forEach(node -> node.hang("read"));

        JobInfo restore = target.startRestore(NEWEST, "");
        pass(5);
        target.nodes.forEach(TestNode::release);

        target.completed(restore);
        assertThat(target.contents()).isEqualTo(cluster.acknowledged.contentsAt(full.asOf()));
    }

    @Test
    void aBackupJustAfterARestoreWaitsForItsFenceToBeLifted() {
        cluster.load(10, 10);
        long restore = 1_000;
        cluster.await(() -> cluster.client.send(new Request.Fence(restore, Span.ALL)));
        long visibleAt = cluster.await(cluster.client::now);

        JobInfo backup = cluster.startFull();
        pass(2);
        cluster.await(() -> cluster.client.send(new Request.Unfence(restore, Span.ALL, visibleAt)));

        assertExact(cluster.completed(backup));
    }

    @Test
    void anIncrementalWaitsForTimeToPassAParentThatIsAheadOfTheClock() {
        cluster.load(10, 10);
        JobInfo full = cluster.completed(cluster.startFull());
        // A leaseholder of release 0.7.0 gives a time that has yet to pass.
        long ahead = cluster.await(cluster.client::now) + Duration.ofSeconds(1).toNanos();
        String owner = archive.list().getFirst().clusterId();
        BackupSpec parent = new BackupSpec("ahead", owner, Kind.INCREMENTAL, full.asOf(), ahead, List.of());
        History.backUpExactly(archive, parent, List.of());
        assertThat(parent.asOf()).isGreaterThan(cluster.coordinator().ranges().now());

        JobInfo incremental = cluster.completed(cluster.startIncremental());

        assertThat(incremental.from()).isEqualTo(parent.asOf());
        assertExact(incremental);
    }

    @Test
    void aJobIsNotRefusedUntilItsFailureIsDurable() {
        destination.beforeEachCall((_, _) -> {
            cluster.nodes.forEach(node -> node.hang("wal-write"));
            throw new SetupException("access denied", null);
        });
        CompletableFuture<JobInfo> answer = cluster.client.call(
                new JobCalls.CreateBackup(1, TestCluster.URI, null, false, NEWEST, false), Duration.ofMinutes(1));
        pass(1);
        assertThat(answer).isNotDone();

        cluster.nodes.forEach(TestNode::release);
        assertThatThrownBy(() -> cluster.await(() -> answer)).hasMessageContaining("access denied");
    }

    @Test
    void aBackupThatIsDeletedBeforeItsJobHasEndedFails() {
        cluster.load(10, 10);
        JobInfo job = publishWithoutEnding();

        long now = cluster.await(cluster.client::now);
        endOutage();
        archive.deletions().delete(Set.of(archive.list().getFirst().id()), now, Runnable::run);
        pass(20);

        JobInfo ended = cluster.call(new JobCalls.ShowJob(job.job()));
        assertThat(ended.state()).isEqualTo(JobState.FAILED);
        assertThat(ended.error()).contains("was deleted");
        assertExact(cluster.completed(cluster.startFull()));
    }

    @Test
    void aShareThatIsUnmountedBeforeAJobHasEndedIsNotTakenForADeletion() {
        cluster.load(10, 10);
        JobInfo job = publishWithoutEnding();
        Map<String, byte[]> share = Map.copyOf(destination.files());

        destination.files().clear();
        endOutage();
        cluster.untilWaitingFor(job, "does not see the destination");
        destination.files().putAll(share);

        assertExact(cluster.completed(job));
    }

    /** The manifest is stored, but its answer is lost in an outage. */
    private JobInfo publishWithoutEnding() {
        destination.afterEachCall((operation, name) -> {
            if (operation == Operation.PUT_IF_ABSENT
                    && name.startsWith(Layout.LOG)
                    && !destination.withoutFaults().list(Layout.MANIFESTS).isEmpty()) {
                destination.afterEachCall((_, _) -> {});
                destination.beforeEachCall((_, _) -> {
                    throw MemoryDestination.outage();
                });
                throw MemoryDestination.outage();
            }
        });
        return cluster.untilWaitingFor(cluster.startFull(), "the destination is unavailable");
    }

    @Test
    void aMergeThatNeedsADeadNodeDoesNotHoldUpRepair() {
        TestCluster four = anotherCluster("b", 4);
        four.set("replication.dead-after", "5s");
        four.set("placement.balance", "off");
        Admin.RangeInfo right =
                four.call(new Admin.SplitRanges(List.of(key(1)))).ranges().getFirst();
        TestNode coordinator = four.coordinator();
        TestNode victim = four.nodes.stream()
                .filter(node -> node != coordinator
                        && node.id() != right.leader()
                        && right.replicas().contains(node.id()))
                .findFirst()
                .orElseThrow();

        victim.cutPower();
        pass(1);
        four.client.call(new Admin.MergeRanges(key(1)), Duration.ofMinutes(10));
        pass(30);

        assertThat(four.call(new Admin.ListRanges()).ranges())
                .allSatisfy(range -> assertThat(range.replicas()).hasSize(3).doesNotContain(victim.id()));
    }

    @Test
    void aMergeIntoARangeWithADeadLearnerDoesNotHoldUpRepair() {
        TestCluster four = anotherCluster("b", 4);
        four.set("placement.balance", "off");
        List<Integer> holders = four.call(new Admin.SplitRanges(List.of(key(1))))
                .ranges()
                .getFirst()
                .replicas();
        TestNode learner = four.nodes.stream()
                .filter(node -> !holders.contains(node.id()))
                .findFirst()
                .orElseThrow();
        pass(3);
        String address = four.status().nodes().stream()
                .filter(node -> node.id() != learner.id())
                .findFirst()
                .orElseThrow()
                .addr();

        learner.cutPower();
        four.client.call(address, new Admin.MoveLease(key(0), learner.id()), Duration.ofMinutes(10));
        pass(1);
        four.client.call(address, new Admin.MergeRanges(key(1)), Duration.ofMinutes(10));
        assertThat(four.call(new Admin.ListRanges()).ranges().getFirst().learners())
                .containsExactly(learner.id());
        pass(30);

        assertThat(four.call(new Admin.ListRanges()).ranges())
                .allMatch(range -> range.learners().isEmpty());
    }
}
