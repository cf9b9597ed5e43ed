package io.stillframe.sim;

import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A machine: its clocks and its disk's speed, which outlive the processes that run on it. */
public final class SimMachine {
    /** How far a monotonic clock's rate may be from the truth. NTP steers by at most 500 parts in a million. */
    private static final double RATE_ERROR_MAX = 0.0005;

    private static final long EPOCH_NANOS =
            Instant.parse("2030-01-01T00:00:00Z").getEpochSecond() * 1_000_000_000L;

    private final Simulator simulator;
    private final String name;
    private final double rateError;
    private long wallOffsetNanos;
    private boolean hasTimeService = true;
    private boolean timeServiceErrs;
    private long diskStuckUntilNanos;
    private @Nullable Long clockOriginNanos;

    SimMachine(Simulator simulator, String name) {
        this.simulator = simulator;
        this.name = name;
        rateError = simulator.random().nextDouble(-RATE_ERROR_MAX, RATE_ERROR_MAX);
        wallOffsetNanos = simulator.random().nextLong(20_000_000);
    }

    public String name() {
        return name;
    }

    public SimProcess start() {
        return new SimProcess(simulator, this);
    }

    /** Sets the wall clock this far from the truth. */
    public void setWallError(Duration error) {
        wallOffsetNanos = error.toNanos();
    }

    /** Whether it has a time service, which vouches for its wall clock whenever that is right. */
    public void setTimeService(boolean running) {
        hasTimeService = running;
    }

    /** Whether that service also vouches for a wrong clock. */
    public void setTimeServiceErring(boolean erring) {
        timeServiceErrs = erring;
    }

    public boolean isSynchronised() {
        return hasTimeService
                && (timeServiceErrs
                        || Math.abs(wallOffsetNanos) < Duration.ofSeconds(1).toNanos());
    }

    public void stepWall(Duration step) {
        wallOffsetNanos += step.toNanos();
    }

    /** Holds up every worker thread, since that is where disk I/O runs. Loops go on. */
    public void stallDisk(long nanos) {
        diskStuckUntilNanos = simulator.nowNanos() + nanos;
    }

    @Override
    public String toString() {
        return name;
    }

    /** The steady clock runs on from one process to the next. After a loss of power it starts from the given reading. */
    long clockOrigin(long afterBoot) {
        if (clockOriginNanos == null) {
            clockOriginNanos = afterBoot;
        }
        return clockOriginNanos;
    }

    void onPowerLost() {
        clockOriginNanos = null;
    }

    long diskStuckUntilNanos() {
        return diskStuckUntilNanos;
    }

    long elapsedNanos() {
        return simulator.nowNanos() + (long) (simulator.nowNanos() * rateError);
    }

    /** The true time in which this machine's clock advances by at least so much. */
    long trueNanos(Duration local) {
        return (long) Math.ceil(local.toNanos() / (1 + rateError)) + 2;
    }

    public long wallNanos() {
        return EPOCH_NANOS + wallOffsetNanos + elapsedNanos();
    }
}
