package io.stillframe.net;

import io.netty.channel.EventLoop;
import io.stillframe.runtime.Invariants;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A Netty event loop. Once it has been shut down, tasks are dropped, as they would be if the process had ended. */
public record NettyLoop(EventLoop eventLoop, Consumer<Throwable> onFailure) implements Loop {
    @Override
    public void execute(Runnable task) {
        try {
            eventLoop.execute(guarded(task, onFailure));
        } catch (RejectedExecutionException e) {
            requireShutdown(e);
        }
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public boolean inLoop() {
        return eventLoop.inEventLoop();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return timer(() -> eventLoop.schedule(guarded(task, onFailure), delay.toNanos(), TimeUnit.NANOSECONDS));
    }

    @Override
    public Timer repeat(Duration period, Runnable task) {
        long nanos = period.toNanos();
        return timer(
                () -> eventLoop.scheduleWithFixedDelay(guarded(task, onFailure), nanos, nanos, TimeUnit.NANOSECONDS));
    }

    static Runnable guarded(Runnable task, Consumer<Throwable> onFailure) {
        return () -> {
            Invariants.haltThisThreadWith(onFailure);
            try {
                task.run();
            } catch (Throwable failure) {
                onFailure.accept(failure);
            }
        };
    }

    private Timer timer(Supplier<Future<?>> schedule) {
        try {
            Future<?> scheduled = schedule.get();
            return () -> cancel(scheduled);
        } catch (RejectedExecutionException e) {
            requireShutdown(e);
            return () -> {};
        }
    }

    private void cancel(Future<?> scheduled) {
        try {
            scheduled.cancel(false);
        } catch (RejectedExecutionException e) {
            requireShutdown(e);
        }
    }

    private void requireShutdown(RejectedExecutionException rejection) {
        if (!eventLoop.isShuttingDown()) {
            throw rejection;
        }
    }
}
