package io.stillframe.archive.prune;

import io.stillframe.archive.inventory.Tenure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a cluster's backups must stay, besides the pinned ones. A {@link RetentionRule} makes it.
 *
 * @param keepFrom every restore to this time or later must stay possible
 * @param inUse ids that the cluster's own jobs are reading, in this collection or any other
 * @param now for telling whether a reader's hold has expired
 * @param beingProved the merged full that is being compared with the cluster, if any
 * @param tiers the older fulls that stay
 * @param ago gives the time that is surely so long ago, even if clocks have jumped
 * @param predecessors the former owners whose backups age with this cluster's, since they are its past
 * @param spared the ended tenures whose backups stay, even if their clusters are among those
 */
public record Retention(
        String clusterId,
        long keepFrom,
        Set<String> inUse,
        long now,
        @Nullable String beingProved,
        Tiers tiers,
        ToLongFunction<Duration> ago,
        Set<String> predecessors,
        List<Tenure> spared) {
    public Retention(
            String clusterId,
            long keepFrom,
            Set<String> inUse,
            long now,
            @Nullable String beingProved,
            Tiers tiers,
            ToLongFunction<Duration> ago) {
        this(clusterId, keepFrom, inUse, now, beingProved, tiers, ago, Set.of(), List.of());
    }

    public Retention(String clusterId, long keepFrom, Set<String> inUse, long now) {
        this(clusterId, keepFrom, inUse, now, null, Tiers.NONE, age -> now - age.toNanos());
    }

    /** With what the cluster's jobs need besides. */
    public Retention withJobs(long neededFrom, Set<String> read, @Nullable String proving) {
        return new Retention(
                clusterId, Math.min(keepFrom, neededFrom), read, now, proving, tiers, ago, predecessors, spared);
    }

    Retention sparing(List<Tenure> tenures) {
        return new Retention(clusterId, keepFrom, inUse, now, beingProved, tiers, ago, predecessors, tenures);
    }

    /** Whose backups it applies to, its own cluster first. */
    public List<String> clusters() {
        return Stream.concat(Stream.of(clusterId), predecessors.stream().sorted())
                .toList();
    }
}
