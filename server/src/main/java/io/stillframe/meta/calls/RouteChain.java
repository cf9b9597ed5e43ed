package io.stillframe.meta.calls;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answer to a lookup, whichever node gives it. */
public final class RouteChain {
    private static final int ROUTES_MAX = 256;

    private RouteChain() {}

    /** The key's route and those that follow it, for as long as the lookup knows them. */
    public static List<Route> from(Key key, int limit, Function<Key, @Nullable Route> lookup) {
        List<Route> routes = new ArrayList<>();
        Route route = lookup.apply(key);
        while (route != null && routes.size() < Math.clamp(limit, 1, ROUTES_MAX)) {
            routes.add(route);
            Key end = route.range().span().end();
            route = end.isEmpty() ? null : lookup.apply(end);
        }
        return routes;
    }
}
