package io.stillframe.sim.cluster;

import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Waits for an export that a low {@code export.rate} may stretch to minutes. It gets more than the usual patience only
 * while it keeps to half of one node's rate, and at most the time that one node needs for all of it.
 */
record ExportWait(Simulator simulator, long bytesPerSecond, long unsavedBytes, LongSupplier scannedBytes) {
    /** Progress is reported as files are stored, so a short look would see steps. */
    private static final Duration WINDOW = Duration.ofSeconds(30);

    void await(String what, BooleanSupplier done) {
        long start = simulator.nowNanos();
        long end = start
                + Terminal.PATIENCE.plusSeconds(unsavedBytes / bytesPerSecond).toNanos();
        boolean keepsPace = true;
        simulator.runUntil(done, Terminal.PATIENCE.minus(WINDOW));
        while (!done.getAsBoolean()) {
            long leftNanos = end - simulator.nowNanos();
            if (leftNanos <= 0 || !keepsPace) {
                long waited = Duration.ofNanos(simulator.nowNanos() - start).toSeconds();
                throw new AssertionError("No progress: waited " + waited + " s for " + what);
            }
            long before = scannedBytes.getAsLong();
            simulator.runUntil(done, Duration.ofNanos(Math.min(leftNanos, WINDOW.toNanos())));
            keepsPace = (scannedBytes.getAsLong() - before) / WINDOW.toSeconds() >= bytesPerSecond / 2;
        }
    }
}
