package io.stillframe.machine;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.stillframe.net.Addresses;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;

/** Opens a node's ports. */
public final class Ports {
    private Ports() {}

    /** Returns the listening channel once it is bound, so call it off the loops. An error names {@code protocol}. */
    public static Channel listen(ServerBootstrap bootstrap, String address, String protocol) {
        ChannelFuture bound = bootstrap.bind(Addresses.resolve(address)).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "cannot listen on " + address + " for " + protocol + ": "
                            + bound.cause().getMessage() + ". Free that port, or choose another with --listen.");
        }
        return bound.channel();
    }
}
