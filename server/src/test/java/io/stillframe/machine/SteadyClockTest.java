package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SteadyClockTest {
    private long raw = 5_000;
    private long monotonic = 7_000;
    private long boot = 7_300;

    private final SteadyClock clock = new SteadyClock(id -> switch (id) {
        case SteadyClock.CLOCK_MONOTONIC_RAW -> raw;
        case SteadyClock.CLOCK_MONOTONIC -> monotonic;
        case SteadyClock.CLOCK_BOOTTIME -> boot;
        default -> throw new AssertionError("clock " + id);
    });

    @Test
    void itRunsThroughASuspension() {
        long before = clock.nanos();
        boot += 900;

        assertThat(clock.nanos() - before).isEqualTo(900);
    }

    @Test
    void itIgnoresTheSlewOfTheWallClock() {
        long before = clock.nanos();
        raw += 1_000;
        monotonic += 1_080;
        boot += 1_080;

        assertThat(clock.nanos() - before).isEqualTo(1_000);
    }

    @Test
    void aDelayBetweenItsReadingsDoesNotTakeItBack() {
        long before = clock.nanos();
        monotonic += 400;
        raw += 400;

        assertThat(clock.nanos() - before).isEqualTo(400);
    }

    @Test
    void thisMachinesClockAdvances() throws InterruptedException {
        SteadyClock real = SteadyClock.ofThisMachine();
        long before = real.nanos();
        Thread.sleep(20);

        assertThat(real.nanos() - before).isGreaterThan(10_000_000);
    }
}
