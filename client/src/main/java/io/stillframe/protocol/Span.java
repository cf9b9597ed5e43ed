package io.stillframe.protocol;

import java.util.Arrays;
import java.util.List;

/** The keys from {@code start}, inclusive, to {@code end}, exclusive. An empty end is open. */
public record Span(Key start, Key end) {
    public static final Span ALL = new Span(Key.EMPTY, Key.EMPTY);

    public static Span ofPrefix(Key prefix) {
        byte[] bytes = prefix.bytes();
        for (int i = bytes.length - 1; i >= 0; i--) {
            if (bytes[i] != (byte) 0xff) {
                byte[] end = Arrays.copyOf(bytes, i + 1);
                end[i]++;
                return new Span(prefix, Key.of(end));
            }
        }
        return new Span(prefix, Key.EMPTY);
    }

    /** Adds a span to the end of a list in key order, joined to the last one if the two adjoin. */
    public static void append(List<Span> spans, Span span) {
        boolean adjoins = !spans.isEmpty() && spans.getLast().end().equals(span.start());
        spans.add(adjoins ? spans.removeLast().withEnd(span.end()) : span);
    }

    public boolean contains(Key key) {
        return !key.isBefore(start) && endsAfter(key);
    }

    public boolean contains(Span other) {
        return !other.start.isBefore(start) && !endsBefore(other);
    }

    public boolean endsAfter(Key key) {
        return end.isEmpty() || key.isBefore(end);
    }

    public boolean endsBefore(Span other) {
        return !end.isEmpty() && other.endsAfter(end);
    }

    public boolean overlaps(Span other) {
        return endsAfter(other.start) && other.endsAfter(start);
    }

    /** The keys in both spans, which must overlap. */
    public Span intersect(Span other) {
        return new Span(start.isBefore(other.start) ? other.start : start, endsBefore(other) ? end : other.end);
    }

    /** The greatest key that there can be before the end. */
    Key lastKey() {
        int length = end.length();
        if (length > Limits.KEY_BYTES_MAX || (length > 0 && end.bytes()[length - 1] == 0)) {
            return Key.of(Arrays.copyOf(end.bytes(), Math.min(length - 1, Limits.KEY_BYTES_MAX)));
        }
        byte[] last = Arrays.copyOf(end.bytes(), Limits.KEY_BYTES_MAX);
        Arrays.fill(last, length, last.length, (byte) 0xff);
        if (length > 0) {
            last[length - 1]--;
        }
        return Key.of(last);
    }

    public Span withStart(Key newStart) {
        return new Span(newStart, end);
    }

    public Span withEnd(Key newEnd) {
        return new Span(start, newEnd);
    }

    @Override
    public String toString() {
        return "[" + start + ", " + end + ")";
    }
}
