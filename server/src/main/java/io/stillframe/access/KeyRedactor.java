package io.stillframe.access;

import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps other keys out of what a confined user is told. A range's bounds are somebody's keys, so they are cut to the
 * user's own. Nothing is looked up for a key outside those, since a search by halves would then find the bounds.
 */
record KeyRedactor(KeySet readable) {
    private static final long MADE_UP_RANGE = Long.MAX_VALUE;

    /** A client asks the time of any range on its way, and must get as far as the request that is refused. */
    @Nullable
    CompletableFuture<Response> answerInstead(Request request, Supplier<CompletableFuture<Long>> now) {
        return request instanceof Request.Time time && !readable.contains(time.routingKey())
                ? now.get()
                        .handle((timestamp, failure) -> failure == null
                                ? new Response.Done(timestamp, readable.gapAt(time.routingKey()))
                                : new Response.Redirect(null))
                : null;
    }

    /** Hidden keys all seem to be on this node. A client that has true routes for some of them takes only the narrow one. */
    Locate.@Nullable Reply answerInstead(Call<?> call, int node) {
        if (call instanceof Locate(Key key, int _) && !readable.contains(key)) {
            return new Locate.Reply(
                    List.of(madeUp(narrowestAround(key), node), madeUp(readable.gapAt(key), node)), Map.of());
        }
        return null;
    }

    /** A client uses a route's end as a key, and asks for its route in turn. So no bound may be longer than a key. */
    private static Span narrowestAround(Key key) {
        return key.length() < Limits.KEY_BYTES_MAX
                ? new Span(key, key.next())
                : Span.ofPrefix(Key.of(Arrays.copyOf(key.bytes(), Limits.KEY_BYTES_MAX)));
    }

    Response screen(Request request, Response response) {
        Span own = readable.spanAt(request.routingKey());
        return switch (response) {
            case Response.Values _, Response.Written _, Response.LimitedVote _ -> response;
            case Response.Failure(ErrorCode code, String message) -> new Response.Failure(code, screen(code, message));
            case Response.Rows(var versions, Key resume) -> {
                boolean goesOn = resume != null
                        && request instanceof Request.Scan scan
                        && scan.span().contains(resume);
                yield goesOn ? response : new Response.Rows(versions, null);
            }
            case Response.Done(long timestamp, Span range) ->
                own == null ? new Response.Redirect(null) : new Response.Done(timestamp, range.intersect(own));
            case Response.Redirect(Route route) ->
                new Response.Redirect(
                        route != null
                                        && own != null
                                        && own.overlaps(route.range().span())
                                ? cut(route, own)
                                : null);
        };
    }

    Object screen(Call<?> call, Object reply) {
        if (call instanceof Locate(Key key, int _) && reply instanceof Locate.Reply(var routes, var addresses)) {
            Span own = readable.spanAt(key);
            return new Locate.Reply(own == null ? List.of() : cut(routes, own), addresses);
        }
        if (call instanceof FindLeaders(List<Key> keys) && reply instanceof FindLeaders.Reply(var terms, var leaders)) {
            return new FindLeaders.Reply(
                    onlyReadable(keys, terms, 0L), leaders == null ? null : onlyReadable(keys, leaders, 0));
        }
        return reply instanceof NamesKeys naming ? naming.showingOnly(readable::contains) : reply;
    }

    private <T> List<T> onlyReadable(List<Key> keys, List<T> answers, T blank) {
        return IntStream.range(0, keys.size())
                .mapToObj(i -> readable.contains(keys.get(i)) ? answers.get(i) : blank)
                .toList();
    }

    static StillframeException screen(Throwable failure) {
        return Futures.unwrap(failure) instanceof StillframeException refusal
                ? new StillframeException(refusal.code(), screen(refusal.code(), refusal.getMessage()))
                : new StillframeException(ErrorCode.UNKNOWN, "the node has met an internal error");
    }

    /** Only the errors that speak of the request itself keep their words. The others may speak of ranges. */
    private static String screen(ErrorCode code, String message) {
        Response failure = new Response.Failure(code, message);
        if (FailureKind.isPausedOrClosed(failure) || FailureKind.isUnloaded(failure)) {
            return message;
        }
        return switch (code) {
            case ERR, CROSSGROUP, TOOLARGE, TOOOLD, NOPERM, FUTURE, RESTORING, EXPIRED, NOT_UPGRADED -> message;
            case UNKNOWN -> "there was no answer; a write happened once or not at all";
            case DISK_FULL -> "a disk is full";
            case OVERLOADED -> "the node is overloaded; retry after a pause";
            default -> "these keys cannot be served at the moment";
        };
    }

    private static List<Route> cut(List<Route> routes, Span own) {
        return routes.stream()
                .filter(route -> own.overlaps(route.range().span()))
                .map(route -> cut(route, own))
                .toList();
    }

    private static Route cut(Route route, Span own) {
        RangeDescriptor range = route.range();
        return new Route(
                new RangeDescriptor(
                        range.id(),
                        range.generation(),
                        range.span().intersect(own),
                        range.voters(),
                        range.learners(),
                        range.pinned()),
                route.leader(),
                route.term());
    }

    /** Its generation is below every true one. */
    private static Route madeUp(Span span, int node) {
        return new Route(new RangeDescriptor(MADE_UP_RANGE, 0, span, List.of(node), List.of(), false), node, 0);
    }
}
