package io.stillframe.archive.prune;

import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.protocol.Timestamps;

/**
 * Backups that have aged out, and that something keeps from being pruned.
 *
 * @param since the time of the oldest
 * @param cause what keeps them, and the remedy
 */
public record Surplus(long since, String cause) {
    /** Names the reader, and says how to end its hold. */
    public static String heldBy(ReaderHolds.Hold hold) {
        String holds = hold.reader() + " holds the backups from " + Timestamps.toInstant(hold.from()) + " on. ";
        return MergeId.isMerged(hold.reader())
                ? "the unfinished merge " + holds + "Complete it, or give it up with `backup delete --without-manifest`"
                : "the standby or restore " + holds
                        + "To free them, let that job go on or cancel it, in its own cluster. If that is gone, the"
                        + " hold ends at " + Timestamps.toInstant(hold.expiresAt());
    }
}
