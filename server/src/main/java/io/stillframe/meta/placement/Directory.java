package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The newest that is known of every range. Of two descriptors that overlap, the higher generation wins. It belongs to
 * one loop. Others may ask for routes, sizes and the metadata group, under a lock that only those and a change take.
 */
public final class Directory {
    /** A range with more requests a second than this is not cold, so it is not merged. */
    static final long COLD_LOAD_MAX = 50;

    private final RangeMap<DirectoryEntry> byKey = new RangeMap<>(DirectoryEntry::range);
    private final Map<Long, DirectoryEntry> byId = new HashMap<>();
    private final Map<Integer, Holdings> holdings = new HashMap<>();
    private final SortedSet<Key> gaps = new TreeSet<>();
    private final Map<List<Integer>, VoterSet> voterSets = new LinkedHashMap<>();

    private long bytes;

    /** The ranges of keys that have these voters all share the one list. */
    record VoterSet(List<Integer> voters, int ranges) {}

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
                ? new DirectoryEntry(compact(route), known.figures(), known.settledSinceNanos(), known.unused())
                : new DirectoryEntry(
                        compact(route), RangeFigures.UNKNOWN, nowNanos, route.leader() != RangeDescriptor.NO_NODE);
        return put(next);
    }

    /** Notes a leaseholder's figures, if they are about the range as it is now. */
    public void measure(Route route, RangeFigures figures, long nowNanos) {
        DirectoryEntry known = byId.get(route.range().id());
        if (known != null && known.span().equals(route.range().span()) && known.leader() == route.leader()) {
            boolean busy = Math.max(figures.load(), known.figures().load()) > COLD_LOAD_MAX
                    || known.figures().awaitsLoad();
            boolean unused = known.unused() && figures.load() == 0;
            update(
                    known,
                    new DirectoryEntry(known.route(), figures, busy ? nowNanos : known.settledSinceNanos(), unused));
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

    public synchronized DirectoryEntry metaGroup() {
        return Objects.requireNonNull(byId.get(RangeDescriptor.META_ID));
    }

    /** How many ranges hold keys. */
    public int size() {
        return byKey.size();
    }

    /** Of the ranges that have been measured, with their history. */
    public long bytes() {
        return bytes;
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

    /** Where ranges start that no leaseholder has reported yet. It is a live view. */
    public SortedSet<Key> gaps() {
        return Collections.unmodifiableSortedSet(gaps);
    }

    Collection<VoterSet> voterSets() {
        return voterSets.values();
    }

    /** This walks the whole directory, a page at a time. */
    public SizeMap sizes() {
        return new SizeMap(this);
    }

    /** The key's range and the next ones, up to a number. Any thread may ask. */
    public synchronized List<DirectoryEntry> page(Key key, int limit) {
        List<DirectoryEntry> page = new ArrayList<>();
        // A stream would first count all the later ones, by walking them.
        for (Iterator<DirectoryEntry> later = from(key).iterator(); page.size() < limit && later.hasNext(); ) {
            page.add(later.next());
        }
        return page;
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
            update(known, new DirectoryEntry(next, known.figures(), known.settledSinceNanos(), known.unused()));
        }
    }

    private Route compact(Route route) {
        RangeDescriptor range = route.range();
        VoterSet inUse = voterSets.get(range.voters());
        List<Integer> voters = inUse == null ? List.copyOf(range.voters()) : inUse.voters();
        return new Route(
                new RangeDescriptor(
                        range.id(),
                        range.generation(),
                        range.span(),
                        voters,
                        List.copyOf(range.learners()),
                        range.pinned()),
                route.leader(),
                route.term());
    }

    /** For an entry with the same descriptor. */
    private synchronized void update(DirectoryEntry known, DirectoryEntry next) {
        if (next.range().holdsKeys()) {
            byKey.replace(next);
        }
        byId.put(next.id(), next);
        bytes += next.figures().bytes() - known.figures().bytes();
        for (int node : next.range().members()) {
            holdings(node).countLoad(node, known, -1);
            holdings(node).countLoad(node, next, 1);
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
        bytes += state.figures().bytes();
        state.range().members().forEach(node -> holdings(node).add(node, state));
        if (state.range().holdsKeys()) {
            countVoters(state, 1);
            noteGapsBeside(state.span());
        }
        return changed;
    }

    private void countVoters(DirectoryEntry state, int change) {
        voterSets.merge(
                state.voters(),
                new VoterSet(state.voters(), change),
                (set, _) -> set.ranges() + change == 0 ? null : new VoterSet(set.voters(), set.ranges() + change));
    }

    private void noteGapsBeside(Span span) {
        DirectoryEntry left = byKey.before(span.start());
        for (Key edge : List.of(left == null ? Key.EMPTY : left.span().end(), span.end())) {
            if (byKey.at(edge) == null) {
                gaps.add(edge);
            } else {
                gaps.remove(edge);
            }
        }
    }

    private void forget(long rangeId) {
        DirectoryEntry old = byId.remove(rangeId);
        if (old != null) {
            bytes -= old.figures().bytes();
            old.range().members().forEach(node -> holdings(node).remove(node, old));
        }
        if (old != null && old.range().holdsKeys()) {
            countVoters(old, -1);
            if (!old.span().end().isEmpty()) {
                gaps.remove(old.span().end());
            }
        }
    }
}
