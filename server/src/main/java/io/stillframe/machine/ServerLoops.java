package io.stillframe.machine;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.stillframe.net.NettyLoop;
import io.stillframe.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Loops that share out the connections to one port. They end with their {@link NettyEnvironment}. */
public final class ServerLoops {
    private final EventLoopGroup group;
    private final Consumer<Throwable> onFailure;

    ServerLoops(EventLoopGroup group, Consumer<Throwable> onFailure) {
        this.group = group;
        this.onFailure = onFailure;
    }

    /** The caller adds a child handler and binds. */
    public ServerBootstrap bootstrap() {
        return NettyNetwork.serverBootstrap(group);
    }

    public List<Loop> all() {
        List<Loop> loops = new ArrayList<>();
        group.forEach(loop -> loops.add(new NettyLoop((EventLoop) loop, onFailure)));
        return loops;
    }

    /** Equals the one of {@link #all()} that serves an accepted channel. */
    public Loop of(Channel channel) {
        return new NettyLoop(channel.eventLoop(), onFailure);
    }
}
