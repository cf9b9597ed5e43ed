package io.stillframe.archive.destination;

import java.util.concurrent.locks.LockSupport;

/** Spreads one file over time, in slices, so that what shares its disk or its link waits behind a slice at most. */
final class UploadPace {
    private static final int SLICES_PER_SECOND = 100;
    private static final int SLICE_BYTES_MIN = 256 << 10;
    private static final int SLICE_BYTES_MAX = 1 << 20;
    private static final double NANOS_PER_SECOND = 1e9;

    private final long bytesPerSecond;
    private final int sliceBytes;
    private final long startedAtNanos = System.nanoTime();
    private long bytesBeforeSlice;

    UploadPace(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
        this.sliceBytes = Math.clamp(bytesPerSecond / SLICES_PER_SECOND, SLICE_BYTES_MIN, SLICE_BYTES_MAX);
    }

    /** Whether the present slice ends once this many of the file's bytes have gone. */
    boolean endsSlice(long sentBytes) {
        return sentBytes - bytesBeforeSlice >= sliceBytes;
    }

    void awaitNextSlice(long sentBytes) {
        bytesBeforeSlice = sentBytes;
        long dueAtNanos = startedAtNanos + (long) (sentBytes * NANOS_PER_SECOND / bytesPerSecond);
        LockSupport.parkNanos(dueAtNanos - System.nanoTime());
    }
}
