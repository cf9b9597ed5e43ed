package io.stillframe.feed;

import io.stillframe.feed.ChangeReader.Findings;
import io.stillframe.feed.ChangeReader.ReadStretches;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Locate;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds the next ranges' changes to a page, with one call to each of their leaseholders, all at once. */
final class Gathering {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int NODES_MAX = 16;

    private record Share(List<Stretch> stretches, CompletableFuture<Findings> answer) {}

    private record Place(Share share, int index) {}

    private final Cluster cluster;
    private final PageDraft page;
    private final Frontier frontier;
    private final int reach;
    private final Map<Integer, Share> shares = new LinkedHashMap<>();

    /** These three are in key order. */
    private final List<Stretch> stretches = new ArrayList<>();

    private final List<Place> places = new ArrayList<>();
    private final List<Finding> findings = new ArrayList<>();

    Gathering(Cluster cluster, PageDraft page) {
        this.cluster = cluster;
        this.page = page;
        frontier = page.cursor.frontier;
        reach = page.reach();
    }

    /** Even if it fails, the page has what was found before the failing range. */
    CompletableFuture<Void> run(Key start) {
        return plan(start)
                .thenCompose(_ -> stretches.isEmpty()
                        ? Futures.<Void>failed(ErrorCode.UNAVAILABLE, "the range of " + start + " has no leader")
                        : ask())
                .whenComplete((_, _) -> page.add(stretches, findings));
    }

    private CompletableFuture<Void> plan(Key start) {
        return cluster.call(cluster.nodeId(), new Locate(start, reach - stretches.size()), TIMEOUT)
                .thenCompose(located -> {
                    Key next = assign(start, located.routes());
                    return next == null || next.equals(start)
                            ? CompletableFuture.allOf()
                            : plan(next).exceptionally(_ -> null);
                });
    }

    /** Gives the key from which more routes are wanted, if any are. */
    private @Nullable Key assign(Key start, List<Route> routes) {
        Key next = start;
        for (Route route : routes) {
            int node = route.leader();
            if (node == RangeDescriptor.NO_NODE || (shares.size() == NODES_MAX && !shares.containsKey(node))) {
                return null;
            }
            while (route.range().span().contains(next)) {
                Span keys = page.cursor.keysLike(next).intersect(route.range().span());
                add(node, page.cursor.stretchOf(keys));
                if (!keys.endsBefore(frontier.span())) {
                    return null;
                }
                next = keys.end();
            }
            if (stretches.size() >= reach) {
                return null;
            }
        }
        return next;
    }

    private void add(int node, Stretch stretch) {
        Share share = shares.computeIfAbsent(node, _ -> new Share(new ArrayList<>(), new CompletableFuture<>()));
        places.add(new Place(share, share.stretches().size()));
        share.stretches().add(stretch);
        stretches.add(stretch);
    }

    private CompletableFuture<Void> ask() {
        // The page ends where the first node has used up its part, so each gets twice an even one.
        int bytes = Math.ceilDiv(2 * page.bytesLeft(), Math.max(2, shares.size()));
        Stretch first = stretches.getFirst();
        shares.forEach((node, share) -> {
            boolean isFirst = share.stretches().getFirst().equals(first);
            ReadStretches call = new ReadStretches(
                    share.stretches(), page.cursor.to(), page.versionsLeft(), bytes, isFirst, page.isUrgent());
            cluster.call(node, call, TIMEOUT).whenComplete(Futures.into(share.answer()));
        });
        return collect();
    }

    /** Waits only for the nodes whose findings can still be used. */
    private CompletableFuture<Void> collect() {
        while (findings.size() < places.size()) {
            Place place = places.get(findings.size());
            CompletableFuture<Findings> answer = place.share().answer();
            if (!answer.isDone() || answer.isCompletedExceptionally()) {
                return answer.thenCompose(_ -> collect());
            }
            List<Finding> found = answer.resultNow().findings();
            if (place.index() >= found.size()) {
                break;
            }
            findings.add(found.get(place.index()));
            if (findings.getLast() instanceof Finding.Changes changes && changes.resume() != null) {
                break;
            }
        }
        return CompletableFuture.allOf();
    }
}
