package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches routes from the directory, one page at a time, for operations whose keys have none. */
final class Locator {
    private static final int ROUTES_PER_CALL = 128;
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
            nodes.ask(new Locate(key, ROUTES_PER_CALL)).whenComplete((reply, failure) -> {
                take(reply, failure);
                loop.schedule(wasMissing && routes.find(key) != null ? Duration.ZERO : PAUSE, this::wakeAll);
            });
        }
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
