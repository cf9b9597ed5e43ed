package io.stillframe.feed;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** For each key of a span, the time up to which a consumer has been given its versions. */
final class Frontier {
    private final Span span;

    /** By the first key of each stretch. Neighbours differ. */
    private final NavigableMap<Key, Long> times = new TreeMap<>();

    Frontier(Span span, long from) {
        this.span = span;
        times.put(span.start(), from);
    }

    static Frontier read(ByteReader in, Span span) {
        Frontier frontier = new Frontier(span, in.readLong());
        while (in.hasMore()) {
            Key start = Key.of(in.readBytes());
            if (!span.contains(start)) {
                throw ByteReader.malformed("a key lies outside the span");
            }
            frontier.times.put(start, in.readLong());
        }
        return frontier;
    }

    void write(ByteWriter out) {
        out.writeLong(timeAt(span.start()));
        times.tailMap(span.start(), false)
                .forEach((start, time) -> out.writeBytes(start.bytes()).writeLong(time));
    }

    Span span() {
        return span;
    }

    long lowest() {
        return Collections.min(times.values());
    }

    long highest() {
        return Collections.max(times.values());
    }

    /** The keys from this one on that have its time. */
    Span stretchFrom(Key key) {
        Key next = times.higherKey(key);
        return new Span(key, next == null ? span.end() : next);
    }

    /** The keys must lie within one stretch. */
    void raise(Span keys, long time) {
        if (!keys.endsAfter(keys.start()) || time <= timeAt(keys.start())) {
            return;
        }
        if (keys.endsBefore(span)) {
            times.put(keys.end(), timeAt(keys.end()));
            times.remove(keys.end(), time);
        }
        Map.Entry<Key, Long> before = times.lowerEntry(keys.start());
        if (before != null && before.getValue() == time) {
            times.remove(keys.start());
        } else {
            times.put(keys.start(), time);
        }
    }

    long timeAt(Key key) {
        return requireNonNull(times.floorEntry(key)).getValue();
    }
}
