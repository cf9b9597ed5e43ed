package io.stillframe.storage.run;

import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Interval;
import java.util.random.RandomGenerator;

/**
 * Describes a segment file that one node builds and others take into their stores as it is. Its rows have no
 * timestamps: they all get one when it is {@linkplain Store.Batch#ingest ingested}.
 *
 * @param span from its first key to just after its last
 */
public record Parcel(long id, Span span, int rowBytes, int indexOffset, int fileBytes, int indexChecksum) {
    /** A store numbers its own segments from 1, and never gets this far. */
    private static final long ID_MIN = 1L << 62;

    public static long newId(RandomGenerator random) {
        return random.nextLong(ID_MIN, Long.MAX_VALUE);
    }

    public static boolean isId(long segmentId) {
        return segmentId >= ID_MIN;
    }

    /** All of its rows, at this timestamp. Reads nothing. */
    public Slice stamp(long timestamp, Segments owner) {
        Segment.Summary summary =
                new Segment.Summary(id, rowBytes, timestamp, timestamp, indexOffset, fileBytes, indexChecksum);
        return new Slice(new Segment(summary, owner), Interval.of(span), rowBytes);
    }
}
