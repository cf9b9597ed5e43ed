package io.stillframe.access;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that start with any of some prefixes. */
final class KeySet {
    static final KeySet ALL = new KeySet(Stream.of(Key.EMPTY));
    static final KeySet NONE = new KeySet(Stream.empty());

    /** By their starts. No two overlap or adjoin. */
    private final NavigableMap<Key, Span> spans = new TreeMap<>();

    private final boolean all;

    KeySet(Stream<Key> prefixes) {
        for (Span span : prefixes.sorted().map(Span::ofPrefix).toList()) {
            Map.Entry<Key, Span> last = spans.lastEntry();
            if (last == null || !last.getValue().contains(span)) {
                boolean adjoins = last != null && last.getValue().end().equals(span.start());
                Span joined = last != null && adjoins ? span.withStart(last.getKey()) : span;
                spans.put(joined.start(), joined);
            }
        }
        all = spans.containsValue(Span.ALL);
    }

    boolean isAll() {
        return all;
    }

    boolean contains(Key key) {
        return all || spanAt(key) != null;
    }

    boolean contains(Span keys) {
        Span around = spanAt(keys.start());
        return around != null && around.contains(keys);
    }

    /** The longest span of these keys that has this one. */
    @Nullable
    Span spanAt(Key key) {
        Map.Entry<Key, Span> floor = spans.floorEntry(key);
        return floor != null && floor.getValue().endsAfter(key) ? floor.getValue() : null;
    }

    /** For a key that is not in the set, the longest span around it that has none. */
    Span gapAt(Key key) {
        Map.Entry<Key, Span> before = spans.floorEntry(key);
        return new Span(
                before == null ? Key.EMPTY : before.getValue().end(),
                Objects.requireNonNullElse(spans.higherKey(key), Key.EMPTY));
    }
}
