package io.stillframe.client;

import io.stillframe.protocol.Version;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The deletes from before its move that a client has lately read in a restored cluster. Their timestamps look like the
 * former cluster's, but are not. Any thread may use it.
 */
final class EarlyDeletes {
    /** One that is forgotten only fails a condition, after which a program reads it again. */
    private static final int KEPT_MAX = 16_384;

    private final long formerTime;
    private final SequencedSet<Long> timestamps = new LinkedHashSet<>();

    EarlyDeletes(long formerTime) {
        this.formerTime = formerTime;
    }

    void onRead(Version version) {
        if (!version.isLive() && version.timestamp() > 0 && version.timestamp() <= formerTime) {
            keep(version.timestamp());
        }
    }

    synchronized boolean includes(long timestamp) {
        return timestamps.contains(timestamp);
    }

    private synchronized void keep(long timestamp) {
        timestamps.addLast(timestamp);
        if (timestamps.size() > KEPT_MAX) {
            timestamps.removeFirst();
        }
    }
}
