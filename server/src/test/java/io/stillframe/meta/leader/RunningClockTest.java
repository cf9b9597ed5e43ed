package io.stillframe.meta.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.RunningTime.Gap;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The rows are as 0.7.1 leaves them: with a GC threshold, and no saved look. */
class RunningClockTest {
    private static final Duration USUAL = Duration.ofHours(4);
    private static final long UPGRADE = Duration.ofDays(20_000).toNanos();
    private static final long AFTER_AN_OUTAGE = UPGRADE + Duration.ofDays(3).toNanos();

    private final SortedMap<String, byte[]> stored = new TreeMap<>();
    private final Loop loop = new Simulator(1).newMachine("node").start().newLoop("jobs");

    RunningClockTest() {
        rows().changes()
                .set(GcThresholdRaiser.THRESHOLD, UPGRADE - USUAL.toNanos())
                .commit();
    }

    @Test
    void anOutageAcrossTheUpgradeIsAGap() {
        assertThat(new RunningClock(rows(), USUAL).at(AFTER_AN_OUTAGE).gaps())
                .containsExactly(new Gap(UPGRADE, AFTER_AN_OUTAGE));
    }

    @Test
    void soIsALaterOneIfTheRetentionWasRaisedBeforeTheUpgrade() {
        Duration raised = Duration.ofDays(7);
        new RunningClock(rows(), raised).look(UPGRADE, raised);

        assertThat(new RunningClock(rows(), raised).at(AFTER_AN_OUTAGE).gaps())
                .containsExactly(new Gap(UPGRADE, AFTER_AN_OUTAGE));
    }

    private Rows rows() {
        return new Rows(new MemoryLease(stored), loop);
    }
}
