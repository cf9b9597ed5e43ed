package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The spans of a range whose rows an online restore has yet to load. See {@code journal/online-restore.md}.
 *
 * <ul>
 *   <li>They have no version at all, and nobody may read or write them.
 *   <li>One entry writes a part's rows and opens it. It never closes again, so no row can come back after a client has deleted it.
 *   <li>Every row is stamped with the birth, at which the cluster already counted as having it. So loading changes no state.
 * </ul>
 *
 * @param spans in order, and apart
 */
public record Unloaded(long birth, List<Span> spans) {
    static final Unloaded NONE = new Unloaded(0, List.of());

    public boolean isEmpty() {
        return spans.isEmpty();
    }

    public boolean contains(Key key) {
        return around(key) != null;
    }

    public @Nullable Span around(Key key) {
        int next = firstEndingAfter(key);
        return next < spans.size() && spans.get(next).contains(key) ? spans.get(next) : null;
    }

    /** All loaded keys next to this one, which must be loaded itself. */
    public Span loadedAround(Key key) {
        int next = firstEndingAfter(key);
        return new Span(
                next == 0 ? Key.EMPTY : spans.get(next - 1).end(),
                next == spans.size() ? Key.EMPTY : spans.get(next).start());
    }

    public boolean overlaps(Span span) {
        int next = firstEndingAfter(span.start());
        return next < spans.size() && spans.get(next).overlaps(span);
    }

    Unloaded within(Span span) {
        return new Unloaded(
                birth,
                spans.stream().filter(span::overlaps).map(span::intersect).toList());
    }

    Unloaded without(Span loaded) {
        List<Span> left = new ArrayList<>(spans.size() + 1);
        for (Span span : spans) {
            if (!span.overlaps(loaded)) {
                left.add(span);
                continue;
            }
            if (span.start().isBefore(loaded.start())) {
                left.add(span.withEnd(loaded.start()));
            }
            if (loaded.endsBefore(span)) {
                left.add(span.withStart(loaded.end()));
            }
        }
        return new Unloaded(birth, left);
    }

    /** The two must not overlap. A cluster has only one birth. */
    Unloaded plus(Unloaded other) {
        if (other.isEmpty()) {
            return this;
        }
        List<Span> both = new ArrayList<>();
        Stream.concat(spans.stream(), other.spans.stream())
                .sorted(Comparator.comparing(Span::start))
                .forEach(span -> Span.append(both, span));
        return new Unloaded(other.birth, both);
    }

    private int firstEndingAfter(Key key) {
        int low = 0;
        for (int high = spans.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (spans.get(middle).endsAfter(key)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
