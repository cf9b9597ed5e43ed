package io.stillframe.range.hold;

import io.stillframe.history.Tags;
import io.stillframe.protocol.TryId;

/**
 * Keeps two writes that share a key from getting one timestamp, though different ranges stamp them.
 *
 * <p>A coordinator's commit timestamps rise, and are odd. Other writes have even stamps. The odd timestamps that {@link Tags}
 * allow are dealt out to 64 lanes, and a coordinator's id names its lane. Coordinators of one lane may not share a key, which
 * takes over 64 node ids, or a restart.
 *
 * <p>While there are no tags, as in 0.7.1, the id is odd, and the timestamps end in the same eleven bits as the id.
 */
public final class CommitStamps {
    private static final long ENDING = (1 << 11) - 1;
    private static final int LANES = 64;

    private final long coordinator;
    private long last;

    public CommitStamps(int node, long random) {
        coordinator = (random & ~ENDING) | ((2L * node + 1) & ENDING);
    }

    /** Tries count from 1. */
    public TryId idOf(long number, Tags tags) {
        return new TryId(tags.areInUse() ? coordinator - 1 : coordinator, number);
    }

    /** For any range loop. The try's commit timestamp, no lower than the given one. */
    public synchronized long next(TryId id, long least, Tags tags) {
        long from = Math.max(least, last + 1);
        last = hasLane(id) ? tags.oddAtOrAfter(from, laneOf(id), LANES) : from + ((coordinator - from) & ENDING);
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
        if (hasLane(one) && hasLane(other)) {
            return difference != 0 && laneOf(one) == laneOf(other);
        }
        if (hasLane(one) || hasLane(other)) {
            return one.number() != 0 && other.number() != 0;
        }
        return difference != 0 && (difference & ENDING) == 0;
    }

    private static boolean hasLane(TryId id) {
        return id.number() != 0 && (id.coordinator() & 1) == 0;
    }

    private static int laneOf(TryId id) {
        return (int) ((id.coordinator() & ENDING) >> 1) % LANES;
    }
}
