package io.stillframe.archive;

import java.time.Duration;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which of a cluster's backups must stay, besides the pinned ones.
 *
 * @param keepFrom every restore to this time or later must stay possible
 * @param inUse ids that the cluster's own jobs are reading, in this collection or any other
 * @param now for telling whether a reader's hold has expired
 * @param beingProved the merged full that is being compared with the cluster, if any
 * @param tiers the older fulls that stay
 * @param ago gives the time that is surely so long ago, even if clocks have jumped
 */
public record Retention(
        String clusterId,
        long keepFrom,
        Set<String> inUse,
        long now,
        @Nullable String beingProved,
        Tiers tiers,
        ToLongFunction<Duration> ago) {
    public Retention(String clusterId, long keepFrom, Set<String> inUse, long now) {
        this(clusterId, keepFrom, inUse, now, null, Tiers.NONE, age -> now - age.toNanos());
    }
}
