package io.stillframe.storage.lookup;

import io.stillframe.disk.AsyncReader;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Version;
import io.stillframe.storage.run.Lookup;
import io.stillframe.storage.run.ReadQueue;
import io.stillframe.storage.run.RunSieve;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The gets that one thread has under way, and the queue of their reads. */
final class Searches {
    /** How many there are at most. Each pins a state of the store, and has a buffer. */
    static final int DEPTH = 32;

    private final LatestVersions versions;
    private final ReadQueue queue;
    private final Consumer<Lookups.Request> declined;
    private int underWay;

    Searches(LatestVersions versions, ReadQueue queue, Consumer<Lookups.Request> declined) {
        this.versions = versions;
        this.queue = queue;
        this.declined = declined;
    }

    /** Begins as many as there is room for, and {@linkplain ReadQueue#exchange exchanges} reads. Returns how many gets have left. */
    int takeTurn(Queue<Lookups.Request> arrived, int sleepNanosMax) {
        List<Task> tasks = new ArrayList<>();
        while (underWay < DEPTH && !arrived.isEmpty()) {
            tasks.add(new Task(arrived.remove()));
        }
        int handled = underWay;
        begin(tasks);
        queue.exchange(sleepNanosMax);
        return handled - underWay;
    }

    boolean isSupported() {
        return queue.isSupported();
    }

    void close() {
        queue.close();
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
