package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Arrays;

/** The versions after one position and up to another, in the order of key and then timestamp. */
record Stretch(Cursor start, Cursor end) {
    /** After every key that there can be. */
    static final Cursor END = Cursor.at(beyondEveryKey());

    static final Stretch ALL = of(Span.ALL);

    static Stretch of(Span span) {
        return new Stretch(Cursor.at(span.start()), span.end().isEmpty() ? END : Cursor.at(span.end()));
    }

    static boolean isBefore(Cursor first, Cursor second) {
        int byKey = first.key().compareTo(second.key());
        return byKey != 0 ? byKey < 0 : first.afterTimestamp() < second.afterTimestamp();
    }

    /** The inverse of {@link #of}. */
    Span span() {
        return new Span(start.key(), end.key());
    }

    boolean isEmpty() {
        return !isBefore(start, end);
    }

    /** The part of this that comes after the position. */
    Stretch after(Cursor position) {
        return isBefore(start, position) ? new Stretch(position, end) : this;
    }

    Stretch upTo(Cursor position) {
        return isBefore(position, end) ? new Stretch(start, position) : this;
    }

    Stretch intersect(Stretch other) {
        return after(other.start).upTo(other.end);
    }

    private static Key beyondEveryKey() {
        byte[] bytes = new byte[Character.MAX_VALUE + 1];
        Arrays.fill(bytes, (byte) 0xff);
        return Key.of(bytes);
    }
}
