package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.NowIn;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Picks a timestamp at or after every write acknowledged in a span. */
final class SnapshotClock {
    /** Up to this many ranges are asked one by one. Beyond it, one node asks the whole cluster. */
    private static final int RANGES_MAX = 8;

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private static final Duration PATIENCE_WITH_CLUSTER = Duration.ofSeconds(1);

    private final Dispatcher dispatcher;
    private @Nullable CompletableFuture<Long> asked;
    private @Nullable CompletableFuture<Long> next;

    SnapshotClock(Dispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    CompletableFuture<Long> now(Span span) {
        List<CachedRange> ranges = dispatcher.routes.overlapping(span, RANGES_MAX + 1);
        if (ranges.size() > RANGES_MAX) {
            return nowOfManyRanges(span);
        }
        List<CompletableFuture<Long>> parts = new ArrayList<>();
        Span rest = span;
        for (CachedRange range : ranges) {
            if (range.span.endsBefore(rest)) {
                parts.add(walk(rest.withEnd(range.span.end()), RANGES_MAX));
                rest = rest.withStart(range.span.end());
            }
        }
        parts.add(walk(rest, RANGES_MAX));
        return Futures.all(parts).thenApply(Collections::max);
    }

    /**
     * The same for a reader that starts at this key, and may stop early. Any one range knows such a time, though it takes
     * longer to pass. So the first is asked if the others are late, since some of them may be down.
     */
    CompletableFuture<Long> now(Span span, Key first) {
        CompletableFuture<Long> now = now(span).copy();
        Request time = new Request.Time(first, true);
        Loop.Timer timer = dispatcher.loop.schedule(
                PATIENCE_WITH_CLUSTER,
                () -> dispatcher
                        .submit(new RepeatableOperation<>(dispatcher, time, 0, Response.Done.class::cast))
                        .thenAccept(done -> now.complete(done.timestamp())));
        now.whenComplete((unused, unusedFailure) -> timer.cancel());
        return now;
    }

    void close() {
        StillframeException closed = new StillframeException(ErrorCode.UNAVAILABLE, Dispatcher.CLOSED);
        if (asked != null) {
            asked.completeExceptionally(closed);
        }
        if (next != null) {
            next.completeExceptionally(closed);
        }
    }

    /** Goes by the bounds in each answer, never the cache's, so that a split cannot hide a range. */
    private CompletableFuture<Long> walk(Span span, int rangesLeft) {
        if (rangesLeft == 0) {
            return nowOfManyRanges(span);
        }
        Request time = new Request.Time(span.start());
        return dispatcher
                .submit(new RepeatableOperation<>(dispatcher, time, 0, Response.Done.class::cast))
                .thenCompose(done -> {
                    if (!done.range().endsBefore(span)) {
                        return CompletableFuture.completedFuture(done.timestamp());
                    }
                    dispatcher.locator.refresh(span.start());
                    return walk(span.withStart(done.range().end()), rangesLeft - 1)
                            .thenApply(later -> Math.max(done.timestamp(), later));
                });
    }

    private CompletableFuture<Long> nowOfManyRanges(Span span) {
        CompletableFuture<Long> now = clusterNow();
        if (!span.equals(Span.ALL)) {
            askOfSpanIfLate(span, now);
        }
        return now;
    }

    /** The whole cluster has no time while any range is down, even one outside the span. */
    private void askOfSpanIfLate(Span span, CompletableFuture<Long> now) {
        if (now.isDone()) {
            return;
        }
        Loop.Timer timer = dispatcher.loop.schedule(
                PATIENCE_WITH_CLUSTER,
                () -> dispatcher.nodes.ask(new NowIn(span)).whenComplete((reply, failure) -> {
                    if (failure == null) {
                        dispatcher.observe(reply.timestamp());
                        now.complete(reply.timestamp());
                    } else {
                        askOfSpanIfLate(span, now);
                    }
                }));
        now.whenComplete((unused, unusedFailure) -> timer.cancel());
    }

    /** Callers share a call, but never one already under way: its answer may miss a write that they know of. */
    private CompletableFuture<Long> clusterNow() {
        if (dispatcher.isClosed()) {
            return Futures.failed(ErrorCode.UNAVAILABLE, Dispatcher.CLOSED);
        }
        CompletableFuture<Long> shared = next == null ? new CompletableFuture<>() : next;
        next = shared;
        askIfWanted();
        return shared.copy();
    }

    private void askIfWanted() {
        CompletableFuture<Long> shared = next;
        if (asked != null || shared == null) {
            return;
        }
        asked = shared;
        next = null;
        Futures.retry(
                        dispatcher.loop,
                        dispatcher.timeout,
                        RETRY_PAUSE,
                        failure -> Futures.isTransient(failure) && !dispatcher.isClosed(),
                        () -> dispatcher.nodes.ask(new Now()))
                .whenComplete((reply, failure) -> {
                    asked = null;
                    askIfWanted();
                    if (failure == null) {
                        dispatcher.observe(reply.timestamp());
                        shared.complete(reply.timestamp());
                    } else {
                        ErrorCode code = Futures.isTransient(failure) ? ErrorCode.UNAVAILABLE : Futures.codeOf(failure);
                        shared.completeExceptionally(new StillframeException(code, Futures.messageOf(failure)));
                    }
                });
    }
}
