package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** A source, and a standby that has been promoted beside it. */
abstract class FailoverFixture extends ClusterFixture {
    static final byte[] VALUE = {1};

    final TestCluster next = anotherCluster("b", 1);
    JobInfo full;

    @BeforeEach
    void failOver() {
        cluster.splitEvery(40, 10);
        cluster.load(40, 100);
        full = cluster.completed(cluster.startFull());
        promote(next, next.startStandby());
    }

    static JobInfo promote(TestCluster standby, JobInfo job) {
        standby.until(job, shown -> shown.lagSeconds() != null);
        standby.call(new JobCalls.PromoteJob(job.job(), false));
        return standby.completed(job);
    }

    static JobInfo takeOver(TestCluster successor) {
        return successor.completed(successor.call(new JobCalls.CreateBackup(
                successor.newRequestId(), URI, null, false, NEWEST, true, true, null, false, true)));
    }

    RejoinCalls.Rejoining beginRejoin(TestCluster former) {
        return new RejoinCommand(simulator, former::call).begin(URI, null);
    }

    List<Version> read(TestCluster former, RejoinCalls.Rejoining begun) {
        assertThat(begun.dropped()).as("%s", begun).isNotNull();
        return new RejoinCommand(simulator, former::call).read(begun.dropped());
    }

    static JobInfo confirm(TestCluster former, RejoinCalls.Rejoining begun) {
        return former.call(new RejoinCalls.ConfirmSaved(begun.job().job()));
    }

    static List<String> usersWithRights(TestCluster of) {
        return of.call(new UserCalls.ListUsers()).users().entrySet().stream()
                .filter(user -> !user.getValue().isShutOut())
                .map(Map.Entry::getKey)
                .toList();
    }

    static boolean serves(TestCluster some) {
        try {
            some.await(() -> some.client.get(key(0)));
            return true;
        } catch (StillframeException refusal) {
            assertThat(refusal.code()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.RESTORING);
            return false;
        }
    }
}
