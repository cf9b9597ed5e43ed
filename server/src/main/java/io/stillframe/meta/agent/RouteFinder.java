package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.RouteChain;
import io.stillframe.meta.placement.RangeMap;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Tells clients where ranges are: from this node's own replicas, a recent answer, or the directory. With the metadata
 * group down it asks the other nodes about their replicas instead.
 */
public final class RouteFinder {
    private static final int CACHED_MAX = 200_000;
    private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

    /** Whoever asks for a long page has no route at all. An older hint will do, and spares the metadata leader. */
    private static final long FRESH_PAGE_NANOS = Duration.ofSeconds(10).toNanos();

    private static final int PAGE_ROUTES_MIN = 32;
    private static final Duration LEADER_TIMEOUT = Duration.ofMillis(500);
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(300);
    private static final int PEERS_AT_ONCE = 64;
    private static final int SEARCHES_MAX = 64;

    private final Cluster cluster;
    private final Ranges ranges;
    private final Roster roster;
    private final LeaderLink link;
    private RangeMap<Cached> cache = emptyCache();
    private int searches;

    private record Cached(Route route, long atNanos) {}

    RouteFinder(Cluster cluster, Ranges ranges, Roster roster, LeaderLink link) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.roster = roster;
        this.link = link;
    }

    List<Route> own(Key key, int limit) {
        return RouteChain.from(key, limit, ranges::route);
    }

    FindLeaders.Reply ownLeaders(FindLeaders call) {
        List<Long> terms = new ArrayList<>();
        List<Integer> leaders = new ArrayList<>();
        for (Key key : call.keys()) {
            Route route = ranges.route(key);
            leaders.add(route == null ? RangeDescriptor.NO_NODE : route.leader());
            terms.add(route == null || route.leader() == RangeDescriptor.NO_NODE ? 0 : route.term());
        }
        return new FindLeaders.Reply(terms, leaders);
    }

    public CompletableFuture<Locate.Reply> locate(Locate call) {
        return find(call.key(), call.limit())
                .thenApply(routes -> new Locate.Reply(
                        routes,
                        addresses(routes.stream()
                                .flatMap(route -> route.range().members().stream())
                                .toList())));
    }

    Map<Integer, String> addresses(List<Integer> nodes) {
        Map<Integer, String> addresses = new TreeMap<>();
        for (int node : nodes) {
            String address = roster.addressOf(node);
            if (address != null) {
                addresses.put(node, address);
            }
        }
        return addresses;
    }

    private CompletableFuture<List<Route>> find(Key key, int limit) {
        List<Route> own = own(key, limit);
        if (!own.isEmpty() && own.getFirst().leader() != RangeDescriptor.NO_NODE) {
            return CompletableFuture.completedFuture(own);
        }
        Cached cached = cache.at(key);
        long freshNanos = limit >= PAGE_ROUTES_MIN ? FRESH_PAGE_NANOS : FRESH_NANOS;
        if (cached != null && cluster.loop().nanoTime() - cached.atNanos() < freshNanos) {
            return CompletableFuture.completedFuture(cached(key, limit));
        }
        if (!link.hasLeader()) {
            return searchPeers(key, limit);
        }
        return link.call(new Locate(key, limit), LEADER_TIMEOUT)
                .thenApply(reply -> remember(reply.routes()))
                .exceptionallyCompose(_ -> searchPeers(key, limit));
    }

    /** Asks the range's last known members first, and then everyone. A stale hint is better than no answer. */
    private CompletableFuture<List<Route>> searchPeers(Key key, int limit) {
        List<Route> own = own(key, limit);
        List<Route> known = own.isEmpty() ? cached(key, limit) : own;
        List<Integer> members =
                known.isEmpty() ? List.of() : known.getFirst().range().members();
        CompletableFuture<List<Route>> found = CompletableFuture.completedFuture(List.of());
        if (searches < SEARCHES_MAX) {
            searches++;
            Internal.LocateHere question = new Internal.LocateHere(key, limit);
            found = askAny(members, question)
                    .thenCompose(routes -> orAsk(routes, roster.nodes(), question))
                    .whenComplete((_, _) -> searches--);
        }
        return found.thenCompose(routes -> routes.isEmpty() && known.isEmpty()
                ? Futures.failed(ErrorCode.UNAVAILABLE, "no node that answers has the range of " + key)
                : CompletableFuture.completedFuture(routes.isEmpty() ? known : remember(routes)));
    }

    private CompletableFuture<List<Route>> orAsk(List<Route> found, List<Integer> nodes, Internal.LocateHere question) {
        if (!found.isEmpty() || nodes.isEmpty()) {
            return CompletableFuture.completedFuture(found);
        }
        int count = Math.min(PEERS_AT_ONCE, nodes.size());
        return askAny(nodes.subList(0, count), question)
                .thenCompose(routes -> orAsk(routes, nodes.subList(count, nodes.size()), question));
    }

    /** The first answer that names a leader, or nothing. */
    private CompletableFuture<List<Route>> askAny(List<Integer> nodes, Internal.LocateHere question) {
        CompletableFuture<List<Route>> first = new CompletableFuture<>();
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> cluster.call(node, question, PEER_TIMEOUT).thenAccept(answer -> {
                            List<Route> routes = answer.routes();
                            if (!routes.isEmpty() && routes.getFirst().leader() != RangeDescriptor.NO_NODE) {
                                first.complete(routes);
                            }
                        }))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> first.complete(List.of()));
        return first;
    }

    private List<Route> cached(Key key, int limit) {
        return RouteChain.from(key, limit, at -> {
            Cached cached = cache.at(at);
            return cached == null ? null : cached.route();
        });
    }

    private List<Route> remember(List<Route> routes) {
        if (cache.size() > CACHED_MAX) {
            cache = emptyCache();
        }
        for (Route route : routes) {
            if (!cache.hasNewerThan(route.range())) {
                cache.put(new Cached(route, cluster.loop().nanoTime()));
            }
        }
        return routes;
    }

    private static RangeMap<Cached> emptyCache() {
        return new RangeMap<>(cached -> cached.route().range());
    }
}
