package io.stillframe.meta.leader;

import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.protocol.Route;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The last word of each range's leaseholder on its replicas. Ranges that are alike in all that {@link Fitness} asks are
 * counted as one cohort. Placement uses few sets of nodes, so there are some cohorts for each node, however many ranges.
 */
final class LeaseholderReports {
    /** Ranges that appear within this of each other are as old as the last. */
    private static final long GRAIN_NANOS = Duration.ofMillis(250).toNanos();

    /** {@code restartsKnown} is the number of the last restart of any of the voters before the word was given. */
    record Word(
            int leader, List<Integer> voters, List<Integer> lagging, long restartsKnown, OptionalLong withdrawnNanos) {
        boolean vouchesFor(int node) {
            return voters.contains(node) && !lagging.contains(node);
        }
    }

    /** The voters are the directory's. {@code appearedNanos} is 0 once there is a word. */
    record Cohort(List<Integer> voters, @Nullable Word word, long appearedNanos) {}

    static final class Tally {
        final Cohort cohort;
        private int ranges;

        private Tally(Cohort cohort) {
            this.cohort = cohort;
        }

        int ranges() {
            return ranges;
        }
    }

    /** The term is that of the word's leaseholder. */
    private record Place(Tally tally, long term) {}

    private final Map<Long, Place> places = new HashMap<>();
    private final Map<Cohort, Tally> tallies = new LinkedHashMap<>();
    private final Map<Integer, Long> lastRestarts = new HashMap<>();
    private long restarts;

    Collection<Tally> tallies() {
        return tallies.values();
    }

    /** A range that has left the directory has no word. */
    Cohort cohortOf(DirectoryEntry range) {
        Place place = places.get(range.id());
        return place == null ? new Cohort(range.voters(), null, 0) : place.tally().cohort;
    }

    /** Follows the directory, in which the range is new or has changed or, if null, is gone. */
    void onChanged(long rangeId, @Nullable DirectoryEntry range, long nowNanos) {
        Place place = places.get(rangeId);
        if (range == null) {
            leave(places.remove(rangeId));
        } else if (place == null) {
            move(rangeId, new Cohort(range.voters(), null, Math.ceilDiv(nowNanos, GRAIN_NANOS) * GRAIN_NANOS), 0);
        } else {
            Cohort before = place.tally().cohort;
            move(rangeId, new Cohort(range.voters(), before.word(), before.appearedNanos()), place.term());
        }
    }

    /** A leaseholder that cannot yet say who lags still ends the word of an earlier one. */
    void hear(Route route, @Nullable List<Integer> lagging, long nowNanos) {
        long rangeId = route.range().id();
        Place place = places.get(rangeId);
        if (place == null || place.term() > route.term()) {
            return;
        }
        Cohort before = place.tally().cohort;
        if (lagging != null) {
            List<Integer> voters = route.range().voters();
            long restartsKnown =
                    voters.stream().mapToLong(this::lastRestartOf).max().orElse(0);
            Word word = new Word(route.leader(), voters, lagging, restartsKnown, OptionalLong.empty());
            move(rangeId, new Cohort(before.voters(), word, 0), route.term());
        } else if (before.word() != null && place.term() < route.term()) {
            withdraw(rangeId, before.word().leader(), nowNanos);
        }
    }

    void withdraw(long rangeId, int leader, long nowNanos) {
        Place place = places.get(rangeId);
        Word word = place == null ? null : place.tally().cohort.word();
        if (place != null
                && word != null
                && word.leader() == leader
                && word.withdrawnNanos().isEmpty()) {
            Word withdrawn =
                    new Word(leader, word.voters(), word.lagging(), word.restartsKnown(), OptionalLong.of(nowNanos));
            move(rangeId, new Cohort(place.tally().cohort.voters(), withdrawn, 0), place.term());
        }
    }

    void onRestart(int node) {
        lastRestarts.put(node, ++restarts);
    }

    /** A word that was withdrawn is not kept up to date, so it says nothing of a later run of the node. */
    boolean hasOutlived(int node, Word word) {
        return word.withdrawnNanos().isPresent() && lastRestartOf(node) > word.restartsKnown();
    }

    private long lastRestartOf(int node) {
        return lastRestarts.getOrDefault(node, 0L);
    }

    private void move(long rangeId, Cohort cohort, long term) {
        Tally tally = tallies.computeIfAbsent(cohort, Tally::new);
        tally.ranges++;
        leave(places.put(rangeId, new Place(tally, term)));
    }

    private void leave(@Nullable Place place) {
        if (place != null && --place.tally().ranges == 0) {
            tallies.remove(place.tally().cohort);
        }
    }
}
