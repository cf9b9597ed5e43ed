package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.environment.NodeMemory;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A thread that hangs keeps its buffers. Other work must not need them. */
class HungMemoryTest extends ClusterFixture {
    @Test
    void rollbacksThatHangCanBeCancelled() {
        cluster.splitEvery(300, 2);
        cluster.load(300, 20_000);
        cluster.completed(cluster.startFull());
        cluster.load(300, 100);
        List<Version> before = cluster.contents();
        cluster.set("restore.rate", "1KiB");
        List<JobInfo> jobs = Stream.of("key/000", "key/001", "key/002")
                .map(tenant -> cluster.startReplace(JobCalls.NEWEST, tenant))
                .toList();
        pass(10);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        cluster.set("restore.rate", "unlimited");
        pass(10);
        for (TestNode node : cluster.nodes) {
            // As lanes do that hang after a large value.
            MemoryBudget budget = node.memory().budget(NodeMemory.Share.RESTORES);
            budget.take(budget.limitBytes() - budget.heldBytes());
        }

        jobs.forEach(job -> cluster.call(new JobCalls.CancelJob(job.job())));

        assertThat(jobs)
                .allSatisfy(job -> assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED));
        assertThat(cluster.contents()).isEqualTo(before);
    }

    @Test
    void aHungRestoreLeavesRoomForAnother() {
        assertThat(restoreBesideHungOnes(TestCluster.URI)).matches(job -> job.state() == JobState.COMPLETE);
    }

    @Test
    void twoHungRestoresLeaveRoomForAnother() {
        assertThat(restoreBesideHungOnes(TestCluster.URI, TestCluster.URI))
                .matches(job -> job.state() == JobState.COMPLETE);
    }

    @Test
    void alsoIfTheyReadTwoCollections() {
        JobInfo healthy = restoreBesideHungOnes(TestCluster.URI, "/second");

        assertThat(healthy).matches(job -> job.state() == JobState.COMPLETE);
    }

    @Test
    void alsoIfTheyReadThree() {
        JobInfo healthy = restoreBesideHungOnes(TestCluster.URI, "/second", "/third");

        KnownIssue.expectedToFail(
                "memory that other restores hold",
                () -> assertThat(healthy).matches(job -> job.state() == JobState.COMPLETE));
    }

    private JobInfo restoreBesideHungOnes(String... uris) {
        cluster.splitEvery(400, 2);
        cluster.load(400, 20_000);
        cluster.completed(cluster.startFull());
        MemoryDestination copy = new MemoryDestination();
        copy.files().putAll(destination.files());
        TestCluster target = anotherCluster("b", 3);
        for (TestNode node : target.nodes) {
            node.destinations = uri -> uri.equals("/copy") ? copy : destination;
        }
        target.splitEvery(400, 2);
        target.set("restore.rate", "1KiB");
        for (int tenant = 0; tenant < uris.length; tenant++) {
            target.call(new JobCalls.StartRestore(
                    target.newRequestId(), uris[tenant], null, JobCalls.NEWEST, Key.of("key/00" + tenant)));
        }
        pass(10);
        target.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        target.set("restore.rate", "unlimited");
        pass(10);
        target.nodes.forEach(TestNode::hangNoMore);

        JobInfo healthy = target.call(
                new JobCalls.StartRestore(target.newRequestId(), "/copy", null, JobCalls.NEWEST, Key.of("key/003")));
        pass(180);
        return target.show(healthy);
    }

    @Test
    void hungBackupsOfLargeValuesLeaveRoomForAnother() {
        JobInfo healthy = backUpBesideHungOnes(8);

        assertThat(healthy).matches(job -> job.state() == JobState.COMPLETE);
        assertExact(healthy);
    }

    @Test
    void alsoTwoDozenOnASmallHeap() {
        for (TestNode node : cluster.nodes) {
            node.heapBytes = 512 << 20;
            node.cutPower();
            node.start();
            pass(20);
        }

        JobInfo healthy = backUpBesideHungOnes(24);

        assertThat(healthy).matches(job -> job.state() == JobState.COMPLETE);
        assertExact(healthy);
    }

    private JobInfo backUpBesideHungOnes(int hung) {
        cluster.splitEvery(18, 1);
        for (int key = 0; key < 18; key++) {
            cluster.write(List.of(TestCluster.key(key)), 4 << 20);
        }
        cluster.set("export.rate", "1KiB");
        for (int job = 0; job < hung; job++) {
            String uri = "/hung-" + job;
            MemoryDestination own = new MemoryDestination();
            for (TestNode node : cluster.nodes) {
                var others = node.destinations;
                node.destinations = opened -> opened.equals(uri) ? own : others.apply(opened);
            }
            cluster.call(new JobCalls.CreateBackup(cluster.newRequestId(), uri, null, false, JobCalls.NEWEST, false));
        }
        pass(2);
        cluster.nodes.forEach(node -> node.hang(TestNode.DESTINATION_THREADS));
        cluster.set("export.rate", "unlimited");
        pass(15);
        cluster.nodes.forEach(TestNode::hangNoMore);

        JobInfo healthy = cluster.startFull();
        pass(60);
        return cluster.show(healthy);
    }
}
