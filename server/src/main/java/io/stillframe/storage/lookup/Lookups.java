package io.stillframe.storage.lookup;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.SegmentFolder;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the gets that someone waits for and that may need the disk.
 *
 * <p>A thread that waits for its own read sleeps twice for each get, which costs several times as much CPU as the get.
 * So gets go to a {@link LookupLoop}, which has many reads in flight and sleeps once for all of them. The first loop with
 * room takes each get. At a usual load that is one thread with large batches. A burst, a slow disk or a thread that has
 * lost its core spills over to the next, so the depth at the device follows the demand.
 *
 * <p>What a loop cannot do without waiting starts afresh on a thread that may wait: a large value, a file that is not
 * open, a buffered read that the page cache lacks, a read that failed. So do all gets where the system has no
 * asynchronous reads. See journal/asynchronous-reads.md.
 */
public final class Lookups implements AutoCloseable {
    private static final int LOOPS = 8;

    /**
     * With 16, gets queue for seconds once each takes a millisecond. The segments limit how many of them hold a large
     * value.
     */
    private static final int WAITING_THREADS = 64;

    private final LatestVersions versions;
    private final StoreThreads threads;
    private final Executor waitingThreads;
    private final List<LookupLoop> loops;

    record Request(
            Key key,
            Consumer<Version> then,
            Consumer<DamagedStoreException> onDamage,
            @Nullable Runnable inPlaceOfWaiting) {}

    public Lookups(LatestVersions versions, SegmentFolder folder, StoreThreads threads) {
        this.versions = versions;
        this.threads = threads;
        this.waitingThreads = new ReadBatcher(threads.newReaders(WAITING_THREADS), threads::nanoTime);
        this.loops = Stream.generate(() -> new LookupLoop(versions, folder, threads, this::startOnWaitingThread))
                .limit(LOOPS)
                .toList();
    }

    /** Any thread. Callers bound what they queue. */
    public void start(Key key, Consumer<Version> then, Consumer<DamagedStoreException> onDamage) {
        start(new Request(key, then, onDamage, null));
    }

    /** Any thread. */
    public Glimpse glimpse(Key key) {
        return new Glimpse(versions, this, key);
    }

    void start(Request request) {
        LookupLoop best = null;
        for (LookupLoop loop : loops) {
            if (!loop.isSupported()) {
                break;
            }
            if (best == null || loop.load() < best.load()) {
                best = loop;
            }
            if (best.load() < LookupLoop.DEPTH) {
                break;
            }
        }
        if (best == null) {
            startOnWaitingThread(request);
        } else {
            best.add(request);
        }
    }

    /** Drops the gets that have not ended. The store's threads must have been stopped. */
    @Override
    public void close() {
        loops.forEach(LookupLoop::close);
    }

    private void startOnWaitingThread(Request request) {
        if (request.inPlaceOfWaiting() == null) {
            waitingThreads.execute(threads.guarded(() -> find(request)));
        } else {
            request.inPlaceOfWaiting().run();
        }
    }

    private void find(Request request) {
        Version version;
        try {
            version = versions.find(request.key());
        } catch (DamagedStoreException damage) {
            request.onDamage().accept(damage);
            return;
        }
        request.then().accept(version);
    }
}
