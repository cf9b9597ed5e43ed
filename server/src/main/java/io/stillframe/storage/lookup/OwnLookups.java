package io.stillframe.storage.lookup;

import java.util.ArrayList;
import java.util.List;
import io.stillframe.storage.run.RunSieve;
import io.stillframe.runtime.Trial;
import io.stillframe.storage.run.Lookup;
import io.stillframe.disk.AsyncReader;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.LoopThread;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.ReadQueue;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gets of one network loop, which submits their reads after each turn, and hears of their ends among its sockets. */
final class OwnLookups {
    static final int DEPTH = 64;

    final LoopThread loop;
    private final LatestVersions versions;
    private final ReadQueue queue;
    private final Consumer<Lookups.Request> declined;
    private final Runnable turn;
    private final Queue<Lookups.Request> arrived = new ArrayDeque<>();
    private int underWay;
    private boolean turnQueued;

    OwnLookups(
            LoopThread loop,
            LatestVersions versions,
            ReadQueue queue,
            StoreThreads threads,
            Consumer<Lookups.Request> declined) {
        this.loop = loop;
        this.versions = versions;
        this.queue = queue;
        this.declined = declined;
        this.turn = threads.guarded(this::takeTurn);
        queue.signal(loop.newSignal(this::queueTurn));
    }

    void add(Lookups.Request request) {
        if (underWay + arrived.size() >= DEPTH) {
            declined.accept(request);
        } else {
            arrived.add(request);
            queueTurn();
        }
    }

    private void queueTurn() {
        if (!turnQueued) {
            turnQueued = true;
            loop.enqueue(turn);
        }
    }

    private void takeTurn() {
        queue.reapEnded();
        while (!arrived.isEmpty()) {
            List<Task> tasks = new ArrayList<>();
            while (!arrived.isEmpty()) {
                tasks.add(new Task(arrived.remove()));
            }
            begin(tasks);
        }
        turnQueued = false;
        queue.submit();
    }

    private void begin(List<Task> tasks) {
        if (Trial.x > 0) {
            List<Lookup> lookups = new ArrayList<>(tasks.size());
            tasks.forEach(task -> task.get.begin(lookups));
            RunSieve.sift(lookups);
        }
        tasks.forEach(task -> task.goOn(null));
    }

    private final class Task implements AsyncReader.Receiver {
        private final Lookups.Request request;
        private final LatestVersions.Get get;

        Task(Lookups.Request request) {
            this.request = request;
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
                if (read != null) {
                    get.supply(read);
                }
                version = get.advance();
            } catch (DamagedStoreException damage) {
                end();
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

        private void end() {
            get.close();
            underWay--;
        }
    }
}
