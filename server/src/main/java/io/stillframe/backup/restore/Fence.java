package io.stillframe.backup.restore;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The requests that carry one fence's token. All are safe to repeat. Those that take a span deal with its first
 * range, and give the key at which to go on.
 *
 * @param sender routes a request to its range's leader, and completes on the jobs' loop
 */
public record Fence(Function<Request, CompletableFuture<Response>> sender, long token) {
    public CompletableFuture<Optional<Key>> raise(Span span) {
        return send(new Request.Fence(token, span), Response.Done.class).thenApply(done -> rest(span, done));
    }

    /** Raises it so that every later load is stamped above the timestamp. */
    public CompletableFuture<Optional<Key>> raiseAbove(Span span, long timestamp) {
        return readFirstKey(span, timestamp).thenCompose(_ -> raise(span));
    }

    /** Has every later write stamped above the timestamp. */
    public CompletableFuture<Optional<Key>> seal(Span span, long timestamp) {
        return readFirstKey(span, timestamp)
                .thenCompose(_ -> send(new Request.Time(span.start()), Response.Done.class))
                .thenApply(done -> rest(span, done));
    }

    public CompletableFuture<Optional<Key>> discard(Span span) {
        return send(new Request.Discard(token, span), Response.Done.class).thenApply(done -> rest(span, done));
    }

    public CompletableFuture<Optional<Key>> takeBack(Span span, long after) {
        return send(new Request.TakeBack(token, span, after), Response.Done.class)
                .thenApply(done -> rest(span, done));
    }

    public CompletableFuture<Optional<Key>> lift(Span span, long visibleAt) {
        return send(new Request.Unfence(token, span, visibleAt), Response.Done.class)
                .thenApply(done -> rest(span, done));
    }

    /** Fails if it finds a live key, with the refusal that is given for that key. */
    public CompletableFuture<Optional<Key>> requireEmpty(Span span, long asOf, Function<Key, String> refusal) {
        return scan(span, asOf, 1).thenApply(page -> {
            if (!page.versions().isEmpty()) {
                throw new StillframeException(
                        ErrorCode.ERR, refusal.apply(page.versions().getFirst().key()));
            }
            return Optional.ofNullable(page.resume());
        });
    }

    /** At most one of the versions that are retained up to the timestamp. */
    public CompletableFuture<Response.Rows> scanHistory(Span span, long asOf) {
        return scan(new Request.Scan(span, asOf, 1, token, true));
    }

    public CompletableFuture<Response.Rows> scan(Span span, long asOf, int limit) {
        return scan(new Request.Scan(span, asOf, limit, token));
    }

    CompletableFuture<Response.Rows> scanUndoing(Span span, long undoTo, int limit) {
        return scan(Request.Scan.undoing(span, undoTo, limit, token));
    }

    private CompletableFuture<Response.Rows> scan(Request.Scan scan) {
        return send(scan, Response.Rows.class)
                .thenApply(page -> page.resume() == null || scan.span().endsAfter(page.resume())
                        ? page
                        : new Response.Rows(page.versions(), null));
    }

    /** Writes all the rows, range by range. */
    public CompletableFuture<Void> load(List<Version> rows) {
        if (rows.isEmpty()) {
            return CompletableFuture.allOf();
        }
        return send(new Request.Load(token, rows), Response.Done.class)
                .thenCompose(done -> load(rows.subList(countIn(done.range(), rows), rows.size())));
    }

    /** Gives all of an online restore's rows in the span, range by range. */
    CompletableFuture<Void> supply(Span span, List<Version> rows) {
        return send(new Request.Supply(span, rows), Response.Done.class)
                .thenCompose(done -> rest(span, done)
                        .map(key -> supply(span.withStart(key), rows.subList(countIn(done.range(), rows), rows.size())))
                        .orElseGet(CompletableFuture::allOf));
    }

    /** A read seals its range. The range that a later request finds at that key is sealed too, after any split or merge. */
    private CompletableFuture<Response.Rows> readFirstKey(Span span, long asOf) {
        return scan(span.withEnd(span.start().next()), asOf, 1);
    }

    private <T extends Response> CompletableFuture<T> send(Request request, Class<T> expected) {
        return sender.apply(request).thenApply(response -> {
            if (!expected.isInstance(response)) {
                throw new StillframeException(ErrorCode.UNAVAILABLE, "the range has changed: " + response);
            }
            return expected.cast(response);
        });
    }

    private static Optional<Key> rest(Span span, Response.Done done) {
        return done.range().endsBefore(span) ? Optional.of(done.range().end()) : Optional.empty();
    }

    private static int countIn(Span range, List<Version> rows) {
        int count = rows.size();
        while (count > 0 && !range.endsAfter(rows.get(count - 1).key())) {
            count--;
        }
        return count;
    }
}
