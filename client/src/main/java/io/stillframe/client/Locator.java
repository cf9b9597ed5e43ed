package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches routes from the directory for operations whose keys have none. It asks in rounds. While rounds succeed and
 * operations still wait, as when a busy client starts, each round asks for twice as many pages as the last.
 */
final class Locator {
    private static final int ROUTES_PER_CALL = 128;

    /** Many clients refresh at once when a node fails, so each must cost the directory little. */
    private static final int ROUTES_PER_REFRESH = 4;

    private static final int CALLS_PER_ROUND_MAX = 16;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Loop loop;
    private final Nodes nodes;
    private final RouteCache routes;
    private List<Operation<?>> waiting = new ArrayList<>();
    private final List<CompletableFuture<Void>> fetches = new ArrayList<>();
    private boolean busy;
    private boolean closed;

    /** One for each search that waits, in the order of asking. */
    private final Queue<Lookup> queuedLookups = new ArrayDeque<>();

    private int lookups;

    private record Lookup(Key key, BooleanSupplier stillWanted, CompletableFuture<Void> tried) {}

    Locator(Loop loop, Nodes nodes, RouteCache routes) {
        this.loop = loop;
        this.nodes = nodes;
        this.routes = routes;
    }

    void await(Operation<?> operation) {
        waiting.add(operation);
        refresh(operation.key);
    }

    /** Asks again about a key whose route seems out of date, unless a question is already under way. */
    void refresh(Key key) {
        if (!busy) {
            ask(List.of(key));
        }
    }

    /**
     * Asks about a key whose range has left the nodes of its route. Only the directory can end that wait, so unlike a
     * refresh it waits its turn if need be. Completes after one try, whatever came of it.
     */
    CompletableFuture<Void> findMoved(Key key, BooleanSupplier stillWanted) {
        Lookup lookup = new Lookup(key, stillWanted, new CompletableFuture<>());
        queuedLookups.add(lookup);
        startLookups();
        return lookup.tried();
    }

    private void startLookups() {
        while (lookups < CALLS_PER_ROUND_MAX && !queuedLookups.isEmpty()) {
            Lookup lookup = queuedLookups.remove();
            if (lookup.stillWanted().getAsBoolean()) {
                start(lookup);
            }
        }
    }

    private void start(Lookup lookup) {
        lookups++;
        nodes.ask(new Locate(lookup.key(), 1)).whenComplete((reply, failure) -> {
            lookups--;
            take(reply, failure);
            lookup.tried().complete(null);
            startLookups();
        });
    }

    /** Fetches every route. It stops at a lasting failure, and leaves the rest until needed. */
    CompletableFuture<Void> fetchAll() {
        CompletableFuture<Void> fetch = new CompletableFuture<>();
        fetches.add(fetch);
        fetchFrom(Key.EMPTY)
                .whenComplete(Futures.into(fetch))
                .whenComplete((unused, unusedFailure) -> fetches.removeIf(CompletableFuture::isDone));
        return fetch;
    }

    /** A closed client's loop may end before the next retry is due. */
    void close() {
        closed = true;
        StillframeException failure = new StillframeException(ErrorCode.UNAVAILABLE, Dispatcher.CLOSED);
        List.copyOf(fetches).forEach(fetch -> fetch.completeExceptionally(failure));
    }

    private CompletableFuture<Void> fetchFrom(Key key) {
        Locate call = new Locate(key, ROUTES_PER_CALL);
        return Futures.retry(
                        loop,
                        PAGE_TIMEOUT,
                        PAUSE,
                        failure -> !closed && Futures.isTransient(failure),
                        () -> nodes.ask(call))
                .handle((reply, failure) -> {
                    take(reply, failure);
                    return failure != null || reply.routes().isEmpty()
                            ? Key.EMPTY
                            : reply.routes().getLast().range().span().end();
                })
                .thenCompose(next -> next.isEmpty() ? CompletableFuture.allOf() : fetchFrom(next));
    }

    private void ask(List<Key> keys) {
        busy = true;
        boolean wereMissing = isMissing(keys.getFirst());
        int limit = wereMissing ? ROUTES_PER_CALL : ROUTES_PER_REFRESH;
        Futures.all(keys.stream()
                        .map(key -> nodes.ask(new Locate(key, limit)).whenComplete(this::take))
                        .toList())
                .whenComplete((unused, failure) -> {
                    explainWait(failure);
                    if (failure == null && isMissing(keys.getFirst())) {
                        nodes.moveOn();
                    }
                    if (wereMissing && keys.stream().noneMatch(this::isMissing)) {
                        loop.execute(() -> goOn(Math.min(2 * keys.size(), CALLS_PER_ROUND_MAX)));
                    } else {
                        loop.schedule(PAUSE, this::startOver);
                    }
                });
    }

    private void take(Locate.Reply reply, @Nullable Throwable failure) {
        if (failure == null) {
            nodes.learn(reply.addresses());
            reply.routes().forEach(routes::learn);
        }
    }

    private void explainWait(@Nullable Throwable failure) {
        String problem = failure == null ? "the cluster has no route for the key" : Futures.messageOf(failure);
        waiting.stream().filter(operation -> isMissing(operation.key)).forEach(o -> o.problem = problem);
        if (failure != null && Futures.codeOf(failure) == ErrorCode.NOPERM) {
            // Rights can be lost between two attempts, so this says nothing of one that went unanswered.
            List.copyOf(waiting).stream()
                    .filter(operation -> !operation.isFinished() && !operation.isUnsettled() && !operation.isInFlight())
                    .forEach(operation -> operation.fail(ErrorCode.NOPERM, problem));
        }
    }

    /** Asks from the lowest key of equal shares of those that still wait, so that the pages overlap little. */
    private void goOn(int callsMax) {
        List<Key> missing = waiting.stream()
                .map(operation -> operation.key)
                .filter(this::isMissing)
                .distinct()
                .sorted()
                .toList();
        int calls = Math.min(callsMax, missing.size());
        busy = false;
        if (calls > 0) {
            ask(IntStream.range(0, calls)
                    .mapToObj(i -> missing.get(i * missing.size() / calls))
                    .toList());
        }
        wakeAll();
    }

    /** The first to find its route still missing is asked about next. Rotating keeps one bad key from always being it. */
    private void startOver() {
        busy = false;
        Collections.rotate(waiting, -1);
        wakeAll();
    }

    private void wakeAll() {
        List<Operation<?>> woken = waiting;
        waiting = new ArrayList<>();
        woken.forEach(Operation::wake);
    }

    private boolean isMissing(Key key) {
        return routes.find(key) == null;
    }
}
