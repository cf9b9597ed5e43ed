package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.Layout;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby that sees no newer backup has caught up only if the collection cannot be hiding one. */
class StalePromotionTest extends ClusterFixture {
    private final TestCluster standby = anotherCluster("b", 3);
    private JobInfo job;

    @BeforeEach
    void fallBehind() {
        cluster.load(20, 10);
        cluster.completed(cluster.startFull());
        job = standby.untilWaitingFor(standby.startStandby(), "next backup");
        standby.call(new JobCalls.PauseJob(job.job()));
    }

    @Test
    void aPromotionWaitsForAShareThatIsUnmounted() {
        JobInfo newest = changeAndBackUp();
        Map<String, byte[]> share = new TreeMap<>(destination.files());
        destination.files().clear();

        assertPromotionWaits("mounted");

        destination.files().putAll(share);
        assertOpensAt(newest);
    }

    @Test
    void aPromotionStopsShortOfADamagedManifestOnlyWhenToldTo() {
        JobInfo readable = changeAndBackUp();
        destination.files().get(Layout.manifestOf(changeAndBackUp().id()))[20] ^= 1;

        assertPromotionWaits("cannot be read");

        standby.call(new JobCalls.PromoteJob(job.job(), true));
        assertOpensAt(readable);
    }

    @Test
    void aPromotionIgnoresTheBackupsOfItsSourcesSuccessorOnlyWhenToldTo() {
        JobInfo lastOfSource = changeAndBackUp();
        TestCluster successor = anotherCluster("c", 3);
        pass(5);
        archive.ownership().claim(successor.status().clusterId(), true, new Random(1));
        successor.completed(successor.startFull());

        assertPromotionWaits(successor.status().clusterId());

        standby.call(new JobCalls.PromoteJob(job.job(), true));
        assertOpensAt(lastOfSource);
    }

    @Test
    void aPromotionWaitsAfterATakeOverThatHasSavedNothingYet() {
        JobInfo lastOfSource = changeAndBackUp();
        archive.ownership().claim("successor", true, new Random(1));

        assertPromotionWaits("cluster successor has taken the collection over");

        standby.call(new JobCalls.PromoteJob(job.job(), true));
        assertOpensAt(lastOfSource);
    }

    @Test
    void aDamagedIdentityHoldsBackNothingWhileTheLogHasIt() {
        JobInfo newest = changeAndBackUp();
        destination.files().ceilingEntry("identity/").getValue()[20] ^= 1;

        standby.call(new JobCalls.PromoteJob(job.job(), false));

        assertOpensAt(newest);
    }

    @Test
    void withoutALogADamagedIdentityHoldsBackOnlyTheOpening() {
        JobInfo newest = changeAndBackUp();
        destination.files().ceilingEntry("identity/").getValue()[20] ^= 1;
        destination.files().keySet().removeIf(name -> name.startsWith("log/"));

        assertPromotionWaits("identity");

        standby.call(new JobCalls.PromoteJob(job.job(), true));
        assertOpensAt(newest);
    }

    private JobInfo changeAndBackUp() {
        cluster.load(20, 10);
        pass(2);
        return cluster.completed(cluster.startIncremental());
    }

    private void assertPromotionWaits(String reason) {
        standby.call(new JobCalls.PromoteJob(job.job(), false));
        pass(30);
        assertThat(standby.show(job).state()).isEqualTo(JobState.RUNNING);
        assertThat(standby.status().warnings())
                .anyMatch(warning -> warning.contains("the standby") && warning.contains(reason));
    }

    private void assertOpensAt(JobInfo backup) {
        assertThat(standby.completed(job).asOf()).isEqualTo(backup.asOf());
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(backup.asOf()));
    }
}
