package io.stillframe.range.hold;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.TryId;
import java.util.List;

/**
 * That a try has committed. Its anchor's range keeps this until every part has heard, so a try without one has not.
 *
 * @param parts the spans in which the try has holds
 */
public record Decision(TryId id, Key anchor, long commit, List<Span> parts) {
    private static final int OVERHEAD_BYTES = 192;

    long heapBytes() {
        return heapBytes(anchor, parts);
    }

    public static long heapBytes(Key anchor, List<Span> parts) {
        long bytes = (long) OVERHEAD_BYTES + anchor.length();
        for (Span part : parts) {
            bytes += (long) OVERHEAD_BYTES + part.start().length() + part.end().length();
        }
        return bytes;
    }
}
