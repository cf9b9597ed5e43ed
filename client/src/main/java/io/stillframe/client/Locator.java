package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches routes from the directory, one page at a time, for operations whose keys have none. */
final class Locator {
    private static final int ROUTES_PER_CALL = 128;

    /** Many clients refresh at once when a node fails, so each must cost the directory little. */
    private static final int ROUTES_PER_REFRESH = 4;

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Loop loop;
    private final Nodes nodes;
    private final RouteCache routes;
    private List<Operation<?>> waiting = new ArrayList<>();
    private boolean busy;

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
            busy = true;
            boolean wasMissing = routes.find(key) == null;
            nodes.ask(new Locate(key, wasMissing ? ROUTES_PER_CALL : ROUTES_PER_REFRESH))
                    .whenComplete((reply, failure) -> {
                        take(reply, failure);
                        loop.schedule(wasMissing && routes.find(key) != null ? Duration.ZERO : PAUSE, this::wakeAll);
                    });
        }
    }

    /** Fetches every route from this key on. It stops at a lasting failure, and leaves the rest until needed. */
    CompletableFuture<Void> fetchFrom(Key key) {
        Locate call = new Locate(key, ROUTES_PER_CALL);
        return Futures.retry(loop, PAGE_TIMEOUT, PAUSE, Futures::isTransient, () -> nodes.ask(call))
                .handle((reply, failure) -> {
                    take(reply, failure);
                    return failure != null || reply.routes().isEmpty()
                            ? Key.EMPTY
                            : reply.routes().getLast().range().span().end();
                })
                .thenCompose(next -> next.isEmpty() ? CompletableFuture.allOf() : fetchFrom(next));
    }

    private void take(Locate.Reply reply, @Nullable Throwable failure) {
        if (failure == null) {
            nodes.learn(reply.addresses());
            reply.routes().forEach(routes::learn);
        }
        String problem = failure == null ? "the cluster has no route for the key" : Futures.messageOf(failure);
        waiting.stream().filter(operation -> routes.find(operation.key) == null).forEach(o -> o.problem = problem);
    }

    /** The first to find its route still missing is asked about next. Rotating keeps one bad key from always being it. */
    private void wakeAll() {
        List<Operation<?>> woken = waiting;
        waiting = new ArrayList<>();
        busy = false;
        Collections.rotate(woken, -1);
        woken.forEach(Operation::wake);
    }
}
