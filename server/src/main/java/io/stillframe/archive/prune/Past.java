package io.stillframe.archive.prune;

import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.inventory.Tenure;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a collection says of the history that leads to one cluster's present.
 *
 * @param turns newest first. The first is the present one
 */
public record Past(@Nullable String collectionId, List<Turn> turns) {
    /**
     * One branch of that history.
     *
     * @param saved the configuration in its newest backup, if any
     * @param hasDroppedWrites whether its backups have a write that its successor lacks
     * @param times those of its backups, other than rounds
     * @param knownThrough the time of its newest backup, or else its start. Nothing is left that tells of the rest
     */
    public record Turn(
            Tenure tenure,
            @Nullable Configuration saved,
            boolean hasDroppedWrites,
            SortedSet<Long> times,
            long knownThrough) {
        private Turn plus(Turn other) {
            SortedSet<Long> both = new TreeSet<>(times);
            both.addAll(other.times);
            boolean otherIsLater = saved == null || (other.saved != null && other.knownThrough > knownThrough);
            return new Turn(
                    tenure,
                    otherIsLater ? other.saved : saved,
                    hasDroppedWrites || other.hasDroppedWrites,
                    both,
                    Math.max(knownThrough, other.knownThrough));
        }
    }

    public String clusterId() {
        return turns.getFirst().tenure().clusterId();
    }

    /** With what a copy says of the same turns. */
    public Past plus(Past ofCopy) {
        return new Past(
                collectionId,
                IntStream.range(0, turns.size())
                        .mapToObj(index -> turns.get(index).plus(ofCopy.turns.get(index)))
                        .toList());
    }
}
