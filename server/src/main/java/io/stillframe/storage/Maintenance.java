package io.stillframe.storage;

import io.stillframe.protocol.Span;
import io.stillframe.runtime.Courtesy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves data down through the layers, one short step at a time, under one lock. A background task takes most steps.
 * A flush, or a writer that has got too far ahead, takes the lock and drains tables itself, so nobody ever depends on
 * a task that has not started.
 */
final class Maintenance {
    private static final Duration IDLE_PAUSE = Duration.ofMillis(200);

    /** Bounds the memory of the tables. */
    private static final int FROZEN_TABLES_MAX = 3;

    /** With this many times the runs wanted, writes are held to the pace of the merges. */
    private static final int RUNS_MAX_FACTOR = 8;

    private static final int CLEARED_SPANS_MAX = 1024;

    private final ReentrantLock lock = new ReentrantLock(true);
    private final Front front;
    private final Catalog catalog;
    private final Drain drain;
    private final Upkeep upkeep;
    private final GcThreshold threshold;
    private final Background background;
    private final int runsMax;
    private final List<Span> clearedSpans = new ArrayList<>();
    private boolean closed;

    /** A failure may leave an edit half done, so none is made after it. */
    private @Nullable RuntimeException failure;

    /** What can be given back to the file system after the engine's next flush. */
    record Garbage(List<Segment> segments, List<Span> clearedSpans) {}

    Maintenance(
            Front front,
            Catalog catalog,
            LatestCache cache,
            StoreSizes sizes,
            FreezePolicy policy,
            ScanDemand scans,
            GcThreshold threshold,
            Background background) {
        this.front = front;
        this.catalog = catalog;
        this.drain = new Drain(catalog, cache, this::giveWay);
        this.upkeep =
                new Upkeep(catalog, sizes, policy, scans, threshold, stored -> front.install(stored, 0), this::giveWay);
        this.threshold = threshold;
        this.background = background;
        this.runsMax = RUNS_MAX_FACTOR * sizes.runsWanted();
    }

    void start() {
        background.maintainAfter(IDLE_PAUSE, this::step);
    }

    long collectedVersions() {
        return upkeep.collectedVersions();
    }

    void setShortOfSpace(boolean isShort) {
        upkeep.setShortOfSpace(isShort);
    }

    /** The writer calls this when it has frozen a table. */
    void onFrozen() {
        while (hasTooManyTables()) {
            locked(() -> hasTooManyTables() && drainOldest());
        }
        background.maintain(() -> locked(this::drainOldest));
    }

    /** Hands every batch committed so far to the engine. */
    void drainEverything() {
        front.freezeIf(_ -> true);
        List<Recent> tables = front.layers().frozen();
        for (Recent table : tables.reversed()) {
            locked(() -> front.layers().frozen().stream().anyMatch(each -> each == table) && drainOldest());
        }
    }

    Garbage takeGarbage() {
        return locked(() -> {
            Garbage garbage = new Garbage(catalog.use().takeUnreachable(), List.copyOf(clearedSpans));
            clearedSpans.clear();
            return garbage;
        });
    }

    void close() {
        lock.lock();
        try {
            if (!closed) {
                closed = true;
                catalog.stored().unpin();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Stops being polite well before the writer would have to wait for the lock. */
    private void giveWay() {
        Layers layers = front.layers();
        if (layers.frozen().size() < FROZEN_TABLES_MAX && layers.stored().runs().size() < runsMax * 3 / 4) {
            Courtesy.giveWay();
        }
    }

    private boolean hasTooManyTables() {
        return front.layers().frozen().size() > FROZEN_TABLES_MAX;
    }

    private void step() {
        front.freezeIf(open -> open.rows() > 0 && open.origin().openedAt() <= threshold.get());
        long startedAt = background.nanoTime();
        Duration pause = locked(() -> {
            if (drainOldest()) {
                return Duration.ZERO;
            }
            if (!upkeep.step()) {
                return IDLE_PAUSE;
            }
            long workNanos = Math.min(background.nanoTime() - startedAt, IDLE_PAUSE.toNanos());
            return Duration.ofNanos((long) (workNanos * upkeep.restFactor()));
        });
        background.maintainAfter(pause, this::step);
    }

    private boolean drainOldest() {
        List<Recent> frozen = front.layers().frozen();
        if (frozen.isEmpty()) {
            return false;
        }
        boolean merging = true;
        while (merging && catalog.stored().runs().size() >= runsMax) {
            merging = upkeep.mergeStep();
        }
        drain.prepare(frozen.getLast()).commit(stored -> front.install(stored, 1));
        if (clearedSpans.size() < CLEARED_SPANS_MAX) {
            clearedSpans.addAll(frozen.getLast().clearedSpans());
        }
        return true;
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            if (closed) {
                throw new IllegalStateException("The store is closed.");
            }
            if (failure != null) {
                throw failure;
            }
            return work.get();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        } finally {
            lock.unlock();
        }
    }
}
