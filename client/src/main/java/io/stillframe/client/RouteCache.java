package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Routes by key. Where two overlap, the higher generation wins. The loser keeps the keys that the winner does not
 * cover: after a split its nodes know where those went, so the client needs no help from the metadata group.
 */
final class RouteCache {
    private final NavigableMap<Key, CachedRange> byStart = new TreeMap<>();

    @Nullable
    CachedRange find(Key key) {
        Map.Entry<Key, CachedRange> floor = byStart.floorEntry(key);
        return floor != null && floor.getValue().span.endsAfter(key) ? floor.getValue() : null;
    }

    void learn(Route route) {
        if (!route.range().holdsKeys()) {
            return;
        }
        Span span = route.range().span();
        long generation = route.range().generation();
        List<CachedRange> overlapped = overlapping(span, Integer.MAX_VALUE);
        if (overlapped.stream()
                .allMatch(old -> old.descriptor.generation() < generation
                        || widens(route.range(), old.descriptor)
                        || movesHiddenKeys(route.range(), old.descriptor))) {
            overlapped.forEach(old -> cut(old, span));
            add(new CachedRange(span, route));
        } else {
            overlapped.stream()
                    .filter(old -> old.descriptor.equals(route.range()))
                    .forEach(old -> old.update(route));
        }
    }

    /** The first {@code limit} cached ranges that overlap the span, in key order. */
    List<CachedRange> overlapping(Span span, int limit) {
        CachedRange first = find(span.start());
        List<CachedRange> found = new ArrayList<>();
        for (CachedRange range : byStart.tailMap(first == null ? span.start() : first.span.start())
                .values()) {
            if (found.size() == limit || !span.endsAfter(range.span.start())) {
                break;
            }
            found.add(range);
        }
        return found;
    }

    /** A named user is shown only its own part of a range, which grows with its rights. */
    private static boolean widens(RangeDescriptor range, RangeDescriptor old) {
        return range.id() == old.id()
                && range.generation() == old.generation()
                && !old.span().contains(range.span());
    }

    /** Each node says, with generation 0, that it holds the keys that are hidden from a named user. Any of them will do. */
    private static boolean movesHiddenKeys(RangeDescriptor range, RangeDescriptor old) {
        return range.generation() == 0
                && old.generation() == 0
                && !range.voters().equals(old.voters());
    }

    private void cut(CachedRange old, Span taken) {
        byStart.remove(old.span.start());
        old.replaced = true;
        if (old.span.start().isBefore(taken.start())) {
            add(old.narrowedTo(old.span.withEnd(taken.start())));
        }
        if (taken.endsBefore(old.span)) {
            add(old.narrowedTo(old.span.withStart(taken.end())));
        }
    }

    private void add(CachedRange range) {
        byStart.put(range.span.start(), range);
    }
}
