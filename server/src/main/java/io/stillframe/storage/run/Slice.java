package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Interval;
import java.util.List;

/**
 * The part of a segment that a run uses. Clears and compactions take rows away by narrowing slices, without
 * touching a file.
 *
 * @param bytes about how many its rows take before compression
 * @param ceiling rows with a later timestamp have been cleared
 */
public record Slice(Segment segment, Interval interval, long bytes, long ceiling) {
    static final long NO_CEILING = Long.MAX_VALUE;

    public Slice(Segment segment, Interval interval, long bytes) {
        this(segment, interval, bytes, NO_CEILING);
    }

    public boolean hasCeiling() {
        return ceiling != NO_CEILING;
    }

    /** No row has a higher timestamp. */
    long newest() {
        return Math.min(segment.newest(), ceiling);
    }

    /** The part of this within the other interval, which must overlap it. */
    public Slice part(Interval other) {
        Interval common = interval.intersect(other);
        if (common.equals(interval)) {
            return this;
        }
        return new Slice(
                segment, common, Math.min(bytesWithin(common), segment.summary().rowBytes() - 1L), ceiling);
    }

    /** Its parts in these spans, which are in order. Their sizes are guessed, so that nothing is read. */
    public List<Slice> partsIn(List<Span> spans) {
        long guessedBytes = (bytes - 1) / spans.size();
        return spans.stream()
                .map(span -> interval.intersect(Interval.of(span)))
                .filter(part -> !part.isEmpty())
                .map(part -> new Slice(segment, part, guessedBytes, ceiling))
                .toList();
    }

    /** A clear must get past a damaged index, since that is how the store gets rid of one. */
    private long bytesWithin(Interval part) {
        try {
            return segment.bytesWithin(part);
        } catch (DamagedStoreException _) {
            return bytes / 2;
        }
    }

    public boolean isWholeSegment() {
        return !hasCeiling() && bytes == segment.summary().rowBytes();
    }

    /** The position before the block that lies this share of the way through. */
    public Cursor blockStartAt(double share) {
        return interval.after(segment.blockStartAt(interval, share)).start();
    }
}
