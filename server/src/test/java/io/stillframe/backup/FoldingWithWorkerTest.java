package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FoldingWithWorkerTest extends ClusterFixture {
    @Test
    void roundsDoNotPileUpWhenTheyAreFoldedFasterThanAWorkerAnswers() {
        Archive outside = new Archive(destination.withoutFaults(), null);
        cluster.call(new ScheduleCalls.CreateMergingSchedule(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "@yearly", "*/5 * * * * *", 0, false, true, Pace.USUAL, false)));
        SimWorker worker = new SimWorker(simulator, outside);

        for (int second = 0; second < 300; second++) {
            if (second % 5 == 0) {
                worker.freeze(Duration.ofSeconds(4));
            }
            cluster.write(List.of(TestCluster.key(second)), 20);
            pass(1);
            assertThat(outside.list())
                    .filteredOn(backup -> RoundId.isRound(backup.id()))
                    .hasSizeLessThan(20);
        }

        ScheduleCalls.ScheduleInfo schedule =
                cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
        assertThat(worker.done).hasSizeGreaterThan(20);
        assertThat(schedule.lagSeconds()).isLessThan(10);
    }
}
