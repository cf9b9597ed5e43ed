package io.stillframe.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RunningTimeTest {
    @Test
    void agesLeaveTheGapsOut() {
        RunningTime time = new RunningTime(List.of(), 100)
                .skippedTo(500)
                .ranTo(520)
                .skippedTo(600)
                .ranTo(610);

        assertThat(time.ago(Duration.ofNanos(5))).isEqualTo(605);
        assertThat(time.ago(Duration.ofNanos(15))).isEqualTo(515);
        assertThat(time.ago(Duration.ofNanos(40))).isEqualTo(90);
        assertThat(time.before(300, Duration.ofNanos(10))).isEqualTo(90);
        assertThat(time.after(90, Duration.ofNanos(35))).isEqualTo(605);
        assertThat(time.after(300, Duration.ofNanos(10))).isEqualTo(510);
        assertThat(time.forExpiriesWithin(Duration.ofNanos(15))).isEqualTo(530);
    }

    @Test
    void joiningGapsMakesNothingOlderAndForgetsNoRunningTime() {
        Random random = new Random(1);
        RunningTime time = new RunningTime(List.of(), 0);
        BitSet running = new BitSet();
        for (int gap = 0; gap < 5 * RunningTime.GAPS_MAX; gap++) {
            int ranTo = (int) time.now() + random.nextInt(20);
            running.set((int) time.now(), ranTo);
            time = time.ranTo(ranTo).skippedTo(ranTo + 1L + random.nextInt(50));
        }

        assertThat(time.gaps()).hasSize(RunningTime.GAPS_MAX);
        for (int moment = 0; moment < time.now(); moment++) {
            Duration age =
                    Duration.ofNanos(running.get(moment, (int) time.now()).cardinality());
            assertThat(time.isOlder(moment, age.plusNanos(1)))
                    .as("moment %d", moment)
                    .isFalse();
        }
        assertThat(time.ago(Duration.ofNanos(running.cardinality() + 1L))).isEqualTo(-1);
    }
}
