package io.stillframe.storage;

import io.stillframe.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * The part of a segment that a run uses. Clears, merges and folds take rows away by narrowing slices, without touching
 * a file. If a key's versions go on from one slice to the next, the second starts exactly at its first row.
 *
 * @param bytes about how many its rows take before compression
 */
record Slice(Segment segment, Stretch stretch, long bytes) {
    /** The part of this within the other stretch, which must overlap it. */
    Slice part(Stretch other) {
        Stretch common = stretch.intersect(other);
        return common.equals(stretch)
                ? this
                : new Slice(segment, common, segment.index().bytesWithin(common));
    }

    /** The key's newest version at or before the target, which lies after this slice's start. */
    @Nullable
    Version find(Cursor target, long hash) {
        if (target.afterTimestamp() < segment.oldest()
                || stretch.end().key().isBefore(target.key())
                || !segment.filter().mayHold(hash)) {
            return null;
        }
        Version last = segment.lastVersion(target.key(), stretch.upTo(target).end());
        return last != null && Stretch.isBefore(stretch.start(), new Cursor(last.key(), last.timestamp()))
                ? last
                : null;
    }
}
