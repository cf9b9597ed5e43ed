package io.stillframe.backup.work;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Gives each collection that is in use threads of its own. A call into a hung mount never returns and cannot be
 * interrupted, so every retry strands one more thread. In a shared pool that soon leaves none for anyone; here it
 * uses up only the hung collection's, whose further calls then fail at once. See {@code journal/destinations.md}.
 *
 * <p>A pool whose calls have all returned goes to the next collection. Only the loop may call.
 */
public final class CollectionThreads {
    /** More than the jobs and schedules that there may be. */
    private static final int POOLS_MAX = 64;

    private static final int CALLS_MAX = 64;

    private static final class Pool {
        private final Executor threads;
        private int calls;
        private long busySinceNanos;

        Pool(Executor threads) {
            this.threads = threads;
        }
    }

    private final Loop loop;
    private final Supplier<Executor> newThreads;
    private final Map<String, Pool> inUse = new HashMap<>();
    private final Deque<Pool> idle = new ArrayDeque<>();

    private Consumer<String> failureListener = _ -> {};

    public CollectionThreads(Loop loop, Supplier<Executor> newThreads) {
        this.loop = loop;
        this.newThreads = newThreads;
    }

    Loop loop() {
        return loop;
    }

    /** The listener replaces any earlier one, and hears the URI of each call that fails. */
    public void onFailure(Consumer<String> listener) {
        failureListener = listener;
    }

    /** Whether calls to the collection have been under way for this long without a break. */
    public boolean isAwaited(String uri, Duration time) {
        Pool pool = inUse.get(uri);
        return pool != null && loop.nanoTime() - pool.busySinceNanos >= time.toNanos();
    }

    /** Completes on the loop. */
    <T> CompletableFuture<T> call(String uri, Callable<T> task) {
        Pool pool = inUse.get(uri);
        if (pool == null ? inUse.size() >= POOLS_MAX : pool.calls >= CALLS_MAX) {
            return CompletableFuture.failedFuture(new ArchiveException(
                    "too many calls to " + (pool == null ? "other collections" : uri) + " have not returned",
                    true,
                    null));
        }
        return callRegardless(uri, task);
    }

    /** For letting go of what an earlier call made, which bounds how often it happens. */
    <T> CompletableFuture<T> callRegardless(String uri, Callable<T> task) {
        Pool pool = inUse.computeIfAbsent(uri, _ -> idle.isEmpty() ? new Pool(newThreads.get()) : idle.pop());
        if (pool.calls++ == 0) {
            pool.busySinceNanos = loop.nanoTime();
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        pool.threads.execute(() -> {
            Runnable answer = Blocking.outcomeOf(task, result);
            loop.execute(() -> {
                if (--pool.calls == 0) {
                    idle.push(inUse.remove(uri));
                }
                answer.run();
                if (result.isCompletedExceptionally()) {
                    failureListener.accept(uri);
                }
            });
        });
        return result;
    }
}
