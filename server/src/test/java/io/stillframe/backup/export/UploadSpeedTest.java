package io.stillframe.backup.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.sim.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class UploadSpeedTest {
    private static final long BYTES = 1 << 20;
    private static final Duration QUICK = Duration.ofMillis(50);

    private final Simulator simulator = new Simulator(1);
    private final UploadSpeed speed =
            new UploadSpeed(simulator.newMachine("node").start().newLoop("jobs"));

    @Test
    void aLostAnswerIsForgottenOnceUploadsHaveBeenQuickForAWhile() {
        speed.onOverdue(BYTES, speed.timeout());
        simulator.runFor(Duration.ofMinutes(1));
        speed.onStored(BYTES, QUICK);

        assertThat(speed.timeout()).isEqualTo(UploadSpeed.FIRST_TIMEOUT);
    }

    @Test
    void lostAnswersDoNotAddUpWhileRoundsLeaveNoPause() {
        for (int loss = 0; loss < 3; loss++) {
            speed.onOverdue(BYTES, speed.timeout());
            for (int round = 0; round < 20; round++) {
                simulator.runFor(Duration.ofSeconds(3));
                speed.onStored(BYTES, QUICK);
            }

            assertThat(speed.timeout()).isEqualTo(UploadSpeed.FIRST_TIMEOUT);
        }
    }

    @Test
    void quickSmallFilesDoNotTakeAwayTheTimeThatLargeOnesNeed() {
        Duration slow = Duration.ofSeconds(25);
        speed.onOverdue(BYTES, speed.timeout());
        for (int file = 0; file < 5; file++) {
            simulator.runFor(slow);
            speed.onStored(100, QUICK);
            assertThat(speed.timeout()).isGreaterThan(slow);
            speed.onStored(BYTES, slow);
        }
    }
}
