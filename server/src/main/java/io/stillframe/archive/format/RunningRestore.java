package io.stillframe.archive.format;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;

/**
 * A time during which a restore was writing the keys with a prefix. None of its versions counts as part of the state
 * then. With an empty prefix there is no state at all, and the time cannot be restored to.
 *
 * @param replaces whether the keys had values, which they keep throughout. Otherwise they count as absent
 */
public record RunningRestore(Window window, Key prefix, boolean replaces) {
    public RunningRestore(Window window, Key prefix) {
        this(window, prefix, false);
    }

    public Span span() {
        return Span.ofPrefix(prefix);
    }
}
