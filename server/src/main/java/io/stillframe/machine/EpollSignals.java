package io.stillframe.machine;

import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import io.stillframe.environment.SignalledLoop;
import io.stillframe.net.NettyLoop;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts eventfds in a loop's epoll. They are edge-triggered, so nobody has to read them. */
record EpollSignals(NettyLoop loop) implements SignalledLoop {
    /** None where the system has no epoll. */
    static List<SignalledLoop> of(List<Loop> loops) {
        return loops.stream()
                .filter(_ -> Epoll.isAvailable())
                .<SignalledLoop>map(loop -> new EpollSignals((NettyLoop) loop))
                .toList();
    }

    @Override
    public @Nullable Signal newSignal(Runnable task) {
        Handle handle;
        try {
            handle = new Handle(Native.newEventFd(), task);
        } catch (ChannelException tooManyFiles) {
            return null;
        }
        IoRegistration registration = ((IoEventLoop) loop.eventLoop())
                .register(handle)
                .syncUninterruptibly()
                .getNow();
        registration.submit(EpollIoOps.EPOLLIN.with(EpollIoOps.EPOLLET));
        return new Signal() {
            @Override
            public int descriptor() {
                return handle.fd().intValue();
            }

            @Override
            public void close() {
                loop.execute(() -> {
                    registration.cancel();
                    handle.close();
                });
            }
        };
    }

    private record Handle(FileDescriptor fd, Runnable task) implements EpollIoHandle {
        @Override
        public void handle(IoRegistration registration, IoEvent event) {
            task.run();
        }

        @Override
        public void close() {
            try {
                fd.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
