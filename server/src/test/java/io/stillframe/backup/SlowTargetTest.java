package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a cluster gets another's keys, and however far its time is behind, none comes back that had expired by then. */
class SlowTargetTest extends ClusterFixture {
    private long deadline;

    @ParameterizedTest
    @CsvSource({"2,false", "2,true", "259200,false", "259200,true"})
    void aStandbyOpensWithoutThem(int slowSeconds, boolean atOnce) {
        JobInfo full = saveKeysThatWillExpire();
        TestCluster standby = slowBy("b", slowSeconds);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        assertThat(standby.show(job).asOf()).isEqualTo(full.asOf());
        JobInfo last = saveJustAfterTheyExpire();
        standby.until(job, shown -> shown.asOf() == last.asOf());
        assertThat(standby.status().warnings().stream().anyMatch(warning -> warning.contains("ahead of this cluster")))
                .isEqualTo(slowSeconds > 2);

        standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), atOnce)));

        assertHasOnlyTheLastingKeys(standby);
    }

    @Test
    void alsoIfTheSourcesTimeIsAheadAndTheStandbyLosesPowerAsItOpens() {
        cluster.nodes.forEach(node -> node.setWallError(Duration.ofDays(3)));
        cluster = cluster.replace(new Admin.Init());
        saveKeysThatWillExpire();
        TestCluster standby = anotherCluster("b", 3);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        saveJustAfterTheyExpire();
        standby.call(new JobCalls.PromoteJob(job.job(), false));
        for (int cut = 1; cut < 8; cut++) {
            pass(cut);
            standby.nodes.forEach(TestNode::cutPower);
            standby.nodes.forEach(TestNode::start);
        }

        standby.completed(job);

        assertHasOnlyTheLastingKeys(standby);
    }

    @Test
    void soDoesOneThatHasGoneOnToASuccessor() {
        saveKeysThatWillExpire();
        TestCluster successor = slowBy("b", 300);
        TestCluster third = slowBy("c", 300);
        JobInfo job = third.untilWaitingFor(third.startStandby(), "next backup");
        saveJustAfterTheyExpire();
        FailoverFixture.promote(successor, successor.startStandby());
        successor.completed(successor.call(new JobCalls.CreateBackup(
                successor.newRequestId(),
                TestCluster.URI,
                null,
                true,
                JobCalls.NEWEST,
                false,
                true,
                null,
                false,
                true)));
        pass(20);

        JobInfo promoted = third.completed(third.call(new JobCalls.PromoteJob(job.job(), false)));

        assertThat(promoted.asOf()).as("the successor's time").isLessThan(deadline);
        assertHasOnlyTheLastingKeys(third);
    }

    @ParameterizedTest
    @ValueSource(strings = {"all", "prefix", "replace"})
    void aRestoreLeavesThemOut(String kind) {
        JobInfo full = saveKeysThatWillExpire();
        saveJustAfterTheyExpire();
        TestCluster target = slowBy("b", 300);

        if (kind.equals("replace")) {
            target.completed(target.startRestore(full.asOf(), ""));
            assertThat(target.contents()).hasSize(4);
            target.completed(target.call(new JobCalls.ReplaceKeys(new JobCalls.StartRestore(
                    target.newRequestId(),
                    TestCluster.URI,
                    null,
                    JobCalls.NEWEST,
                    Key.of("key/"),
                    cluster.status().clusterId()))));
        } else {
            target.completed(target.startRestore(JobCalls.NEWEST, kind.equals("all") ? "" : "key/"));
        }

        assertHasOnlyTheLastingKeys(target);
    }

    private JobInfo saveKeysThatWillExpire() {
        cluster.write(List.of(key(0)), 10);
        cluster.await(() -> cluster.client.put(key(1), new byte[1], Duration.ofHours(1)));
        cluster.await(() -> cluster.client.put(key(2), new byte[1], Duration.ofSeconds(30)));
        deadline = cluster.await(() -> cluster.client.put(key(3), new byte[1], Duration.ofSeconds(30)))
                + Duration.ofSeconds(30).toNanos();
        return cluster.completed(cluster.startFull());
    }

    private JobInfo saveJustAfterTheyExpire() {
        simulator.runFor(Duration.ofNanos(deadline - cluster.await(cluster.client::now)));
        return cluster.completed(cluster.startIncremental());
    }

    private TestCluster slowBy(String name, int seconds) {
        TestCluster other = anotherCluster(name, 3);
        other.nodes.forEach(node -> node.setWallError(Duration.ofSeconds(-seconds)));
        return other.replace(new Admin.Init());
    }

    private static void assertHasOnlyTheLastingKeys(TestCluster target) {
        assertThat(target.contents()).extracting(Version::key).containsExactly(key(0), key(1));
    }
}
