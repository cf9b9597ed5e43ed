package io.stillframe.client;

import static io.stillframe.runtime.Futures.await;

import io.stillframe.net.Threads;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.LoopThread;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a Stillframe cluster. Share one among threads, and close it when done.
 *
 * {@snippet :
 * try (StillframeClient client = StillframeClient.connect("127.0.0.1:7400")) {
 *     client.put(Key.of("greeting"), "hello".getBytes(UTF_8));
 *     byte[] value = client.get(Key.of("greeting")).value();
 * }
 * }
 *
 * <p>All reads and writes fit one order that agrees with real time. A write is applied at most once however often it is retried, and is stamped above every
 * timestamp that this client has seen. Methods block, and throw {@link StillframeException}. Its code is {@link
 * ErrorCode#UNKNOWN} if a write may have happened; every other code means that nothing was written. An interrupt ends
 * the wait for a read, but not for a write.
 */
public final class StillframeClient implements AutoCloseable {
    private final Threads threads = new Threads(Threads::logFailure);
    private final AsyncClient async;

    private StillframeClient(ClientOptions options, @Nullable Tls tls) {
        // In a new process Jackson and Netty each take some 200 ms to load, which a first request should not wait for.
        Thread.ofPlatform().name("stillframe-warm-up").daemon().start(() -> {
            Json.prepare(Locate.class);
            Json.prepare(Locate.Reply.class);
        });
        async = new AsyncClient(
                new OwnEnvironment(threads, tls),
                threads.newLoop("stillframe-client"),
                options,
                Self.CLIENT,
                new AtomicLong(),
                task -> Thread.ofPlatform()
                        .name("stillframe-restore-listener")
                        .daemon()
                        .start(task));
        async.prefetchRoutes();
    }

    /** A client with the default options, given the {@code host:port} of some nodes. It connects in the background. */
    public static StillframeClient connect(String... addresses) {
        return connect(ClientOptions.of(addresses));
    }

    /** A client without TLS. It connects in the background. */
    public static StillframeClient connect(ClientOptions options) {
        return connect(options, null);
    }

    /** A client that uses TLS, unless {@code tls} is null. It connects in the background. */
    public static StillframeClient connect(ClientOptions options, @Nullable Tls tls) {
        return new StillframeClient(options, tls);
    }

    /** The same client, with methods that return futures. */
    public AsyncClient async() {
        return async;
    }

    /** The key's newest version. Its value is null if the key is absent or deleted. */
    public Version get(Key key) {
        return await(async.get(key));
    }

    /** The key's newest version at or before a timestamp. Fails with TOOOLD or FUTURE outside the retained history. */
    public Version getAsOf(Key key, long asOf) {
        return await(async.getAsOf(key, asOf));
    }

    /** The newest version of each key, in the order given, from one snapshot. The keys may lie anywhere. */
    public List<Version> multiGet(List<Key> keys) {
        return await(async.multiGet(keys));
    }

    /** Each key's newest version at or before a timestamp, in the order given. */
    public List<Version> multiGet(List<Key> keys, long asOf) {
        return await(async.multiGet(keys, asOf));
    }

    /**
     * Like {@link #multiGet(List)}, but also tells the time of the read, which a write needs if it is to be applied only
     * while the keys are {@linkplain Snapshot#unchanged unchanged}. It takes about as long as a write.
     */
    public Snapshot snapshot(List<Key> keys) {
        return await(async.snapshot(keys));
    }

    /** The span's first live keys, from a snapshot that holds every write acknowledged in the span so far. */
    public ScanPage scan(Span span, int limit) {
        return await(async.scan(span, limit));
    }

    /**
     * The span's first live keys as of a timestamp, or of now if that is {@link Request#LATEST}. For the next page,
     * pass {@code span.withStart(page.resume())} and {@code page.timestamp()}.
     */
    public ScanPage scan(Span span, long asOf, int limit) {
        return await(async.scan(span, asOf, limit));
    }

    /** Like {@link #scan(Span, int)}. In reverse it gives the span's last live keys, in falling order. */
    public ScanPage scan(Span span, int limit, Direction direction) {
        return await(async.scan(span, limit, direction));
    }

    /** The same as of a timestamp. For the next page, pass {@code direction.rest(span, page.resume())}. */
    public ScanPage scan(Span span, long asOf, int limit, Direction direction) {
        return await(async.scan(span, asOf, limit, direction));
    }

    /** Sets a value, and returns the new version's timestamp. */
    public long put(Key key, byte[] value) {
        return settle(() -> async.put(key, value));
    }

    /** Sets a value that expires once the lifetime has passed from its timestamp, and returns that timestamp. */
    public long put(Key key, byte[] value, Duration lifetime) {
        return settle(() -> async.put(key, value, lifetime));
    }

    /** Deletes a key, and returns the delete's timestamp. */
    public long delete(Key key) {
        return settle(() -> async.delete(key));
    }

    /**
     * Sets a value if the key's live version has this timestamp, where 0 means absent or deleted. Returns the new
     * version's timestamp, or nothing if the condition failed.
     */
    public OptionalLong putIfVersion(Key key, byte[] value, long version) {
        return settle(() -> async.putIfVersion(key, value, version));
    }

    /** The same for a value that expires. With version 0 this takes a lock, which its holder's death cannot leave taken. */
    public OptionalLong putIfVersion(Key key, byte[] value, long version, Duration lifetime) {
        return settle(() -> async.putIfVersion(key, value, version, lifetime));
    }

    /** Deletes a key if its live version has this timestamp. Returns the delete's timestamp, or nothing. */
    public OptionalLong deleteIfVersion(Key key, long version) {
        return settle(() -> async.deleteIfVersion(key, version));
    }

    /** Adds to a decimal integer, taking an absent key as 0, and returns the sum. Fails with ERR on any other value. */
    public long increment(Key key, long delta) {
        return settle(() -> async.increment(key, delta));
    }

    /** Applies all the steps atomically if all the conditions hold. The keys may lie anywhere. */
    public Response.Written write(Write write) {
        return settle(() -> async.write(write));
    }

    /**
     * Runs the code as one transaction, and returns its result. If anything that it read has changed by the time that it
     * commits, it is run again, so it should have no other effects. If it throws, nothing is written. It fails with
     * {@link ErrorCode#UNAVAILABLE} if no run has committed within the client's timeout.
     */
    public <T extends @Nullable Object> T run(Function<Transaction, T> code) {
        Futures.requireMayBlock();
        Transaction.Blocking blocking = new Transaction.Blocking() {
            @Override
            public <R extends @Nullable Object> R await(CompletableFuture<R> future) {
                return Futures.await(future);
            }

            @Override
            public Response.Written write(Write write) {
                return StillframeClient.this.write(write);
            }
        };
        return Transaction.run(async, blocking, ThreadLocalRandom.current(), code);
    }

    /**
     * Starts a change feed: the first page of the span's versions above {@code from}, deletes included. It has at most
     * {@code limit} of them. While there are none, this waits for up to {@code wait}. Fails with TOOOLD if {@code from} is
     * older than the retained history.
     */
    public ChangePage changes(Span span, long from, int limit, Duration wait) {
        return await(async.changes(span, from, limit, wait));
    }

    /** The page of a change feed that follows the one with this cursor. The span must be the same. */
    public ChangePage changes(Span span, String cursor, int limit, Duration wait) {
        return await(async.changes(span, cursor, limit, wait));
    }

    /** A timestamp at or after every write that the cluster has acknowledged so far. */
    public long now() {
        return await(async.now());
    }

    /** Makes a control call, once, to the first of the configured nodes that can be reached. */
    public <R> R call(Call<R> call, Duration timeout) {
        Futures.requireMayBlock();
        return await(async.call(call, timeout));
    }

    /** Makes a control call, once, to one node. */
    public <R> R call(String address, Call<R> call, Duration timeout) {
        Futures.requireMayBlock();
        return await(async.call(address, call, timeout));
    }

    /**
     * Fails what is outstanding, closes the connections and ends the client's threads. It first waits for writes that a
     * leader may have, until they are answered or have expired, so nothing lands afterwards. In a callback it cannot wait.
     */
    @Override
    public void close() {
        CompletableFuture<Void> drained = async.drain();
        if (LoopThread.isCurrent()) {
            drained.thenRun(threads::close);
        } else {
            // The limit matters only if a callback blocks the loop.
            drained.completeOnTimeout(null, Dispatcher.DRAIN_TIME_MAX.toSeconds() + 1, TimeUnit.SECONDS)
                    .join();
            threads.close();
        }
    }

    /** An interrupt cannot recall a write, so it is left for the caller to find once the outcome is final. */
    private static <T> T settle(Supplier<CompletableFuture<T>> write) {
        Futures.requireMayBlock();
        try {
            return write.get().join();
        } catch (CompletionException e) {
            throw Futures.unwrap(e) instanceof RuntimeException failure ? failure : e;
        }
    }
}
