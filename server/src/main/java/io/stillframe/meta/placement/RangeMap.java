package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Values that stand for ranges, in key order and never overlapping. News arrives out of order, so there can be gaps.
 *
 * @param <T> the values
 */
public final class RangeMap<T> {
    private final TreeMap<Key, T> byStart = new TreeMap<>();
    private final Function<T, RangeDescriptor> descriptorOf;

    public RangeMap(Function<T, RangeDescriptor> descriptorOf) {
        this.descriptorOf = descriptorOf;
    }

    public int size() {
        return byStart.size();
    }

    public @Nullable T at(Key key) {
        Map.Entry<Key, T> floor = byStart.floorEntry(key);
        return floor != null && spanOf(floor.getValue()).contains(key) ? floor.getValue() : null;
    }

    /** The value at the key; in a gap, the one before it or else the one after. Null only if there are none. */
    public @Nullable T nearest(Key key) {
        Map.Entry<Key, T> floor = byStart.floorEntry(key);
        Map.Entry<Key, T> nearest = floor != null ? floor : byStart.firstEntry();
        return nearest == null ? null : nearest.getValue();
    }

    /** The last value that starts before the key. */
    public @Nullable T before(Key key) {
        Map.Entry<Key, T> lower = byStart.lowerEntry(key);
        return lower == null ? null : lower.getValue();
    }

    /** A live view of the value at the key, if any, and all later ones. */
    public Collection<T> from(Key key) {
        T first = at(key);
        return byStart.tailMap(first == null ? key : spanOf(first).start()).values();
    }

    /** Whether a range of a higher generation overlaps this one. */
    public boolean hasNewerThan(RangeDescriptor range) {
        return overlapping(range.span()).stream()
                .anyMatch(other -> descriptorOf.apply(other).generation() > range.generation());
    }

    /** Adds a value, and returns those that it overlapped and so replaced. */
    public List<T> put(T value) {
        List<T> replaced = overlapping(spanOf(value));
        replaced.forEach(old -> byStart.remove(spanOf(old).start()));
        byStart.put(spanOf(value).start(), value);
        return replaced;
    }

    /** Puts a value in the place of the one with the same span. */
    void replace(T value) {
        byStart.replace(spanOf(value).start(), value);
    }

    public List<T> overlapping(Span span) {
        List<T> found = new ArrayList<>();
        for (T value : from(span.start())) {
            if (!span.endsAfter(spanOf(value).start())) {
                break;
            }
            found.add(value);
        }
        return found;
    }

    private Span spanOf(T value) {
        return descriptorOf.apply(value).span();
    }
}
