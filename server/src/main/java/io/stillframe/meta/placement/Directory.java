package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The newest that is known of every range. Of two descriptors that overlap, the higher generation wins. It belongs to
 * one loop. Others may ask for routes and sizes, under a lock that only those and a change take.
 */
public final class Directory {
    /** A range with more requests a second than this is not cold, so it is not merged. */
    static final long COLD_LOAD_MAX = 50;

    private final RangeMap<DirectoryEntry> byKey = new RangeMap<>(DirectoryEntry::range);
    private final Map<Long, DirectoryEntry> byId = new HashMap<>();
    private final Map<Integer, Holdings> holdings = new HashMap<>();

    /**
     * Takes in a route, unless it is out of date.
     *
     * @return the ids of the ranges whose descriptors it added, changed or removed
     */
    public List<Long> offer(Route route, long nowNanos) {
        RangeDescriptor range = route.range();
        DirectoryEntry known = byId.get(range.id());
        if (known != null && known.range().generation() >= range.generation()) {
            if (route.term() >= known.route().term() && range.hasMember(route.leader())) {
                offerLeader(known, route);
            }
            return List.of();
        }
        if (range.holdsKeys() && byKey.hasNewerThan(range)) {
            return List.of();
        }
        DirectoryEntry next = known != null && known.span().equals(range.span())
                ? new DirectoryEntry(route, known.figures(), known.settledSinceNanos(), known.unused())
                : new DirectoryEntry(route, RangeFigures.UNKNOWN, nowNanos, route.leader() != RangeDescriptor.NO_NODE);
        return put(next);
    }

    /** Notes a leaseholder's figures, if they are about the range as it is now. */
    public void measure(Route route, RangeFigures figures, long nowNanos) {
        DirectoryEntry known = byId.get(route.range().id());
        if (known != null && known.span().equals(route.range().span()) && known.leader() == route.leader()) {
            boolean busy = Math.max(figures.load(), known.figures().load()) > COLD_LOAD_MAX;
            boolean unused = known.unused() && figures.load() == 0;
            put(new DirectoryEntry(known.route(), figures, busy ? nowNanos : known.settledSinceNanos(), unused));
        }
    }

    public @Nullable DirectoryEntry get(long rangeId) {
        return byId.get(rangeId);
    }

    public @Nullable DirectoryEntry at(Key key) {
        return byKey.at(key);
    }

    public @Nullable DirectoryEntry endingAt(Key boundary) {
        DirectoryEntry left = byKey.before(boundary);
        return left != null && left.span().end().equals(boundary) ? left : null;
    }

    public DirectoryEntry metaGroup() {
        return Objects.requireNonNull(byId.get(RangeDescriptor.META_ID));
    }

    /** How many ranges hold keys. */
    public int size() {
        return byKey.size();
    }

    /** A live view of the key's range and all later ones. */
    public Collection<DirectoryEntry> from(Key key) {
        return byKey.from(key);
    }

    public Holdings holdings(int node) {
        return holdings.computeIfAbsent(node, _ -> new Holdings());
    }

    /** A hint for the key. A gap is the unreported half of a split, so it lies where its neighbour does. */
    public synchronized Route route(Key key) {
        Route near = Objects.requireNonNull(byKey.nearest(key)).route();
        RangeDescriptor range = near.range();
        if (range.span().contains(key)) {
            return near;
        }
        Iterator<DirectoryEntry> later = byKey.from(key).iterator();
        Key start =
                key.isBefore(range.span().start()) ? Key.EMPTY : range.span().end();
        Span gap = new Span(start, later.hasNext() ? later.next().span().start() : Key.EMPTY);
        return new Route(new RangeDescriptor(range.id(), 0, gap, range.voters(), List.of(), false), near.leader(), 0);
    }

    /** Where ranges start that no leaseholder has reported yet. This walks the whole directory. */
    public List<Key> gaps() {
        List<Key> gaps = new ArrayList<>();
        Key covered = Key.EMPTY;
        for (DirectoryEntry entry : byKey.from(Key.EMPTY)) {
            if (!entry.span().start().equals(covered)) {
                gaps.add(covered);
            }
            covered = entry.span().end();
        }
        if (!covered.equals(Key.EMPTY)) {
            gaps.add(covered);
        }
        return gaps;
    }

    /** This walks the whole directory. */
    public synchronized SizeMap sizes() {
        return new SizeMap(this);
    }

    /** Hints that tile the span. */
    public List<Route> routes(Span span) {
        List<Route> routes = new ArrayList<>(List.of(route(span.start())));
        while (routes.getLast().range().span().endsBefore(span)) {
            routes.add(route(routes.getLast().range().span().end()));
        }
        return routes;
    }

    private void offerLeader(DirectoryEntry known, Route route) {
        Route next = new Route(known.range(), route.leader(), route.term());
        if (known.range().hasMember(next.leader()) && !next.equals(known.route())) {
            put(new DirectoryEntry(next, known.figures(), known.settledSinceNanos(), known.unused()));
        }
    }

    private synchronized List<Long> put(DirectoryEntry state) {
        List<Long> changed = new ArrayList<>(List.of(state.id()));
        forget(state.id());
        for (DirectoryEntry replaced : state.range().holdsKeys() ? byKey.put(state) : List.<DirectoryEntry>of()) {
            if (replaced.id() != state.id()) {
                forget(replaced.id());
                changed.add(replaced.id());
            }
        }
        byId.put(state.id(), state);
        state.range().members().forEach(node -> holdings(node).add(node, state));
        return changed;
    }

    private void forget(long rangeId) {
        DirectoryEntry old = byId.remove(rangeId);
        if (old != null) {
            old.range().members().forEach(node -> holdings(node).remove(node, old));
        }
    }
}
