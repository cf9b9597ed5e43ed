package io.stillframe.archive.format;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;

/**
 * A time during which a restore or an import was writing the keys of a span. None of its versions counts as part of the
 * state then. If the span is all keys, there is no state at all, and the time cannot be restored to.
 *
 * @param replaces whether the keys, which are then those of a prefix, had values. They keep those throughout. Otherwise
 *     they count as absent
 */
public record RunningRestore(Window window, Span span, boolean replaces) {
    public RunningRestore(Window window, Key prefix, boolean replaces) {
        this(window, Span.ofPrefix(prefix), replaces);
    }

    public RunningRestore(Window window, Key prefix) {
        this(window, prefix, false);
    }
}
