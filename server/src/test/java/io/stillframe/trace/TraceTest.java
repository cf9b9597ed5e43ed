package io.stillframe.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TraceTest {
    private long nowNanos = 5;
    private final Trace trace = new TestTrace(() -> nowNanos);

    @Test
    void eachStageKeepsItsOwnTimeOverSeveralVisits() {
        for (int visit = 0; visit < 2; visit++) {
            for (Stage stage : Stage.ALL) {
                trace.begin(stage);
                nowNanos += 1000L << stage.ordinal();
            }
        }
        trace.end();

        for (Stage stage : Stage.ALL) {
            assertThat(trace.nanos(stage)).isCloseTo(2000L << stage.ordinal(), withinPercentage(0.2));
        }
        assertThat(trace.totalNanos()).isEqualTo(nowNanos - 5);
    }

    @Test
    void aVeryLongStageStopsAtItsLimit() {
        nowNanos += Duration.ofHours(1).toNanos();
        trace.end();

        assertThat(Duration.ofNanos(trace.nanos(Stage.QUEUE)).toSeconds()).isEqualTo(65);
        assertThat(trace.nanos(Stage.LEASE)).isZero();
    }
}
