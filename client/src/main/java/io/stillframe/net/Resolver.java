package io.stillframe.net;

import io.netty.util.NetUtil;
import io.stillframe.protocol.StillframeException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Looks addresses up, each on a thread of its own and only once at a time. A name whose server does not answer takes many
 * seconds to fail, and so holds up no other name, however often it is dialled. Any thread may call this.
 */
final class Resolver {
    private final Executor threads;
    private final Function<String, InetSocketAddress> lookUp;
    private final Map<String, CompletableFuture<InetSocketAddress>> underWay = new ConcurrentHashMap<>();

    Resolver(Threads threads, Function<String, InetSocketAddress> lookUp) {
        this.threads = threads.newThreadPerTask("resolver");
        this.lookUp = lookUp;
    }

    /** Fails with a {@link StillframeException}. */
    CompletableFuture<InetSocketAddress> resolve(String address) {
        CompletableFuture<InetSocketAddress> result = new CompletableFuture<>();
        CompletableFuture<InetSocketAddress> earlier = underWay.putIfAbsent(address, result);
        if (earlier != null) {
            return earlier;
        }
        Executor thread = isNumeric(address) ? Runnable::run : threads;
        thread.execute(() -> {
            try {
                result.complete(lookUp.apply(address));
            } catch (StillframeException e) {
                result.completeExceptionally(e);
            } finally {
                underWay.remove(address);
            }
        });
        return result;
    }

    private static boolean isNumeric(String address) {
        String host = address.substring(0, Math.max(0, address.lastIndexOf(':')));
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }
}
