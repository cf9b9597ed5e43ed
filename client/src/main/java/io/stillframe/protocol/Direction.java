package io.stillframe.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order in which a scan passes its keys. */
public enum Direction {
    FORWARD,
    REVERSE;

    /** What is left of a span after a page with this resume key. */
    public Span rest(Span span, Key resume) {
        return this == FORWARD ? span.withStart(resume) : span.withEnd(resume);
    }

    /** The part of a span that a page with this resume key has covered. */
    public Span covered(Span span, @Nullable Key resume) {
        if (resume == null) {
            return span;
        }
        return this == FORWARD ? span.withEnd(resume) : span.withStart(resume);
    }

    /** Turns rising order into this direction's, and back. */
    public <T> List<T> arrange(List<T> rows) {
        return this == FORWARD ? rows : rows.reversed();
    }
}
