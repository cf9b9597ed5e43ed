package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The time for which a standby has seen no new backup counts towards the watch for a live owner. */
class TakeOverTimeTest extends ClusterFixture {
    private static final ScheduleCalls.ResumeSchedule TAKE_OVER = new ScheduleCalls.ResumeSchedule(1, true, false);

    private final TestCluster next = anotherCluster("b", 1);
    private JobInfo standby;

    @BeforeEach
    void follow() {
        cluster.load(20, 20);
        cluster.call(new ScheduleCalls.CreateSchedule(1, URI, null, "@daily", null, 0, false, true, Pace.USUAL, false));
        pass(7);
        standby = next.untilWaitingFor(next.startStandby(), "next backup");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwnerThatHasBeenSilentSinceBeforeThePromotionIsNotWatchedAgain(boolean isIdle) {
        work(isIdle);
        cluster.nodes.forEach(TestNode::cutPower);
        pass(isIdle ? 11 : 5);
        FailoverFixture.promote(next, standby);

        long startNanos = simulator.nowNanos();
        assertThat(next.call(TAKE_OVER).borrowed()).isNotNull();
        assertThat(Duration.ofNanos(simulator.nowNanos() - startNanos)).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1", "false, 2", "true, 0", "true, 2", "true, 4", "true, 6"})
    void aLiveOwnerIsSeenWheneverItsStandbyIsPromoted(boolean isIdle, int secondsLater) {
        work(isIdle);
        pass(secondsLater);
        next.completed(next.call(new JobCalls.PromoteJob(standby.job(), true)));

        assertThatThrownBy(() -> next.call(TAKE_OVER)).hasMessageContaining("--force");
    }

    private void work(boolean thenIdle) {
        cluster.write(List.of(key(1)), 30);
        pass(thenIdle ? 30 : 3);
    }
}
