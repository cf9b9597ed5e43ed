package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.meta.Admin;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The command compares the two clusters' times, and either may be slow to tell its own. */
class SwitchoverClocksTest extends ClusterFixture {
    private static final Duration DELAY = Duration.ofSeconds(3);

    @ParameterizedTest
    @CsvSource({"3, true", "3, false", "-3, true", "-3, false"})
    void aSlowAnswerHidesNoDifference(int secondsAhead, boolean sourceIsSlow) {
        TestCluster standby = standbyAheadBy(Duration.ofSeconds(secondsAhead));
        freeze(sourceIsSlow ? cluster : standby);

        assertThatThrownBy(() -> new SwitchoverCommand(simulator).run(cluster, standby))
                .hasMessageContainingAll("3.0 s apart", "switched nothing over");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesItPassForOne(boolean sourceIsSlow) {
        TestCluster standby = standbyAheadBy(Duration.ZERO);
        String id = standby.status().clusterId();
        freeze(sourceIsSlow ? cluster : standby);

        assertThat(new SwitchoverCommand(simulator).run(cluster, standby).to()).isEqualTo(id);
    }

    private TestCluster standbyAheadBy(Duration error) {
        TestCluster standby = new TestCluster(simulator, "b", 3, _ -> destination, error, new Admin.Init());
        cluster.load(20, 20);
        cluster.completed(cluster.startFull());
        standby.untilWaitingFor(standby.startStandby(), "next backup");
        return standby;
    }

    private static void freeze(TestCluster slow) {
        slow.nodes.forEach(node -> node.process().pause(DELAY.toNanos()));
    }
}
