package io.stillframe.audit;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Some keys, as spans that do not overlap. */
public final class SpanSet {
    private final NavigableMap<Key, Span> byStart = new TreeMap<>();

    /** The spans must not overlap. */
    public SpanSet(Collection<Span> spans) {
        spans.forEach(span -> byStart.put(span.start(), span));
    }

    public void remove(Span gone) {
        for (Span span : overlapping(gone)) {
            byStart.remove(span.start());
            if (span.start().isBefore(gone.start())) {
                byStart.put(span.start(), span.withEnd(gone.start()));
            }
            if (gone.endsBefore(span)) {
                byStart.put(gone.end(), span.withStart(gone.end()));
            }
        }
    }

    /** In key order. */
    public List<Span> spans() {
        return List.copyOf(byStart.values());
    }

    /** Its keys inside the bounds, in order. */
    public List<Span> within(Span bounds) {
        return overlapping(bounds).stream().map(bounds::intersect).toList();
    }

    private List<Span> overlapping(Span other) {
        return byStart
                .tailMap(Objects.requireNonNullElse(byStart.floorKey(other.start()), other.start()))
                .values()
                .stream()
                .takeWhile(span -> other.endsAfter(span.start()))
                .filter(other::overlaps)
                .toList();
    }
}
