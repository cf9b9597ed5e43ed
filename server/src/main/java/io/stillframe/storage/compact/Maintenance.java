package io.stillframe.storage.compact;

import io.stillframe.environment.Courtesy;
import io.stillframe.governor.ByteRate;
import io.stillframe.governor.Flow;
import io.stillframe.storage.cache.LatestCache;
import io.stillframe.storage.memtable.FreezePolicy;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.read.CurrentLayers;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.GcThreshold;
import io.stillframe.storage.run.StoreSizes;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves data down through the layers: flushes on one thread, and compactions on another.
 *
 * <p>Writes depend on flushes, so those run at an ordinary priority and are never paced. Compactions run at a low one,
 * at the pace that the node's governor allows. Each kind has its own lock. A writer that has got too far ahead takes
 * the flushes' lock and does the work itself, so nobody ever depends on a task that has not started. Only with far too
 * many runs does a flush also take the compactions' lock. See journal/cold-reads.md.
 */
public final class Maintenance {
    private static final Duration IDLE_PAUSE = Duration.ofMillis(200);

    /** Bounds the memory of the tables. */
    private static final int FROZEN_TABLES_MAX = 3;

    /** With this many times the runs wanted, writes are held to the pace of the compactions. */
    private static final int RUNS_MAX_FACTOR = 8;

    /** Taken before the other, if both are. */
    private final ReentrantLock flushLock = new ReentrantLock(true);

    private final ReentrantLock compactionLock = new ReentrantLock(true);
    private final CurrentLayers current;
    private final Catalog catalog;
    private final Flush flush;
    private final Compactor compactor;
    private final GcThreshold threshold;
    private final StoreThreads threads;
    private final int runsMax;
    private volatile @Nullable Flow pace;
    private volatile boolean closed;

    /** A failure may leave an edit half done, so none is begun after it. */
    private volatile @Nullable RuntimeException failure;

    public Maintenance(
            CurrentLayers current,
            Catalog catalog,
            LatestCache cache,
            StoreSizes sizes,
            FreezePolicy policy,
            Demand demand,
            GcThreshold threshold,
            StoreThreads threads) {
        this.current = current;
        this.catalog = catalog;
        this.flush = new Flush(catalog, cache);
        this.compactor = new Compactor(
                catalog, sizes, policy, demand, threshold, stored -> current.install(stored, 0), this::giveWay);
        this.threshold = threshold;
        this.threads = threads;
        this.runsMax = RUNS_MAX_FACTOR * sizes.runsWanted();
    }

    public void start() {
        threads.compactAfter(IDLE_PAUSE, this::step);
    }

    public long collectedVersions() {
        return compactor.collectedVersions();
    }

    public void setDiskSpace(long spareBytes, boolean isShort) {
        compactor.setDiskSpace(spareBytes, isShort);
    }

    public void setPace(Flow flow) {
        pace = flow;
    }

    /** The writer calls this when it has frozen a table. */
    public void onFrozen() {
        while (hasTooManyTables()) {
            locked(flushLock, () -> hasTooManyTables() && flushOldest());
        }
        flushSoon();
    }

    /** Ends the open table, and has it flushed, if it meets the condition. */
    void freezeIf(Predicate<MemtableView> condition) {
        if (current.freezeIf(condition)) {
            flushSoon();
        }
    }

    /** Hands every batch committed so far to the engine. */
    public void flushEverything() {
        current.freezeIf(_ -> true);
        List<MemtableView> tables = current.layers().frozen();
        for (MemtableView table : tables.reversed()) {
            locked(
                    flushLock,
                    () -> current.layers().frozen().stream().anyMatch(each -> each == table) && flushOldest());
        }
    }

    public void close() {
        flushLock.lock();
        compactionLock.lock();
        try {
            if (!closed) {
                closed = true;
                catalog.stored().unpin();
            }
        } finally {
            compactionLock.unlock();
            flushLock.unlock();
        }
    }

    private void flushSoon() {
        threads.flush(() -> locked(flushLock, this::flushOldest));
    }

    /** Stops being polite well before a flush would have to wait for the lock. */
    private void giveWay() {
        if (catalog.stored().runs().size() < runsMax * 3 / 4) {
            Courtesy.giveWay();
        }
    }

    private boolean hasTooManyTables() {
        return current.layers().frozen().size() > FROZEN_TABLES_MAX;
    }

    private void step() {
        freezeIf(open -> open.rows() > 0 && open.origin().openedAt() <= threshold.get());
        threads.compactAfter(locked(compactionLock, this::compactIfDue), this::step);
    }

    /** Returns how long to rest. An idle store does not ask the governor, which would count it as being at work. */
    private Duration compactIfDue() {
        Flow flow = pace;
        if (flow != null && compactor.isAtWork()) {
            flow.setLimits(compactor.leastBytesPerSecond(), ByteRate.UNLIMITED);
            flow.charge(compactor.takeBytesRead());
            Duration delay = flow.delay();
            if (delay.isPositive()) {
                return Collections.min(List.of(delay, IDLE_PAUSE));
            }
        }
        return compactor.step() ? Duration.ZERO : IDLE_PAUSE;
    }

    private boolean flushOldest() {
        List<MemtableView> frozen = current.layers().frozen();
        if (frozen.isEmpty()) {
            return false;
        }
        boolean compacting = true;
        while (compacting && catalog.stored().runs().size() >= runsMax) {
            compacting = locked(compactionLock, compactor::compact);
        }
        catalog.change(flush.prepare(frozen.getLast()), stored -> current.install(stored, 1));
        return true;
    }

    private <T> T locked(ReentrantLock lock, Supplier<T> work) {
        lock.lock();
        try {
            if (closed) {
                throw new IllegalStateException("The store is closed.");
            }
            RuntimeException earlier = failure;
            if (earlier != null) {
                throw earlier;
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
