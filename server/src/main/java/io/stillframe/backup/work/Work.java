package io.stillframe.backup.work;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.mvcc.Selection;
import io.stillframe.range.state.FenceToken;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node does with each extent that it is given. */
public sealed interface Work {
    /** Work that reads backups. */
    interface FromCollection {
        Location location();

        List<String> chain();
    }

    /** Writes the selected versions to files of a backup, less those that have expired by a time, unless that is 0. */
    record Export(Location location, String backupId, Selection selection, long expiredBy) implements Work {
        public Export(Location location, String backupId, Selection selection) {
            this(location, backupId, selection, 0);
        }
    }

    /** Hashes the keys and values at a timestamp, less those that have expired by a later one, unless that is 0. */
    record Hash(long asOf, long expiredBy) implements Work {}

    /** Writes the state of a chain of backups behind a fence. */
    record Load(
            long fence,
            Location location,
            List<String> chain,
            long asOf,
            @Nullable Renaming renaming) implements Work, FromCollection {
        /** Whether it opens each part of the keys as it loads it. */
        @JsonIgnore
        public boolean isOnline() {
            return fence == FenceToken.UNLOADED;
        }
    }

    /** Writes the newest version of each key that some incrementals have changed after a time, deletes included. */
    record Update(long fence, Location location, List<String> chain, long after) implements Work, FromCollection {}

    /**
     * Makes the keys behind a fence those of a chain of backups.
     *
     * @param over the time of the keys that it compares with, or {@code Request.LATEST}. Given one after which only this
     *     work has written them, it counts the same changes however often it is repeated
     * @param dryRun whether only to count. That needs no fence
     */
    record Replace(long fence, Location location, List<String> chain, long asOf, long over, boolean dryRun)
            implements Work, FromCollection {}

    /** Makes the keys behind a fence what they were in this cluster at a timestamp. */
    record Revert(long fence, long asOf) implements Work {}

    /** Deletes the keys behind a fence that have expired by a time which cluster time has yet to reach. */
    record Expire(long fence, long by) implements Work {}

    /** Deletes every live key behind a fence. */
    record Erase(long fence) implements Work {}
}
