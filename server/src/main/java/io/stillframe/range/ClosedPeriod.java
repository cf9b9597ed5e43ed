package io.stillframe.range;

import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;

/**
 * The time for which a restore has closed a span to clients, or of which a repair may have lost versions.
 *
 * @param until when the keys opened again; far in the future while they have not
 * @param undone whether the restore was given up, and so leaves the values as it found them
 * @param lost whether it is a repair's
 */
public record ClosedPeriod(Span span, long since, long until, boolean undone, boolean lost) {
    public boolean contains(long timestamp) {
        return since <= timestamp && timestamp < until;
    }

    /** Whether the version is one that a restore wrote and took back, or one that took it back. */
    public boolean hasUndone(Version version) {
        return undone && since < version.timestamp() && version.timestamp() <= until && span.contains(version.key());
    }
}
