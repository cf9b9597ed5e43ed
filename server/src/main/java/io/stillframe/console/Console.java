package io.stillframe.console;

import io.netty.channel.Channel;
import io.stillframe.meta.Admin.Description;
import io.stillframe.meta.Cluster;
import io.stillframe.net.NettyEnvironment;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port. It answers probes from the start, and shows the cluster once {@link #attach attached}. */
public final class Console implements AutoCloseable {
    /** Well within a scraper's usual timeout, so that a scrape succeeds while the metadata group is down. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

    private final NettyEnvironment environment;
    private final Metrics metrics = new Metrics();
    private final Channel listener;
    private volatile @Nullable Cluster cluster;

    /** Listens, or throws. Any thread may call {@code describe}. */
    public Console(NettyEnvironment environment, String address, Supplier<CompletableFuture<Description>> describe) {
        this.environment = environment;
        Site site = new Site(new NodeSource(describe), metrics, environment.newWorkers("console", 1));
        this.listener = HttpPort.open(environment, address, site);
    }

    /** Call it on the cluster's loop, before the node can lead. */
    public void attach(Cluster joined) {
        joined.whenLeading(leader -> Observer.start(joined, leader, environment::wallNanos));
        cluster = joined;
    }

    /** Any thread may call it. */
    public void recordWrite(long nanos) {
        metrics.recordWrite(nanos);
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }

    private final class NodeSource implements Site.Source {
        private final Supplier<CompletableFuture<Description>> describe;

        NodeSource(Supplier<CompletableFuture<Description>> describe) {
            this.describe = describe;
        }

        @Override
        public CompletableFuture<Description> describe() {
            return Futures.attempt(describe);
        }

        @Override
        public <R> CompletableFuture<R> askLeader(Call<R> call) {
            Cluster joined = cluster;
            if (joined == null) {
                return Futures.failed(ErrorCode.UNAVAILABLE, "this node has not joined a cluster yet");
            }
            return CompletableFuture.supplyAsync(
                            () -> Futures.withTimeout(
                                    joined.loop(),
                                    joined.callLeader(call),
                                    LEADER_TIMEOUT,
                                    "asking the metadata leader"),
                            joined.loop())
                    .thenCompose(answer -> answer);
        }
    }
}
