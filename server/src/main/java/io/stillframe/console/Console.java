package io.stillframe.console;

import io.netty.channel.Channel;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin.Description;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.rpc.server.RequestWatcher;
import io.stillframe.runtime.Futures;
import io.stillframe.slow.Diagnosis;
import io.stillframe.slow.Recorder;
import io.stillframe.slow.SlowCalls;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port. It answers probes from the start, and shows the cluster once {@link #attach attached}. */
public final class Console implements AutoCloseable {
    /** Well within a scraper's usual timeout, so that a scrape succeeds while the metadata group is down. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

    private static final String NOT_JOINED = "this node has not joined a cluster yet";
    private static final Duration DIAGNOSED = Duration.ofMinutes(1);
    private static final Duration DIAGNOSIS_TIMEOUT = Duration.ofSeconds(10);

    private final NettyEnvironment environment;
    private final Metrics metrics;
    private @Nullable Channel listener;
    private volatile @Nullable Cluster cluster;
    private volatile @Nullable Recent<Diagnosis> diagnosis;
    private volatile long lastScannedBytes;

    /** Why the last call to the leader failed, which takes longer to find out than a page waits. Null if it did not. */
    private volatile @Nullable String lastFailure;

    public Console(NettyEnvironment environment, Recorder recorder) {
        this.environment = environment;
        metrics = new Metrics(environment.memory(), environment.tls(), recorder);
    }

    /** Opens the port, or throws. Any thread may call the suppliers. The second says why a node that serves is not ready, or null. */
    public void listen(String address, Supplier<Description> describe, Supplier<@Nullable String> catchingUp) {
        Site site = new Site(
                describe,
                catchingUp,
                this::notice,
                this::askLeader,
                this::whySlow,
                this::scannedBytes,
                metrics,
                environment.newWorkers("console", 1));
        listener = HttpPort.open(environment, address, site);
    }

    /** Call it on the control loop, before the node can lead. */
    public void attach(Cluster joined) {
        joined.whenLeading(leader -> Observer.start(joined, leader, environment::wallNanos));
        diagnosis = new Recent<>(
                joined.loop(),
                () -> joined.call(joined.nodeId(), new SlowCalls.WhySlow(DIAGNOSED.toNanos()), DIAGNOSIS_TIMEOUT));
        cluster = joined;
    }

    public RequestWatcher requestWatcher() {
        return metrics.requests;
    }

    public void watchClock(LongSupplier uncertaintyNanos) {
        metrics.writes.watchClock(uncertaintyNanos);
    }

    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
    }

    private FindSuccessor.@Nullable Reply notice() {
        Cluster joined = cluster;
        return joined == null ? null : joined.settings().fence();
    }

    private CompletableFuture<Diagnosis> whySlow() {
        Cluster joined = cluster;
        Recent<Diagnosis> recent = diagnosis;
        return joined == null || recent == null
                ? Futures.failed(ErrorCode.UNAVAILABLE, NOT_JOINED)
                : CompletableFuture.completedFuture(recent).thenComposeAsync(Recent::get, joined.loop());
    }

    private CompletableFuture<Long> scannedBytes() {
        Cluster joined = cluster;
        return joined == null
                ? CompletableFuture.completedFuture(0L)
                : CompletableFuture.supplyAsync(
                                () -> lastScannedBytes = joined.exports().scannedBytes(), joined.loop())
                        .completeOnTimeout(lastScannedBytes, LEADER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private <R> CompletableFuture<R> askLeader(Call<R> call) {
        Cluster joined = cluster;
        if (joined == null) {
            return Futures.failed(ErrorCode.UNAVAILABLE, NOT_JOINED);
        }
        CompletableFuture<R> answer = joined.callLeader(call);
        answer.whenComplete((_, failure) -> lastFailure = failure == null ? null : Futures.messageOf(failure));
        // The timeout is not kept by the cluster's loop, which may be what is stuck.
        return answer.copy()
                .orTimeout(LEADER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionallyCompose(failure -> failure instanceof TimeoutException
                        ? Futures.failed(
                                ErrorCode.UNKNOWN,
                                Objects.requireNonNullElse(lastFailure, "the metadata leader did not answer in time"))
                        : CompletableFuture.failedFuture(failure));
    }
}
