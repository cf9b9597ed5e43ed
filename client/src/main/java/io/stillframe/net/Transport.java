package io.stillframe.net;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.stillframe.runtime.LoopThread;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Netty's loops and channels: epoll where it is available, and NIO elsewhere. */
public final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();

    /** Netty's default lets a busy task queue keep timers and sockets waiting for a second, as long as a lease. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private Transport() {}

    static EventLoopGroup newLoops(String name, int threads, LongSupplier pollGapNanos) {
        ThreadFactory factory = new DefaultThreadFactory(name, true) {
            @Override
            protected Thread newThread(Runnable task, String threadName) {
                return new MarkedThread(task, threadName);
            }
        };
        IoHandlerFactory io = EPOLL ? LastingEpoll.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threads, factory, io) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new RestingLoop(this, executor, handlers, pollGapNanos);
            }
        };
    }

    static SocketChannel newChannel() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static long resentPackets(Channel channel) {
        return channel instanceof EpollSocketChannel socket && socket.isActive()
                ? socket.tcpInfo().totalRetrans()
                : 0;
    }

    public static ServerChannel newServerChannel() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    private static final class RestingLoop extends SingleThreadIoEventLoop {
        private final LongSupplier pollGapNanos;
        private long polledNanos = System.nanoTime();

        RestingLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers, LongSupplier pollGapNanos) {
            super(
                    group,
                    executor,
                    handlers,
                    Integer.MAX_VALUE,
                    RejectedExecutionHandlers.reject(),
                    TASK_QUANTUM_MILLIS);
            this.pollGapNanos = pollGapNanos;
        }

        /**
         * In Netty's own queue a producer claims a slot and then fills it, and the loop spins in between. A background thread
         * can lose its core there for 100 ms.
         */
        @Override
        protected Queue<Runnable> newTaskQueue(int tasksMax) {
            return new ConcurrentLinkedQueue<>();
        }

        @Override
        protected void run() {
            ((MarkedThread) Thread.currentThread()).loop = this;
            super.run();
        }

        /** The gap counts from the start of the last turn, so a loop whose turns are longer never rests. */
        @Override
        protected int runIo() {
            long gapNanos = pollGapNanos.getAsLong();
            if (gapNanos > 0 && !hasTasks()) {
                LockSupport.parkNanos(gapNanos - (System.nanoTime() - polledNanos));
                polledNanos = System.nanoTime();
            }
            return super.runIo();
        }
    }

    private static final class MarkedThread extends FastThreadLocalThread implements LoopThread {
        private Executor loop = Runnable::run;

        MarkedThread(Runnable task, String name) {
            super(task, name);
        }

        @Override
        public void enqueue(Runnable task) {
            loop.execute(task);
        }
    }
}
