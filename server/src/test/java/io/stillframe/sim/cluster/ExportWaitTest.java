package io.stillframe.sim.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.stillframe.sim.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExportWaitTest {
    private static final long RATE = 4096;
    private static final long UNSAVED_BYTES = 600 * RATE;

    private final Simulator simulator = new Simulator(1);

    @Test
    void anExportAtItsRateMayTakeMinutes() {
        await(RATE, RATE, 400);
        assertEquals(400, seconds());
    }

    @Test
    void aStalledExportFails() {
        assertThrows(AssertionError.class, () -> await(RATE, 0, 400));
        assertEquals(120, seconds());
    }

    @Test
    void anExportFarBelowItsRateFails() {
        assertThrows(AssertionError.class, () -> await(RATE, RATE / 3, 400));
        assertEquals(120, seconds());
    }

    @Test
    void anExportThatReadsOnWithoutEndFails() {
        assertThrows(AssertionError.class, () -> await(RATE, RATE, 1000));
        assertEquals(720, seconds());
    }

    @Test
    void anUnlimitedRateEarnsNoTime() {
        assertThrows(AssertionError.class, () -> await(Long.MAX_VALUE, RATE, 121));
        assertEquals(120, seconds());
    }

    private void await(long limit, long actualRate, long endsAtSecond) {
        simulator.after(Duration.ofSeconds(endsAtSecond).toNanos(), () -> {});
        new ExportWait(simulator, limit, UNSAVED_BYTES, () -> actualRate * seconds())
                .await("a backup", () -> seconds() >= endsAtSecond);
    }

    private long seconds() {
        return Duration.ofNanos(simulator.nowNanos()).toSeconds();
    }
}
