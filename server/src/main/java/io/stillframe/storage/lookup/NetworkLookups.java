package io.stillframe.storage.lookup;

import io.stillframe.environment.SignalledLoop;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.ReadQueue;
import io.stillframe.storage.run.SegmentFolder;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The gets that one network loop reads itself. It submits their reads after it has read its sockets, and hears of their ends
 * among the sockets' events, so no other thread wakes for them. It makes only direct reads, which the kernel refuses if
 * they would have to wait. See journal/serving-path.md.
 */
final class NetworkLookups {
    private final LatestVersions versions;
    private final SegmentFolder folder;
    private final SignalledLoop home;
    private final Runnable turn;
    private final Consumer<Lookups.Request> declined;
    private final Queue<Lookups.Request> arrived = new ConcurrentLinkedQueue<>();

    /** The gets that have arrived or are under way. A turn has room to begin them all. */
    private final AtomicInteger load = new AtomicInteger();

    private final AtomicBoolean turnQueued = new AtomicBoolean();
    private volatile boolean supported = true;

    // The monitor guards these. Only closing contends for it.
    private SignalledLoop.@Nullable Signal signal;
    private @Nullable Searches searches;
    private boolean closed;

    NetworkLookups(
            LatestVersions versions,
            SegmentFolder folder,
            StoreThreads threads,
            SignalledLoop home,
            Consumer<Lookups.Request> declined) {
        this.versions = versions;
        this.folder = folder;
        this.home = home;
        this.declined = declined;
        this.turn = threads.guarded(this::takeTurn);
    }

    boolean isCurrent() {
        return home.loop().inLoop();
    }

    /** Any thread. False if it is full, or cannot read without waiting. */
    boolean tryAdd(Lookups.Request request) {
        if (!supported || load.getAndUpdate(gets -> Math.min(gets + 1, Searches.DEPTH)) == Searches.DEPTH) {
            return false;
        }
        arrived.add(request);
        queueTurn();
        return true;
    }

    synchronized void close() {
        closed = true;
        if (searches != null) {
            searches.close();
        }
        if (signal != null) {
            signal.close();
        }
    }

    private void queueTurn() {
        if (!turnQueued.get() && turnQueued.compareAndSet(false, true)) {
            home.loop().execute(turn);
        }
    }

    private synchronized void takeTurn() {
        turnQueued.set(false);
        if (closed) {
            return;
        }
        if (searches == null && supported) {
            signal = home.newSignal(this::queueTurn);
            ReadQueue queue = signal == null ? null : folder.newDirectQueue(Searches.DEPTH, signal.descriptor());
            searches = queue == null ? null : new Searches(versions, queue, declined);
        }
        if (searches == null) {
            supported = false;
            while (!arrived.isEmpty()) {
                declined.accept(arrived.remove());
            }
        } else {
            load.addAndGet(-searches.takeTurn(arrived, 0));
            supported = searches.isSupported();
        }
    }
}
