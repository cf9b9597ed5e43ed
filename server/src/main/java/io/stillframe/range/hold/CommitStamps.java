package io.stillframe.range.hold;

import io.stillframe.protocol.TryId;

/**
 * Keeps two writes that share a key from getting one timestamp, though different ranges stamp them.
 *
 * <p>A coordinator's id is odd, and its commit timestamps rise and end in the same eleven bits as the id. Other writes have
 * even stamps. Coordinators whose ids end alike may not share a key, which takes over 1,024 node ids, or a restart.
 */
public final class CommitStamps {
    private static final long ENDING = (1 << 11) - 1;

    private final long coordinator;
    private long last;

    public CommitStamps(int node, long random) {
        coordinator = (random & ~ENDING) | ((2L * node + 1) & ENDING);
    }

    public long coordinator() {
        return coordinator;
    }

    /** For any range loop. The next commit timestamp, no lower than the given one. */
    public synchronized long next(long least) {
        long from = Math.max(least, last + 1);
        last = from + ((coordinator - from) & ENDING);
        return last;
    }

    /** The stamp for a write that has no coordinator. */
    public static long plain(long least) {
        return least + (least & 1);
    }

    /** Stands for a write that has no coordinator. */
    public static TryId idOfPlain(long stamp) {
        return new TryId(stamp, 0);
    }

    static boolean mayTie(TryId one, TryId other) {
        long difference = one.coordinator() ^ other.coordinator();
        return difference != 0 && (difference & ENDING) == 0;
    }
}
