package io.stillframe.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A simulated loop, as Netty sees one. It ends only with its process. */
final class SimEventLoop extends AbstractScheduledEventExecutor implements EventLoop {
    /** The gateway's only Netty timers look for stalls of many seconds. */
    private static final Duration TIMER_PRECISION = Duration.ofSeconds(1);

    private final Loop loop;
    private final Ticker ticker;

    SimEventLoop(Loop loop) {
        this.loop = loop;
        long originNanos = loop.nanoTime();
        ticker = new Ticker() {
            @Override
            public long initialNanoTime() {
                return originNanos;
            }

            @Override
            public long nanoTime() {
                return loop.nanoTime() - originNanos;
            }

            @Override
            public void sleep(long delay, TimeUnit unit) {
                throw new UnsupportedOperationException();
            }
        };
        loop.repeat(TIMER_PRECISION, () -> {
            for (Runnable due = pollScheduledTask(); due != null; due = pollScheduledTask()) {
                due.run();
            }
        });
    }

    @Override
    public Ticker ticker() {
        return ticker;
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return loop.inLoop();
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Override
    @Deprecated
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        throw new UnsupportedOperationException();
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public boolean isShuttingDown() {
        return false;
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    @Deprecated
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> terminationFuture() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }
}
