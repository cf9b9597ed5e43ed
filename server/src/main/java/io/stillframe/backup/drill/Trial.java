package io.stillframe.backup.drill;

import io.stillframe.archive.format.Fingerprint;
import io.stillframe.protocol.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restore of a drill. It needs only the collection.
 *
 * @param nodes how many throw-away nodes, each of which holds all of the keys
 * @param expected what the spans held in the cluster, if that is known
 */
public record Trial(
        String clusterId,
        long asOf,
        List<Span> spans,
        long bytes,
        int nodes,
        @Nullable Fingerprint expected) {
    /** The most that a serving node is asked to restore beside its own work. */
    public static final long NODE_SAMPLE_BYTES = 256 << 20;

    /** A sample is cut at the bounds of blocks and groups, and may come out larger. */
    public static boolean fitsANode(long bytes) {
        return bytes <= 2 * NODE_SAMPLE_BYTES;
    }

    /**
     * What a trial restored.
     *
     * @param fingerprint of the restored keys, and of those in the backups that had expired by then
     * @param seconds from the start of the restore to its end
     * @param warmSeconds how long loading would have taken at the rate after warm-up; null if it was throttled
     */
    public record Result(
            Fingerprint fingerprint,
            long bytes,
            double seconds,
            @Nullable Double warmSeconds) {}
}
