package io.stillframe.archive.prune;

import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.inventory.Tenure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for what a {@link Keep} promises, in a schedule's collection and in any copy. It reads nothing. See
 * journal/one-rule-of-retention.md.
 *
 * <ul>
 *   <li>Ages count back from the newest backup, and only while a cluster of this history ran.
 *   <li>The backups of an earlier branch age with the present one's, whichever cluster made them. They stay if they have a write that
 *       was dropped, if the schedule is new, or if it keeps less than theirs did.
 * </ul>
 *
 * @param steward null if no schedule prunes here
 */
public record RetentionRule(Keep keep, Past past, @Nullable Steward steward) {
    /** For a schedule whose last success was at {@code newest}. */
    public Retention inCollection(long newest, long now) {
        return retention(newest, now, turn -> !isNew() && keptNoMoreThan(keep, turn));
    }

    /** A copy spares what the collection's own pruning does, and what a former schedule kept for longer in its copy. */
    public Retention inCopy(long newest, long now) {
        Optional<Keep> ofCollection =
                savedBy(past.turns().getFirst()).map(SavedKeep::inCollection).filter(Keep::prunes);
        return retention(
                newest,
                now,
                turn -> !isNew()
                        && ofCollection.stream().allMatch(present -> keptNoMoreThan(present, turn))
                        && savedBy(turn).map(SavedKeep::inCopy).stream().allMatch(keep::keepsAllThat));
    }

    /** What a copy fetches. That is no more than {@link #inCopy} keeps, and nothing that it has pruned under a former schedule. */
    public Retention toFetch(long newest, long now) {
        return retention(newest, now, _ -> true);
    }

    private Retention retention(long newest, long now, Predicate<Past.Turn> agrees) {
        Outages outages = Outages.knownIn(past);
        long keepFrom = keep.prunes()
                ? outages.withSuspectedIn(past).before(Math.min(newest, now), Duration.ofNanos(keep.nanos()))
                : Long.MIN_VALUE;
        Set<String> predecessors = new HashSet<>();
        List<Tenure> spared = new ArrayList<>();
        for (Past.Turn ended : past.turns().subList(1, past.turns().size())) {
            if (ended.hasDroppedWrites() || !agrees.test(ended)) {
                spared.add(ended.tenure());
            } else if (!ended.tenure().clusterId().equals(past.clusterId())) {
                predecessors.add(ended.tenure().clusterId());
            }
        }
        // No outage ends a hold.
        long nowForHolds = outages.before(now, ReaderHolds.LIFETIME) + ReaderHolds.LIFETIME.toNanos();
        return new Retention(
                past.clusterId(),
                keepFrom,
                Set.of(),
                nowForHolds,
                null,
                keep.tiers(),
                age -> outages.before(now, age),
                predecessors,
                spared);
    }

    private boolean isNew() {
        return steward != null && steward.isNew();
    }

    /** Without a schedule, it kept everything. */
    private boolean keptNoMoreThan(Keep present, Past.Turn turn) {
        return savedBy(turn)
                .filter(former -> present.keepsAllThat(former.inCollection()))
                .isPresent();
    }

    private Optional<SavedKeep> savedBy(Past.Turn turn) {
        return SavedKeep.in(turn.saved(), past.collectionId(), steward == null ? null : steward.uri());
    }
}
