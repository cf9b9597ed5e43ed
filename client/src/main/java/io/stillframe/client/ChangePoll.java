package io.stillframe.client;

import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets one page of a change feed, and asks again while there are no changes and its caller will wait. The waiting is done
 * here, so that a node keeps nothing for a consumer between two calls.
 */
final class ChangePoll {
    private static final Duration POLL_PAUSE = Duration.ofMillis(200);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    private final Dispatcher dispatcher;
    private final Span span;
    private final int limit;
    private final Duration wait;
    private final LongSupplier goneNanos;
    private final long startNanos;
    private final CompletableFuture<ChangePage> result = new CompletableFuture<>();

    ChangePoll(Dispatcher dispatcher, Span span, int limit, Duration wait, LongSupplier goneNanos) {
        this.dispatcher = dispatcher;
        this.span = span;
        this.limit = limit;
        this.wait = wait;
        this.goneNanos = goneNanos;
        startNanos = dispatcher.loop.nanoTime();
    }

    CompletableFuture<ChangePage> read(long from, @Nullable String cursor) {
        Futures.retry(
                        dispatcher.loop,
                        dispatcher.timeout,
                        RETRY_PAUSE,
                        failure -> Futures.isTransient(failure) && !dispatcher.isClosed(),
                        () -> ask(new ReadChanges(
                                span, from, cursor, limit, timeLeft().isPositive())))
                .exceptionally(failure -> {
                    result.completeExceptionally(
                            new StillframeException(codeForCaller(failure), Futures.messageOf(failure)));
                    return null;
                });
        return result;
    }

    private CompletableFuture<Void> ask(ReadChanges call) {
        dispatcher.nodes.keepUpWith(span.start());
        return dispatcher.nodes.ask(call, CALL_TIMEOUT).thenAccept(page -> {
            if (page.versions().isEmpty() && call.patient() && !resolvesEarlierPages(call, page)) {
                Duration left = timeLeft();
                dispatcher.loop.schedule(
                        left.compareTo(POLL_PAUSE) < 0 ? left : POLL_PAUSE, () -> read(0, page.cursor()));
            } else {
                page.versions().forEach(version -> dispatcher.observe(version.timestamp()));
                result.complete(page);
            }
        });
    }

    /** A consumer may hold their versions back until it hears of that. */
    private static boolean resolvesEarlierPages(ReadChanges call, ChangePage page) {
        return call.cursor() != null
                && call.cursor().strip().endsWith(ReadChanges.UNRESOLVED_MARK)
                && !page.cursor().endsWith(ReadChanges.UNRESOLVED_MARK);
    }

    private Duration timeLeft() {
        Duration left = wait.minusNanos(dispatcher.loop.nanoTime() - startNanos);
        return left.isNegative() || goneNanos.getAsLong() > dispatcher.timeout.toNanos() ? Duration.ZERO : left;
    }

    private static ErrorCode codeForCaller(Throwable failure) {
        return switch (Futures.codeOf(failure)) {
            case UNKNOWN, NOT_HERE -> ErrorCode.UNAVAILABLE;
            default -> Futures.codeOf(failure);
        };
    }
}
