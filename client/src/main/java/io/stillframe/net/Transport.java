package io.stillframe.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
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
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;

/** Netty's loops and channels: epoll where it is available, and NIO elsewhere. */
final class Transport {
    private static final boolean EPOLL = Epoll.isAvailable();

    /** Netty's default lets a busy task queue keep timers and sockets waiting for a second, as long as a lease. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private Transport() {}

    static EventLoopGroup newLoops(String name, int threads) {
        ThreadFactory factory = new DefaultThreadFactory(name, true) {
            @Override
            protected Thread newThread(Runnable task, String threadName) {
                return new MarkedThread(task, threadName);
            }
        };
        IoHandlerFactory io = EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threads, factory, io) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new SingleThreadIoEventLoop(
                        this,
                        executor,
                        handlers,
                        Integer.MAX_VALUE,
                        RejectedExecutionHandlers.reject(),
                        TASK_QUANTUM_MILLIS) {
                    @Override
                    protected void run() {
                        ((MarkedThread) Thread.currentThread()).loop = this;
                        super.run();
                    }
                };
            }
        };
    }

    static SocketChannel newChannel() {
        return EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static ServerChannel newServerChannel() {
        return EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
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
