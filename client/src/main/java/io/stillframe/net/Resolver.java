package io.stillframe.net;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks names up anew whenever they are wanted, each on a thread of its own and only once at a time. A name whose server
 * does not answer takes many seconds to fail, and so holds up no other name. While its lookups fail or hang, a name
 * keeps the addresses that it last had. Any thread may call this.
 */
final class Resolver {
    /** An answer is used again for this long, since a dead node is dialled many times a second. */
    static final Duration FRESH = Duration.ofMillis(250);

    private static final long PATIENCE_MILLIS = 100;
    private static final int NAMES_MAX = 4_096;

    private final Executor threads;
    private final Source source;
    private final LongSupplier nanoTime;
    private final Map<String, Name> names = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Name> eldest) {
            return size() > NAMES_MAX;
        }
    };

    /** Gives at least one address, and may block. */
    interface Source {
        List<InetAddress> lookUp(String host, boolean again) throws UnknownHostException;
    }

    private static final class Name {
        List<InetAddress> known = List.of();

        @Nullable
        CompletableFuture<List<InetAddress>> answer;

        boolean underWay;
        long answeredNanos;
    }

    Resolver(Threads threads, Source source, LongSupplier nanoTime) {
        this.threads = threads.newThreadPerTask("resolver");
        this.source = source;
        this.nanoTime = nanoTime;
    }

    /** Fails with a {@link StillframeException} only for a host that has never had an address. */
    synchronized CompletableFuture<List<InetAddress>> resolve(String host) {
        if (Addresses.isNumeric(host)) {
            return lookUp(host, false);
        }
        Name name = names.computeIfAbsent(host, unused -> new Name());
        CompletableFuture<List<InetAddress>> last = name.answer;
        if (last != null && (name.underWay || nanoTime.getAsLong() - name.answeredNanos < FRESH.toNanos())) {
            return last;
        }
        CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
        name.answer = name.known.isEmpty()
                ? answer
                : answer.completeOnTimeout(name.known, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
        name.underWay = true;
        threads.execute(() -> note(name, lookUp(host, last != null)).whenComplete(Futures.into(answer)));
        return answer;
    }

    private synchronized CompletableFuture<List<InetAddress>> note(
            Name name, CompletableFuture<List<InetAddress>> found) {
        if (!found.isCompletedExceptionally()) {
            name.known = found.resultNow();
        }
        CompletableFuture<List<InetAddress>> answer =
                name.known.isEmpty() ? found : CompletableFuture.completedFuture(name.known);
        name.answer = answer;
        name.underWay = false;
        name.answeredNanos = nanoTime.getAsLong();
        return answer;
    }

    /** Blocks, and gives a future that is done. */
    private CompletableFuture<List<InetAddress>> lookUp(String host, boolean again) {
        try {
            return CompletableFuture.completedFuture(source.lookUp(host, again));
        } catch (UnknownHostException e) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "unknown host " + host);
        }
    }
}
