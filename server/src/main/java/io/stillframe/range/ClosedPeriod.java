package io.stillframe.range;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;

/**
 * The time for which a restore has closed a span to clients.
 *
 * @param until when the keys opened again; far in the future while they have not
 * @param undone whether the restore was given up, and so leaves the values as it found them
 */
public record ClosedPeriod(Span span, long since, long until, boolean undone) {
    public boolean contains(long timestamp) {
        return since <= timestamp && timestamp < until;
    }

    /** Whether the version is one that a restore wrote and took back, or one that took it back. */
    public boolean hasUndone(Version version) {
        return undone && since < version.timestamp() && version.timestamp() <= until && span.contains(version.key());
    }
}
