package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.jobs.SavedUnsettled;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.UnsettledPeriod;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A collection knows when its timestamps did not show the time of day, long after its cluster is gone. */
class UnsettledTimeTest extends ClusterFixture {
    @Test
    void backupsCarryThePeriodsOfTheirHistory() {
        cluster.set("clock.max-jump", "2m");
        cluster.load(10, 10);
        JobInfo full = cluster.completed(cluster.startFull());
        pass(5);
        cluster.nodes.forEach(node -> node.setWallError(Duration.ofMinutes(1)));
        pass(5);
        long lagging = cluster.await(() -> cluster.client.put(key(0), new byte[1]));
        JobInfo during = cluster.completed(cluster.startIncremental());
        assertThat(SavedUnsettled.in(archive, null, lagging))
                .singleElement()
                .matches(period -> period.contains(lagging));
        assertThat(SavedUnsettled.in(archive, null, during.asOf() + 1))
                .singleElement()
                .matches(UnsettledPeriod::isOpen);

        pass(615);
        long settled = cluster.await(() -> cluster.client.put(key(0), new byte[2]));
        cluster.completed(cluster.startIncremental());
        TestCluster restored = cluster.replace(new Admin.InitForRestore());

        assertThat(List.of(lagging, during.asOf() + 1)).allMatch(time -> isUnsettled(restored, time));
        assertThat(List.of(full.asOf(), full.asOf() + 1, settled)).noneMatch(time -> isUnsettled(restored, time));
    }

    @Test
    void theClusterForgetsAPeriodWithItsHistory() {
        cluster.set("history.retention", "30s");
        cluster.nodes.forEach(node -> node.setWallError(Duration.ofMinutes(1)));
        pass(5);
        cluster.nodes.forEach(node -> node.setWallError(Duration.ZERO));
        pass(10);
        assertThat(cluster.call(new Admin.ListUnsettled()).periods())
                .singleElement()
                .matches(period -> !period.isOpen());

        pass(60);

        assertThat(cluster.call(new Admin.ListUnsettled()).periods()).isEmpty();
    }

    @Test
    void theTimesThatCorrectedClocksShowAgainAreUnsettledForGood() {
        cluster.set("history.retention", "60s");
        cluster.load(10, 10);
        cluster.completed(cluster.startFull());
        pass(20);
        long unaffected = cluster.completed(cluster.startIncremental()).asOf();
        pass(20);
        long shownAgain = cluster.completed(cluster.startIncremental()).asOf();
        pass(10);

        cluster.nodes.forEach(node -> node.setWallError(Duration.ofSeconds(-20)));
        pass(5);
        assertThat(cluster.call(new Admin.ListUnsettled()).periods()).anyMatch(period -> period.contains(shownAgain));
        assertThat(isUnsettled(cluster, shownAgain))
                .as("before a backup has the period")
                .isTrue();
        cluster.completed(cluster.startIncremental());
        cluster.nodes.forEach(node -> node.setWallError(Duration.ZERO));
        for (int backup = 0; backup < 8; backup++) {
            pass(20);
            cluster.completed(cluster.startIncremental());
        }

        assertThat(cluster.call(new Admin.ListUnsettled()).periods()).isEmpty();
        assertThat(isUnsettled(cluster, shownAgain)).isTrue();
        assertThat(isUnsettled(cluster, unaffected)).isFalse();
    }

    @Test
    void clocksThatJumpFarBackAndReturnLeaveTheTimesBetweenAlone() {
        pass(20);
        long before = cluster.await(() -> cluster.client.put(key(0), new byte[1]));
        pass(20);

        cluster.nodes.forEach(node -> node.setWallError(Duration.ofDays(-400)));
        pass(10);
        assertThat(cluster.call(new Admin.ListUnsettled()).periods())
                .hasSize(2)
                .noneMatch(period -> period.contains(before));
        cluster.nodes.forEach(node -> node.setWallError(Duration.ZERO));
        pass(20);

        assertThat(cluster.call(new Admin.ListUnsettled()).periods())
                .singleElement()
                .matches(period -> period.from() > before);
    }

    private static boolean isUnsettled(TestCluster asked, long time) {
        return asked.call(new RecoveryCalls.ListSavedUnsettled(TestCluster.URI, null, null, time)).periods().stream()
                .anyMatch(period -> period.contains(time));
    }
}
