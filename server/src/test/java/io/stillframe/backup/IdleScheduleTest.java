package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.History;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A continuous schedule of a cluster that gets no writes. */
class IdleScheduleTest extends ClusterFixture {
    @BeforeEach
    void fallIdle() {
        cluster.load(40, 40);
        cluster.splitEvery(40, 10);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        pass(25);
    }

    @Test
    void itMakesFewRequestsAndShowsNoLag() {
        AtomicInteger calls = new AtomicInteger();
        destination.beforeEachCall((_, _) -> calls.incrementAndGet());

        for (int seconds = 0; seconds < 20 * 60; seconds += 10) {
            pass(10);
            assertThat(schedule().lagSeconds()).isLessThan(7);
            assertThat(schedule().warnings()).isEmpty();
        }

        assertThat(calls).hasValueLessThan(20 * 50);
        long now = cluster.await(cluster.client::now);
        assertThat(archive.contents().restorable()).singleElement().matches(period -> now - period.to() < 65e9);
    }

    @Test
    void aWriteOrASettingIsSavedAsSoonAsEver() {
        for (int pause = 20; pause < 70; pause += 7) {
            cluster.write(List.of(TestCluster.key(pause % 40)), 10);
            long written = cluster.await(cluster.client::now);
            pass(4);
            assertThat(Acknowledged.withoutTimestamps(History.restore(archive, written)))
                    .isEqualTo(cluster.acknowledged.contentsAt(written));
            pass(pause);
        }

        cluster.set("history.retention", "77m");
        long set = cluster.await(cluster.client::now);
        pass(4);
        assertThat(archive.list().getLast().asOf()).isGreaterThan(set);
    }

    @Test
    void anOutageShowsAllTheSame() {
        beginOutage();
        pass(100);

        assertThat(schedule().warnings()).anyMatch(warning -> warning.contains("unavailable"));
    }

    private ScheduleInfo schedule() {
        return cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
    }
}
