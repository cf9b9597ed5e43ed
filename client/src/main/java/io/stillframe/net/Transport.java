package io.stillframe.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Native;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringSocketChannel;
import io.netty.channel.uring.IoUringServerSocketChannel;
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

    private static final boolean URING = Boolean.getBoolean("sf.uring");

    private Transport() {}

    private static IoHandlerFactory uring() {
        IoUring.ensureAvailability();
        IoUringIoHandlerConfig config = new IoUringIoHandlerConfig();
        config.setBufferRingConfig(IoUringBufferRingConfig.builder()
                .bufferGroupId((short) 1)
                .bufferRingSize((short) 256)
                .batchSize(64)
                .allocator(new IoUringFixedBufferRingAllocator(16 << 10))
                .build());
        return IoUringIoHandler.newFactory(config.setSingleIssuer(true));
    }

    public static <C extends Channel> C tuned(C channel) {
        if (URING) {
            channel.config().setOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, (short) 1);
        }
        return channel;
    }

    static void delayAcks(Channel channel) {
        if (channel instanceof EpollSocketChannel socket) {
            socket.config().setTcpQuickAck(false);
        }
    }

    static EventLoopGroup newLoops(String name, int threads, LongSupplier pollGapNanos) {
        ThreadFactory factory = new DefaultThreadFactory(name, true) {
            @Override
            protected Thread newThread(Runnable task, String threadName) {
                return new MarkedThread(task, threadName);
            }
        };
        IoHandlerFactory io = URING ? uring() : EPOLL ? LastingEpoll.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threads, factory, io) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
                return new RestingLoop(this, executor, handlers, pollGapNanos);
            }
        };
    }

    static SocketChannel newChannel() {
        return URING ? tuned(new IoUringSocketChannel()) : EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
    }

    static long resentPackets(Channel channel) {
        return channel instanceof EpollSocketChannel socket && socket.isActive()
                ? socket.tcpInfo().totalRetrans()
                : 0;
    }

    public static ServerChannel newServerChannel() {
        return URING ? new IoUringServerSocketChannel() : EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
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
        private final boolean servesClients = EPOLL && !URING && getName().startsWith("network");

        MarkedThread(Runnable task, String name) {
            super(task, name);
        }

        @Override
        public void enqueue(Runnable task) {
            loop.execute(task);
        }

        @Override
        public boolean servesClients() {
            return servesClients;
        }

        @Override
        public int newSignal(Runnable task) {
            FileDescriptor signal = Native.newEventFd();
            EpollIoHandle handle = new EpollIoHandle() {
                @Override
                public FileDescriptor fd() {
                    return signal;
                }

                @Override
                public void handle(IoRegistration registration, IoEvent event) {
                    task.run();
                }

                @Override
                public void close() throws Exception {
                    signal.close();
                }
            };
            ((IoEventLoop) loop).register(handle).getNow().submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
            return signal.intValue();
        }
    }
}
