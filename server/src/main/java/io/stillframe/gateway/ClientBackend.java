package io.stillframe.gateway;

import static java.util.Objects.requireNonNullElse;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.Delays;
import io.stillframe.client.ScanPage;
import io.stillframe.environment.Environment;
import io.stillframe.feed.FindFeedStart;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, through the Java client.
 *
 * @param highestSeen shared by both clients
 * @param large the backend for commands of very many keys, unless this is that one
 */
record ClientBackend(
        AsyncClient client,
        Loop loop,
        OwnNode local,
        AtomicLong highestSeen,
        @Nullable ClientBackend large,
        LongSupplier goneNanos)
        implements Backend {
    private static final Duration FEED_START_TIMEOUT = Duration.ofSeconds(8);

    static ClientBackend open(
            Environment environment, Loop loop, Loop largeLoop, ClientOptions cluster, Self self, OwnNode local) {
        AtomicLong highestSeen = new AtomicLong();
        ClientBackend large = new ClientBackend(
                new AsyncClient(environment, largeLoop, cluster, self, highestSeen),
                largeLoop,
                local,
                highestSeen,
                null,
                () -> 0);
        return new ClientBackend(
                new AsyncClient(environment, loop, cluster, self, highestSeen),
                loop,
                local,
                highestSeen,
                large,
                () -> 0);
    }

    ClientBackend reportingDelaysTo(Delays delays) {
        client.reportDelaysTo(delays);
        if (large != null) {
            large.reportingDelaysTo(delays);
        }
        return this;
    }

    @Override
    public ClientBackend forConnection(LongSupplier goneNanos) {
        return new ClientBackend(
                client, loop, local, highestSeen, large == null ? null : large.forConnection(goneNanos), goneNanos);
    }

    @Override
    public <T> CompletableFuture<T> aside(Function<Backend, CompletableFuture<T>> work) {
        ClientBackend other = requireNonNullElse(large, this);
        return Futures.on(loop, CompletableFuture.completedFuture(other).thenComposeAsync(work, other.loop));
    }

    @Override
    public CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
        if (keys.size() > 1) {
            return client.multiGet(keys, asOf);
        }
        Version atHand = asOf == Request.LATEST ? local.latestAtHand(keys.getFirst()) : null;
        if (atHand == null) {
            return client.getAsOf(keys.getFirst(), asOf).thenApply(List::of);
        }
        highestSeen.accumulateAndGet(atHand.timestamp(), Math::max);
        return CompletableFuture.completedFuture(List.of(atHand));
    }

    @Override
    public CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction) {
        return client.scan(span, asOf, limit, direction);
    }

    @Override
    public CompletableFuture<Response.Written> write(Write write) {
        return client.writeFor(goneNanos, write);
    }

    @Override
    public CompletableFuture<ChangePage> changes(ReadChanges call, Duration wait, BooleanSupplier abandoned) {
        return client.changesFor(() -> abandoned.getAsBoolean() ? Long.MAX_VALUE : goneNanos.getAsLong(), call, wait);
    }

    @Override
    public CompletableFuture<ChangePage> startOfChanges(ReadChanges call) {
        return client.call(new FindFeedStart(call), FEED_START_TIMEOUT)
                .exceptionallyCompose(failure -> Futures.failed(
                        Futures.isTransient(failure) ? ErrorCode.UNAVAILABLE : Futures.codeOf(failure),
                        Futures.messageOf(failure)));
    }

    @Override
    public CompletableFuture<Long> now() {
        return client.now();
    }

    @Override
    public CompletableFuture<Long> now(List<Key> keys) {
        return client.now(new Span(Collections.min(keys), Collections.max(keys).next()));
    }

    @Override
    public boolean timeMayLag() {
        return local.timeMayLag();
    }

    @Override
    public void shedLarge() {
        client.shedLargeRequests();
    }

    @Override
    public void warmUp() {
        client.prefetchRoutes();
    }

    @Override
    public WatchedWrites watchedWrites() {
        return local.watchedWrites();
    }

    @Override
    public void close() {
        client.close();
        if (large != null) {
            large.close();
        }
    }
}
