package io.stillframe.net;

import io.netty.channel.EventLoopGroup;
import io.stillframe.runtime.Loop;
import io.stillframe.runtime.LoopThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loops and workers of one client or node, which end together. They start when first used, and are daemons. */
public final class Threads implements AutoCloseable {
    /** For loops that are woken as soon as there is work. */
    public static final LongSupplier NO_POLL_GAP = () -> 0;

    private static final Logger LOG = LoggerFactory.getLogger(Threads.class);
    private static final long CLOSE_SECONDS_MAX = 5;
    private static final long WORKER_IDLE_SECONDS = 60;

    private final Consumer<Throwable> onFailure;
    private final List<EventLoopGroup> loopGroups = new CopyOnWriteArrayList<>();
    private final List<ExecutorService> workerPools = new CopyOnWriteArrayList<>();

    /** {@code onFailure} hears of anything that a task throws. */
    public Threads(Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
    }

    /** All that can be done about a failure inside someone else's process. */
    public static void logFailure(Throwable cause) {
        LOG.error("A task failed", cause);
    }

    public Loop newLoop(String name) {
        return new NettyLoop(newLoops(name, 1, NO_POLL_GAP).next(), onFailure);
    }

    /** While {@code pollGapNanos} is positive, the loops look for work only that often. */
    public EventLoopGroup newLoops(String name, int threads, LongSupplier pollGapNanos) {
        EventLoopGroup group = Transport.newLoops(name, threads, pollGapNanos);
        loopGroups.add(group);
        return group;
    }

    /** Gives each task a thread at once, so the caller must bound them. Closing does not wait for these. */
    Executor newThreadPerTask(String name) {
        ThreadFactory factory = Thread.ofPlatform().name(name + "-", 1).daemon().factory();
        return task -> factory.newThread(NettyLoop.guarded(task, onFailure)).start();
    }

    public Executor newWorkers(String name, int threads) {
        return newWorkers(
                threads, Thread.ofPlatform().name(name + "-", 1).daemon().factory());
    }

    public Executor newWorkers(int threads, ThreadFactory factory) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                WORKER_IDLE_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                factory,
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
        workerPools.add(pool);
        return task -> pool.execute(NettyLoop.guarded(task, onFailure));
    }

    /** Closes every connection and ends every thread, after the tasks already queued. It waits a few seconds at most. */
    @Override
    public void close() {
        List<ExecutorService> all = new ArrayList<>(loopGroups);
        all.addAll(workerPools);
        loopGroups.forEach(group -> group.shutdownGracefully(0, CLOSE_SECONDS_MAX, TimeUnit.SECONDS));
        workerPools.forEach(ExecutorService::shutdown);
        if (!LoopThread.isCurrent()) {
            awaitTermination(all);
        }
    }

    private static void awaitTermination(List<ExecutorService> executors) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(CLOSE_SECONDS_MAX);
        try {
            for (ExecutorService executor : executors) {
                executor.awaitTermination(Math.max(0, deadlineNanos - System.nanoTime()), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
