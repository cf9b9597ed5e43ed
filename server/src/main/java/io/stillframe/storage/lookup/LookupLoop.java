package io.stillframe.storage.lookup;

import io.stillframe.disk.AsyncReader;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.LoopThread;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.Lookup;
import io.stillframe.storage.run.ReadQueue;
import io.stillframe.storage.run.RunSieve;
import io.stillframe.storage.run.SegmentFolder;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread with many gets under way. In each turn it begins those that have arrived, submits their reads together,
 * sleeps once, and goes on with those whose reads have ended. Only an idle loop is woken for a new get. A busy one finds
 * it in its next turn.
 */
final class LookupLoop {
    /** How many gets it has under way at most. Each pins a state of the store, and has a buffer. */
    static final int DEPTH = 32;

    /** So long may a slow read hold up the answers beside it, and the gets that have arrived since. */
    private static final int SLEEP_NANOS_MAX = 400_000;

    private final LatestVersions versions;
    private final SegmentFolder folder;
    private final Executor thread;
    private final Runnable turn;
    private final Consumer<Lookups.Request> declined;
    private final Queue<Lookups.Request> arrived = new ConcurrentLinkedQueue<>();

    /** The gets that have arrived or are under way. Whoever raises it from 0 starts the turns. */
    private final AtomicInteger load = new AtomicInteger();

    private volatile boolean supported = true;

    /** Held for a turn, and guards the fields below. */
    private final ReentrantLock lock = new ReentrantLock(true);

    private @Nullable ReadQueue reads;
    private int underWay;
    private boolean closed;

    LookupLoop(
            LatestVersions versions, SegmentFolder folder, StoreThreads threads, Consumer<Lookups.Request> declined) {
        this.versions = versions;
        this.folder = folder;
        this.declined = declined;
        this.thread = threads.newReaders(1);
        this.turn = threads.guarded(this::takeTurn);
    }

    /** False once it has found that it cannot read without waiting. It then passes on whatever it is still given. */
    boolean isSupported() {
        return supported;
    }

    int load() {
        return load.get();
    }

    void add(Lookups.Request request) {
        arrived.add(request);
        if (load.getAndIncrement() == 0) {
            LoopThread.afterThisTurn(() -> thread.execute(turn));
        }
    }

    void close() {
        lock.lock();
        try {
            closed = true;
            if (reads != null) {
                reads.close();
            }
        } finally {
            lock.unlock();
        }
    }

    private void takeTurn() {
        lock.lock();
        try {
            if (!closed && load.addAndGet(-work()) > 0) {
                thread.execute(turn);
            }
        } finally {
            lock.unlock();
        }
    }

    /** Returns how many gets have left this loop. */
    private int work() {
        if (reads == null && supported) {
            reads = folder.newReadQueue(DEPTH);
        }
        ReadQueue queue = reads;
        int handled = underWay;
        List<Task> tasks = new ArrayList<>();
        for (; handled < DEPTH && !arrived.isEmpty(); handled++) {
            if (queue == null) {
                declined.accept(arrived.remove());
            } else {
                tasks.add(new Task(arrived.remove(), queue));
            }
        }
        if (queue != null) {
            begin(tasks);
            queue.exchange(SLEEP_NANOS_MAX);
        }
        supported = queue != null && queue.isSupported();
        return handled - underWay;
    }

    /** They are sifted together, so that their waits for main memory overlap. */
    private static void begin(List<Task> tasks) {
        List<Lookup> unsifted = new ArrayList<>(tasks.size());
        tasks.forEach(task -> task.get.touch());
        tasks.forEach(task -> task.get.askMemory(unsifted));
        RunSieve.sift(unsifted);
        tasks.forEach(task -> task.goOn(null));
    }

    /** A get that is under way. */
    private final class Task implements AsyncReader.Receiver {
        private final Lookups.Request request;
        private final ReadQueue queue;
        private final LatestVersions.Get get;

        Task(Lookups.Request request, ReadQueue queue) {
            this.request = request;
            this.queue = queue;
            this.get = versions.begin(request.key());
            underWay++;
        }

        @Override
        public void onRead(byte[] bytes) {
            goOn(bytes);
        }

        @Override
        public void onDeclined() {
            end();
            declined.accept(request);
        }

        void goOn(byte @Nullable [] read) {
            Version version;
            try {
                version = advance(read);
            } catch (DamagedStoreException damage) {
                request.onDamage().accept(damage);
                return;
            }
            if (version == null) {
                get.readThrough(queue, this);
            } else {
                end();
                request.then().accept(version);
            }
        }

        /** A get that fails must leave nothing pinned. */
        private @Nullable Version advance(byte @Nullable [] read) {
            try {
                if (read != null) {
                    get.supply(read);
                }
                return get.advance();
            } catch (RuntimeException e) {
                end();
                throw e;
            }
        }

        private void end() {
            get.close();
            underWay--;
        }
    }
}
