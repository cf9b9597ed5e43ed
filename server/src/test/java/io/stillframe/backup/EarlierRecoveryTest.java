package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.History;
import io.stillframe.archive.chain.Period;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.meta.Admin;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before 0.6.0 a recovery did not say that its cluster had no state until then, and backups of that time were empty. */
class EarlierRecoveryTest extends ClusterFixture {
    private static final String EMPTY = "20300102-000000-empty";

    private TestCluster recovered;
    private String recoveredId;
    private long before;

    @BeforeEach
    void recoverAsAnEarlierReleaseDid() {
        cluster.load(20, 40);
        before = cluster.completed(cluster.startFull()).asOf();
        recovered = cluster.replace(new Admin.InitForRestore());
        recovered.completed(recovered.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false)));
        recoveredId = recovered.status().clusterId();
        // Until the job has released its hold, and so has written its row for the last time.
        pass(90);
        destination.files().clear();

        recovered.nodes.forEach(node -> node.whenLeading(EarlierRecoveryTest::forgetTheGate));
        // One term rewrites the rows, and the next reads them.
        for (int term = 0; term < 2; term++) {
            TestNode coordinator = recovered.coordinator();
            coordinator.cutPower();
            pass(10);
            coordinator.start();
            pass(20);
        }
    }

    @Test
    void theUpgradedClusterBacksUpNoMomentBeforeIt() {
        assertThatThrownBy(() -> recovered.completed(backUp(before, false)))
                .hasMessageContaining("had yet to be restored");

        recovered.completed(backUp(NEWEST, true));

        assertThatThrownBy(() -> archive.chain(before)).hasMessageContaining("had yet to be restored");
    }

    @Test
    void itsNextBackupExposesTheEmptyOnes() {
        addEmptyBackup();

        JobInfo next = recovered.completed(backUp(NEWEST, false));

        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.from() == next.asOf());
        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains(EMPTY, "had yet to be restored");
        assertThat(History.restore(archive, null)).hasSize(20);
    }

    @Test
    void anEmptyOneOpensNoEmptyCluster() {
        addEmptyBackup();
        TestCluster next = recovered.replace(new Admin.InitForRestore());

        assertThatThrownBy(
                        () -> next.completed(next.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false))))
                .hasMessageContaining("there are no keys");
    }

    @Test
    void aMomentAtWhichAClusterReallyWasEmptyIsRestored() {
        TestCluster fresh = anotherCluster("fresh", 1);
        long empty = fresh.await(fresh.client::now);
        pass(5);
        fresh.load(3, 10);
        fresh.completed(
                fresh.call(new JobCalls.CreateBackup(1, URI, null, false, empty, false, false, Pace.USUAL, false)));
        assertThat(archive.contents().restorable()).singleElement().matches(period -> period.from() == empty);
        TestCluster next = fresh.replace(new Admin.InitForRestore());

        next.completed(next.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false)));

        assertThat(next.contents()).isEmpty();
    }

    @Test
    void anEmptyOneIsNotListedThoughItsClusterAddsNoOther() {
        addEmptyBackup();

        assertThat(archive.contents().restorable()).isEmpty();
    }

    @Test
    void norAreTheFirstMomentsOfOneWithHistory() {
        long later = before + 1000;
        History.backUpExactly(
                archive,
                new BackupSpec(EMPTY, recoveredId, Kind.FULL_WITH_HISTORY, before, later, List.of()),
                List.of(new Version(Key.of("restored"), later, new byte[1])));

        assertThat(archive.contents().restorable()).containsExactly(new Period(later, later, recoveredId));
        assertThat(archive.view().unproven()).containsExactly(new Period(before, later - 1, recoveredId));
        assertThatThrownBy(() -> archive.state(before, null, true)).hasMessageContaining("there are no keys");
    }

    private void addEmptyBackup() {
        History.backUpExactly(archive, new BackupSpec(EMPTY, recoveredId, Kind.FULL, 0, before, List.of()), List.of());
    }

    private JobInfo backUp(long asOf, boolean withHistory) {
        return recovered.call(new JobCalls.CreateBackup(
                recovered.newRequestId(), URI, null, false, asOf, withHistory, false, Pace.USUAL, false));
    }

    private static void forgetTheGate(MetaLeader leader) {
        MetaTable<ObjectNode> jobs = leader.table("jobs.1", ObjectNode.class);
        String key = jobs.rows().firstKey();
        ObjectNode job = jobs.rows().get(key);
        job.withObject("/plan").set("fenced_after", job.required("started_at"));
        MetaTable<ObjectNode> origins = leader.table("origin.1", ObjectNode.class);
        leader.changes()
                .put(jobs, key, job)
                .put(origins, "origin", origins.rows().get("origin").without("lifted_gate"))
                .commit();
    }
}
