package io.stillframe.storage.row;

import io.stillframe.protocol.Span;

/** The versions that a clear removes: those in the span that are later than a timestamp. */
public record Clearing(Span span, long after) {
    public static Clearing ofAll(Span span) {
        return new Clearing(span, 0);
    }

    public boolean takesAll() {
        return after == 0;
    }

    public boolean takes(byte[] rows, int at) {
        return Row.timestamp(rows, at) > after && Row.isWithin(rows, at, span);
    }
}
