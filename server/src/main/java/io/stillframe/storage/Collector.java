package io.stillframe.storage;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Garbage collection: folds each bucket that lies below the threshold into the base, oldest first. A worker reads one
 * {@link FoldStep}, the writer applies it, and only then is the next one read, so writes never queue behind more than
 * one step.
 */
final class Collector {
    private static final Duration IDLE_PAUSE = Duration.ofMillis(200);

    /** With more buckets than this waiting, GC is falling behind the writes and no longer rests between steps. */
    private static final int BACKLOG_BUCKETS = 2;

    /**
     * A fold reads the base only to count the versions that it replaces. In a store this large that may be a disk read
     * for each key, so when GC is behind, it counts from a sample.
     */
    private static final long COLD_STORE_BYTES = 16L << 30;

    private static final int SAMPLING_STRIDE = 32;

    private final Engine engine;
    private final StoreWriter writer;
    private final LatestCache cache;
    private final LongSupplier storeBytes;
    private final Background background;
    private final AtomicLong collectedVersions = new AtomicLong();

    Collector(Engine engine, StoreWriter writer, LatestCache cache, LongSupplier storeBytes, Background background) {
        this.engine = engine;
        this.writer = writer;
        this.cache = cache;
        this.storeBytes = storeBytes;
        this.background = background;
    }

    void start() {
        background.onWriterAfter(IDLE_PAUSE, this::startStep);
    }

    long collectedVersions() {
        return collectedVersions.get();
    }

    private void startStep() {
        Buckets.Fold fold = writer.nextFold();
        if (fold == null) {
            start();
            return;
        }
        long clearsBefore = writer.clears();
        int countStride = isBehind() && storeBytes.getAsLong() > COLD_STORE_BYTES ? SAMPLING_STRIDE : 1;
        background.onWorker(() -> {
            long startedAt = background.nanoTime();
            FoldStep step = FoldStep.read(engine.live(), cache, fold, countStride);
            Duration work = Duration.ofNanos(background.nanoTime() - startedAt);
            background.onWriter(() -> finishStep(step, clearsBefore, work));
        });
    }

    private boolean isBehind() {
        return writer.foldableBuckets() > BACKLOG_BUCKETS;
    }

    private void finishStep(FoldStep step, long clearsBefore, Duration work) {
        if (writer.clears() == clearsBefore) {
            writer.apply(step);
            collectedVersions.addAndGet(step.dropped());
        }
        if (isBehind()) {
            startStep();
        } else {
            background.onWriterAfter(work.compareTo(IDLE_PAUSE) < 0 ? work : IDLE_PAUSE, this::startStep);
        }
    }
}
