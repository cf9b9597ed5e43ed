package io.stillframe.archive;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a cluster's backups must stay.
 *
 * @param keepFrom every restore to this time or later must stay possible
 * @param inUse ids that the cluster's own jobs are reading, in this collection or any other
 * @param now for telling whether a reader's hold has expired
 * @param beingProved the merged full that is being compared with the cluster, if any
 */
public record Retention(
        String clusterId,
        long keepFrom,
        Set<String> inUse,
        long now,
        @Nullable String beingProved) {
    public Retention(String clusterId, long keepFrom, Set<String> inUse, long now) {
        this(clusterId, keepFrom, inUse, now, null);
    }
}
