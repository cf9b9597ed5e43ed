package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads each key of a {@link MultiGet} once, in as few requests as it can. Each request sees one snapshot. */
final class ReadRound {
    private static final String NO_ROOM =
            "too many large reads are waiting for their other ranges; retry after a pause";

    /** In the order of the keys. */
    final Version[] versions;

    private final Dispatcher dispatcher;
    private final long asOf;
    private final long usersTimestamp;
    private final HeldRows held;
    private int answers;
    private int rows;
    private long bytes;

    /** Why the round cannot succeed. It keeps no rows then, but still ends only with its last request. */
    private @Nullable StillframeException refusal;

    /** The keys of one request, with their places among all. */
    private static final class Part {
        final List<Key> keys = new ArrayList<>();
        final List<Integer> places = new ArrayList<>();
        final @Nullable CachedRange firstRange;
        boolean spansRanges;

        Part(@Nullable CachedRange firstRange) {
            this.firstRange = firstRange;
        }

        void add(Key key, int place) {
            keys.add(key);
            places.add(place);
        }
    }

    private ReadRound(Dispatcher dispatcher, int keyCount, long asOf, long usersTimestamp) {
        this.dispatcher = dispatcher;
        this.asOf = asOf;
        this.usersTimestamp = usersTimestamp;
        versions = new Version[keyCount];
        held = new HeldRows(dispatcher.gathered);
    }

    /** A round without room for its rows ends once its slowest range has answered, so another try needs room only briefly. */
    static CompletableFuture<ReadRound> read(Dispatcher dispatcher, List<Key> sorted, long asOf, long usersTimestamp) {
        Supplier<CompletableFuture<ReadRound>> once = () -> readOnce(dispatcher, sorted, asOf, usersTimestamp);
        return once.get().thenCompose(round -> round.wholeOrRepeated(once, dispatcher.loop.nanoTime()));
    }

    /** A read of the past goes range by range, since each range may have to wait for its own seal. */
    private static CompletableFuture<ReadRound> readOnce(
            Dispatcher dispatcher, List<Key> sorted, long asOf, long usersTimestamp) {
        Part all = new Part(null);
        for (int place = 0; place < sorted.size(); place++) {
            all.add(sorted.get(place), place);
        }
        boolean byNode = asOf == Request.LATEST && sorted.size() <= Limits.ORDINARY_KEYS_MAX;
        ReadRound round = new ReadRound(dispatcher, sorted.size(), asOf, usersTimestamp);
        return round.divideAndRead(all, byNode).whenComplete((unused, unusedFailure) -> round.held.release());
    }

    /** Keeps only the timestamps, for a round that is to be compared with another. */
    void dropValues() {
        Arrays.setAll(versions, place -> versions[place].outline());
    }

    private CompletableFuture<ReadRound> wholeOrRepeated(Supplier<CompletableFuture<ReadRound>> read, long sinceNanos) {
        if (refusal == null) {
            return CompletableFuture.completedFuture(this);
        }
        return refusal.code() == ErrorCode.OVERLOADED
                ? dispatcher
                        .rereads
                        .repeat(refusal, sinceNanos, read)
                        .thenCompose(next -> next.wholeOrRepeated(read, sinceNanos))
                : CompletableFuture.failedFuture(refusal);
    }

    boolean cameFromOneRequest() {
        return answers == 1;
    }

    private CompletableFuture<ReadRound> divideAndRead(Part whole, boolean byNode) {
        List<CompletableFuture<ReadRound>> parts = new ArrayList<>();
        for (Part part : divide(whole, byNode)) {
            parts.add(read(part));
        }
        return parts.size() == 1 ? parts.getFirst() : Futures.all(parts).thenApply(unused -> this);
    }

    private Collection<Part> divide(Part whole, boolean byNode) {
        Map<@Nullable Object, Part> byDestination = new LinkedHashMap<>();
        for (int i = 0; i < whole.keys.size(); i++) {
            Key key = whole.keys.get(i);
            CachedRange range = dispatcher.routes.find(key);
            Object destination =
                    byNode && range != null && range.leader != RangeDescriptor.NO_NODE ? range.leader : range;
            Part part = byDestination.computeIfAbsent(destination, unused -> new Part(range));
            part.spansRanges |= range != part.firstRange;
            part.add(key, whole.places.get(i));
        }
        return byDestination.values();
    }

    /** Divides again, by range, if the cache of routes was wrong. */
    private CompletableFuture<ReadRound> read(Part part) {
        Request.Get get = new Request.Get(part.keys, asOf);
        Operation<Response> operation = part.spansRanges
                ? new SpanningGet(dispatcher, get)
                : new RepeatableOperation<>(dispatcher, get, usersTimestamp, Function.identity());
        return dispatcher
                .submit(operation)
                .thenCompose(response -> response instanceof Response.Values(var found)
                        ? CompletableFuture.completedFuture(add(part, found))
                        : divideAndRead(part, false));
    }

    /** Each node limits only the size of its own answer. */
    private ReadRound add(Part part, List<Version> found) {
        if (refusal != null) {
            return this;
        }
        for (int i = 0; i < found.size(); i++) {
            bytes += found.get(i).logicalBytes();
            versions[part.places.get(i)] = found.get(i);
        }
        answers++;
        rows += found.size();
        try {
            Validation.checkReply(bytes);
            if (rows < versions.length && !held.tryHold(rows, bytes)) {
                throw new StillframeException(ErrorCode.OVERLOADED, NO_ROOM);
            }
        } catch (StillframeException refused) {
            refusal = refused;
            Arrays.fill(versions, null);
            held.release();
        }
        return this;
    }
}
