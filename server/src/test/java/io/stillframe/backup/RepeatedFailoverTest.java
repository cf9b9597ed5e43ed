package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RejoinCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.protocol.Json;
import org.junit.jupiter.api.Test;

/** Two clusters fail over to each other again, before either has exported a full of its own. */
class RepeatedFailoverTest extends ClusterFixture {
    private final TestCluster other = anotherCluster("b", 1);

    @Test
    void aTakeOverThatIsTooLateToBorrowDoesNotReportTheLoanOfAnEarlierOne() {
        cluster.load(100, 4_000);
        ScheduleOptions continuous = ScheduleOptions.DEFAULTS.with(
                Json.MAPPER.createObjectNode().put("full", "0 0 29 2 *").put("continuous", true));
        cluster.call(new ScheduleCalls.AddSchedule(1, URI, false, continuous));
        pass(7);
        cluster.set("export.rate", "1KiB");
        other.set("export.rate", "1KiB");
        FailoverFixture.promote(other, other.startStandby());
        assertThat(takeOver(other).borrowed()).isNotNull();
        failBackTo(cluster);
        assertThat(takeOver(cluster).borrowed()).isNotNull();
        failBackTo(other);
        assertThat(takeOver(other).borrowed()).isNotNull();
        failBackTo(cluster);
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        cluster.set("history.retention", "5s");
        pass(30);

        assertThat(takeOver(cluster).borrowed()).isNull();
        assertThat(cluster.status().warnings())
                .anyMatch(warning -> warning.contains("could not borrow") && warning.contains("history.retention"));
        assertThat(new RejoinCommand(simulator, other::call)
                        .begin(URI, null)
                        .job()
                        .error())
                .as("the refusal of a rejoin before that full is complete")
                .contains("wait for its next backup");
    }

    private void failBackTo(TestCluster former) {
        RejoinCalls.Rejoining begun = new RejoinCommand(simulator, former::call).begin(URI, null);
        FailoverFixture.promote(former, FailoverFixture.confirm(former, begun));
    }

    private ScheduleCalls.ScheduleInfo takeOver(TestCluster successor) {
        ScheduleCalls.ScheduleInfo schedule = successor.call(new ScheduleCalls.ResumeSchedule(1, true, true));
        pass(7);
        return schedule;
    }
}
