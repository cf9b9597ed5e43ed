package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.protocol.Key;
import java.util.Collections;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A former source became a standby, whose job was cancelled. Node 1 has missed the end of that, and is all that is left
 * of the metadata group.
 */
class ErasedSourceInRepairTest extends RepairFixture {
    enum LastSeen {
        NO_JOB,
        FENCING,
        WORKING,
        FOLLOWING
    }

    private TestCluster next;

    @BeforeEach
    void formBoth() {
        cluster = new TestCluster(simulator, "a", 6, destination);
        cluster.set("placement.balance", "off");
        place(key(0), 4, 5, 6);
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
        cluster.load(KEYS, 100);
        next = new TestCluster(simulator, "b", 1, destination);
    }

    @Test
    void itCannotBeReopenedIfTheSurvivorSawItFollow() {
        erase(rejoin(LastSeen.FOLLOWING));
        loseTheRestOfTheGroup();

        assertCannotBeReopened();
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_JOB", "FENCING", "WORKING"})
    void norIfItSawLessOfTheRejoin(LastSeen seen) {
        erase(rejoin(seen));
        loseTheRestOfTheGroup();

        assertCannotBeReopened();

        cluster.set("restore.rate", "1GiB");
        cluster.completed(cluster.call(new JobCalls.StartRestore(
                cluster.newRequestId(),
                URI,
                null,
                JobCalls.NEWEST,
                Key.EMPTY,
                next.status().clusterId())));
        if (seen == LastSeen.NO_JOB) {
            // The group does not know that the ranges are closed.
            cluster.call(new RecoveryCalls.Reopen());
        }
        assertThat(cluster.contents()).isEqualTo(next.contents());
    }

    @Test
    void norIfItMissedTheSwitchover() {
        schedule();
        next.untilWaitingFor(next.startStandby(), "next backup");
        cutTheSurvivorIf(true);
        // The command asks the first node.
        Collections.rotate(cluster.nodes, -1);
        erase(new SwitchoverCommand(simulator).run(cluster, next).standbyJob());
        loseTheRestOfTheGroup();

        assertCannotBeReopened();
    }

    @Test
    void norIfOnlyTheLogOfARestartedReplicaShowsTheErasuresEnd() {
        long job = rejoin(LastSeen.FOLLOWING);
        erase(job);
        pass(1);
        node(4).cutPower();
        destroy(2, 3, 5, 6);
        node(1).start();
        node(4).start();
        assertThatThrownBy(() -> repair(usual())).hasMessageContaining("job cancel");
        cluster.call(new JobCalls.CancelJob(job));
        repair(usual());
        pass(10);

        assertCannotBeReopened();
    }

    @Test
    void butItCanIfTheRejoinWasUndoneBeforeItMadeAStandby() {
        JobInfo job = beginRejoin(LastSeen.NO_JOB);
        cluster.call(new JobCalls.CancelJob(job.job()));
        cluster.set("restore.rate", "1GiB");
        cluster.ended(job);
        loseTheRestOfTheGroup();

        cluster.call(new RecoveryCalls.Reopen());

        assertThat(cluster.contents()).isEqualTo(cluster.acknowledged.contentsAt(Long.MAX_VALUE));
    }

    private long rejoin(LastSeen seen) {
        JobInfo job = beginRejoin(seen);
        cutTheSurvivorIf(seen == LastSeen.WORKING);
        cluster.untilWaitingFor(job, "next backup");
        cutTheSurvivorIf(seen == LastSeen.FOLLOWING);
        return job.job();
    }

    private JobInfo beginRejoin(LastSeen seen) {
        cluster.completed(cluster.startFull());
        FailoverFixture.promote(next, next.startStandby());
        // Beyond its retention the job compares every key, which lasts long enough to be seen.
        cluster.set("history.retention", "5s");
        cluster.set("restore.rate", "4KiB");
        next.load(40, 5000);
        FailoverFixture.takeOver(next);
        pass(30);

        cutTheSurvivorIf(seen == LastSeen.NO_JOB);
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, cluster::call).begin(URI, null);
        cutTheSurvivorIf(seen == LastSeen.FENCING);
        JobInfo job = FailoverFixture.confirm(cluster, begun);
        return cluster.until(job, shown -> shown.progress() > 0 && shown.progress() < 1);
    }

    private void cutTheSurvivorIf(boolean now) {
        if (now) {
            pass(1);
            node(1).cutPower();
            pass(5);
        }
    }

    private void erase(long job) {
        cluster.ended(cluster.call(new JobCalls.CancelJob(job)));
        assertCannotBeReopened();
        assertThat(cluster.status().metaVoters()).containsExactly(1, 2, 3);
    }

    private void loseTheRestOfTheGroup() {
        destroy(2, 3);
        node(1).start();
        repair(usual());
        pass(10);
    }

    private void assertCannotBeReopened() {
        Throwable refusal = catchThrowable(() -> cluster.call(new RecoveryCalls.Reopen()));
        assertThat(refusal)
                .withFailMessage(() -> "reopened with " + cluster.contents().size() + " keys")
                .isNotNull();
        assertThat(refusal).hasMessageContaining("erased");
    }
}
