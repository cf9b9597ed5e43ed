package io.stillframe.storage;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Garbage collection: folds each bucket that lies below the threshold into the base, oldest first. A worker reads one
 * {@link FoldStep}, the writer applies it, and only then is the next one read, so writes never queue behind more than
 * one step.
 */
final class Collector {
    private static final Duration IDLE_PAUSE = Duration.ofMillis(200);

    /** With more buckets than this waiting, GC is falling behind the writes and no longer rests between steps. */
    private static final int BACKLOG_BUCKETS = 2;

    private final Engine engine;
    private final StoreWriter writer;
    private final LatestCache cache;
    private final Background background;
    private final AtomicLong collectedVersions = new AtomicLong();

    Collector(Engine engine, StoreWriter writer, LatestCache cache, Background background) {
        this.engine = engine;
        this.writer = writer;
        this.cache = cache;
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
        background.onWorker(() -> {
            long startedAt = background.nanoTime();
            FoldStep step = FoldStep.read(engine.live(), cache, fold);
            Duration work = Duration.ofNanos(background.nanoTime() - startedAt);
            background.onWriter(() -> finishStep(step, clearsBefore, work));
        });
    }

    private void finishStep(FoldStep step, long clearsBefore, Duration work) {
        if (writer.clears() == clearsBefore) {
            writer.apply(step);
            collectedVersions.addAndGet(step.dropped());
        }
        if (writer.foldableBuckets() > BACKLOG_BUCKETS) {
            startStep();
        } else {
            background.onWriterAfter(work.compareTo(IDLE_PAUSE) < 0 ? work : IDLE_PAUSE, this::startStep);
        }
    }
}
