package io.stillframe.backup.restore;

import static io.stillframe.backup.restore.Pace.FLOOR_BYTES_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.admission.ByteRate;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final Duration QUICK = Duration.ofMillis(2);
    private static final Duration SLOW = Duration.ofMillis(30);

    private final Pace pace = new Pace();

    @Test
    void aNodeWithoutWritesLoadsAtFullSpeed() {
        assertThat(pace.bytesPerSecond()).isEqualTo(ByteRate.UNLIMITED);
        pass(1, QUICK, false);
        for (int period = 0; period < 10; period++) {
            pace.endPeriod();
        }
        assertThat(pace.bytesPerSecond()).isEqualTo(ByteRate.UNLIMITED);
    }

    @Test
    void besideTrafficARestoreStartsAtTheFloorAndSpeedsUpWhileWritesAreQuick() {
        pass(20, QUICK, false);
        assertThat(pace.bytesPerSecond()).isEqualTo(FLOOR_BYTES_PER_SECOND);
        pass(20, QUICK, true);
        assertThat(pace.bytesPerSecond()).isGreaterThan(10 * FLOOR_BYTES_PER_SECOND);
    }

    @Test
    void slowWritesBringItBackToTheFloorButNoLower() {
        pass(1, QUICK, false);
        pass(20, QUICK, true);
        pass(10, SLOW, true);
        assertThat(pace.bytesPerSecond()).isEqualTo(FLOOR_BYTES_PER_SECOND);
    }

    private void pass(int periods, Duration latency, boolean loading) {
        for (int period = 0; period < periods; period++) {
            pace.recordWriteLatency(latency.toNanos());
            pace.recordLoaded(loading ? pace.bytesPerSecond() * Pace.PERIOD.toMillis() / 1000 : 0);
            pace.endPeriod();
        }
    }
}
