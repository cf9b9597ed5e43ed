package io.stillframe.meta.leader;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.leader.LeaseholderReports.Cohort;
import io.stillframe.meta.leader.LeaseholderReports.Word;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.Topology;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one answer to whether a replica counts. It does only if its leaseholder has said in this term that it has data,
 * keeps up and is not in doubt, and its own node reports that it is sound and can go on. Unknown means no.
 *
 * <p>A leaseholder reports only changes. So its word holds until it takes that back, restarts or falls silent.
 * A word from before the term is said in it once its node has reported all that has changed since.
 * {@link Members#isLive} cannot stand in for this: it takes every node for live when a term begins, and a node reports
 * on while its disk hangs or nobody can call it.
 */
final class Fitness {
    static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    /** A word outlasts its lease by this, so that a lease move leaves no gap. */
    private static final long HANDOVER_NANOS = Duration.ofSeconds(1).toNanos();

    /** By now an election is over, and its winner has reported. */
    private static final long ELECTION_NANOS = Duration.ofSeconds(3).toNanos();

    private static final Duration OUT_OF_STEP = Duration.ofSeconds(5);

    /** This long without a review, the leader was frozen or had no lease, and may have missed much. */
    private static final long ABSENCE_NANOS = REVIEW_PERIOD.multipliedBy(2).toNanos();

    /** By now every live node has reported anew, even one whose clock lags. */
    private static final long RETURN_NANOS = Duration.ofSeconds(5).toNanos();

    /** Stands for a node that has yet to report. */
    private static final Internal.Condition UNSTATED =
            new Internal.Condition(0, 0, false, List.of(), Set.of(), false, Set.of());

    /** Some ranges that stand alike, with the voters that count. */
    record Group(int ranges, boolean holdsKeys, List<Integer> voters, int counted, Availability availability) {}

    /** Whether a range takes writes. */
    enum Availability {
        AVAILABLE,
        /** News of it may be on its way. */
        UNKNOWN,
        UNAVAILABLE
    }

    private final Cluster cluster;
    private final Directory directory;
    private final Members members;
    private final LongSupplier clock;
    private final RangeSurvey survey;
    private final LeaseholderReports words;
    private final Map<Integer, Internal.Condition> conditions = new HashMap<>();
    private final Map<Integer, Long> caughtUpNanos = new HashMap<>();
    private final Map<Integer, Long> reportedAt = new HashMap<>();
    private final Map<Integer, Long> outOfStepSinceNanos = new HashMap<>();
    private final Map<Key, Long> gapsSinceNanos = new HashMap<>();
    private long reviewedAt;
    private long returnedAt;
    private long returnedNanos;

    /** The clock gives cluster time, which unlike the loop's goes on while the machine is suspended. */
    Fitness(Cluster cluster, RangeSurvey survey, Members members, LongSupplier clock) {
        this.cluster = cluster;
        this.survey = survey;
        directory = survey.directory;
        words = survey.words;
        this.members = members;
        this.clock = clock;
        reviewedAt = clock.getAsLong();
    }

    /** {@code caughtUp} if none of the node's words that stand is older than the report. */
    void hear(Internal.Report report, boolean caughtUp) {
        int node = report.node();
        Internal.Condition condition = report.condition();
        Internal.Condition before = conditions.get(node);
        if (before != null && before.run() == condition.run() && before.number() > condition.number()) {
            return;
        }
        conditions.put(node, condition);
        reportedAt.put(node, report.clock());
        if (caughtUp) {
            caughtUpNanos.putIfAbsent(node, nowNanos());
        }
    }

    /** Whether nothing that the node has said is left over from before this term, and outdated. */
    boolean hasCaughtUpWith(int node) {
        return caughtUpNanos.containsKey(node);
    }

    /** Whether a leaseholder answers for the range as the directory has it. */
    boolean hasStandingWord(DirectoryEntry range) {
        Word word = freshWord(words.cohortOf(range));
        return word != null && word.withdrawnNanos().isEmpty();
    }

    /** All ranges, and the metadata group. The cost grows with the number of nodes, and not with that of ranges. */
    List<Group> census() {
        Set<Long> apart = new TreeSet<>(Set.of(RangeDescriptor.META_ID));
        for (Internal.Condition condition : conditions.values()) {
            apart.addAll(condition.damaged());
            apart.addAll(condition.disputed());
        }
        List<Group> groups = new ArrayList<>();
        Map<Cohort, Integer> taken = new HashMap<>();
        for (long rangeId : apart) {
            DirectoryEntry range = directory.get(rangeId);
            if (range != null) {
                Cohort cohort = words.cohortOf(range);
                taken.merge(cohort, 1, Integer::sum);
                groups.add(new Group(
                        1, range.range().holdsKeys(), range.voters(), undisputed(range), availability(cohort)));
            }
        }
        for (LeaseholderReports.Tally tally : words.tallies()) {
            Cohort cohort = tally.cohort;
            int ranges = tally.ranges() - taken.getOrDefault(cohort, 0);
            List<Integer> vouched = vouchedFor(cohort);
            if (ranges > 0) {
                groups.add(new Group(
                        ranges, true, cohort.voters(), vouched == null ? 0 : vouched.size(), availability(cohort)));
            }
        }
        return groups;
    }

    /**
     * A replica that was last reported in dispute may have lost it since, though its leaseholder says that it keeps up. Placement
     * still counts it, since it cannot be replaced before the verdict.
     */
    private int undisputed(DirectoryEntry range) {
        return (int) counted(range).stream()
                .filter(voter ->
                        !conditions.getOrDefault(voter, UNSTATED).disputed().contains(range.id()))
                .count();
    }

    /** The voters that count, or null if no leaseholder answers for the range. */
    private @Nullable List<Integer> countedIfKnown(DirectoryEntry range) {
        List<Integer> vouched = vouchedFor(words.cohortOf(range));
        return vouched == null
                ? null
                : vouched.stream()
                        .filter(voter -> !conditions
                                .getOrDefault(voter, UNSTATED)
                                .damaged()
                                .contains(range.id()))
                        .toList();
    }

    /** The same, if no replica is damaged. */
    private @Nullable List<Integer> vouchedFor(Cohort cohort) {
        Word word = freshWord(cohort);
        return word == null || !isCurrent(word.leader())
                ? null
                : cohort.voters().stream()
                        .filter(voter -> word.vouchesFor(voter) && isFit(voter) && !words.hasOutlived(voter, word))
                        .toList();
    }

    /** Whether the node has written a report since this leader was last absent. One that waited for it is not enough. */
    private boolean isCurrent(int node) {
        return !wasAbsent() && reportedAt.getOrDefault(node, 0L) >= returnedAt;
    }

    private boolean wasAbsent() {
        return clock.getAsLong() - reviewedAt > ABSENCE_NANOS;
    }

    List<Integer> counted(DirectoryEntry range) {
        return Objects.requireNonNullElse(countedIfKnown(range), List.of());
    }

    /** Whether the node is live, and has yet to tell this leader of all its ranges. */
    boolean owesNews(int node) {
        return members.isLive(node) && !(hasCaughtUpWith(node) && survey.hasAllNewsOf(node));
    }

    /** UNAVAILABLE raises an alarm, so news that is merely on its way is not enough for it. */
    private Availability availability(Cohort range) {
        Word word = freshWord(range);
        long working = range.voters().stream()
                .filter(voter ->
                        members.isLive(voter) && !members.figures(voter).disk().full())
                .filter(voter -> word == null || !word.lagging().contains(voter))
                .count();
        if (2 * working <= range.voters().size()) {
            return Availability.UNAVAILABLE;
        }
        if (word != null) {
            return Availability.AVAILABLE;
        }
        long wordlessNanos = nowNanos() - wordlessSinceNanos(range);
        boolean awaited = range.voters().stream()
                .filter(members::isLive)
                .anyMatch(voter -> wordlessNanos - members.silentNanos(voter) <= ELECTION_NANOS || owesNews(voter));
        return awaited ? Availability.UNKNOWN : Availability.UNAVAILABLE;
    }

    /** How many halves of splits have had the time for an election, and still have no leaseholder to report them. */
    int leaderlessGaps() {
        return (int) gapsSinceNanos.values().stream()
                .filter(sinceNanos -> nowNanos() - sinceNanos > ELECTION_NANOS)
                .count();
    }

    /** Whether the node could hold a replica that counts. */
    boolean isFit(int node) {
        Internal.Condition condition = conditions.get(node);
        return condition != null
                && isCurrent(node)
                && !condition.halting()
                && members.isLive(node)
                && !members.figures(node).disk().full()
                && !isOutOfStep(node);
    }

    /**
     * Whether a voter that would seem to count may be unable to help elect the first leader of a range that is split off
     * now. Every node is live when a term begins, so one that has yet to report is judged by the leaseholder's word.
     */
    boolean mayDoubtNewRanges(DirectoryEntry range, int voter) {
        Internal.Condition condition = conditions.get(voter);
        Word word = freshWord(words.cohortOf(range));
        return members.isLive(voter)
                && !isOutOfStep(voter)
                && (condition == null ? word == null || word.vouchesFor(voter) : condition.doubtsNewRanges());
    }

    boolean isHalting(int node) {
        return conditions.getOrDefault(node, UNSTATED).halting();
    }

    /** Whether the node reports, and yet has for some seconds been of no use to any of its ranges. */
    boolean isOutOfStep(int node) {
        return isOutOfStepFor(node, OUT_OF_STEP);
    }

    /** For placement, a node that stays out of step is as good as dead. */
    Topology topology(Duration deadAfter, LeaseRamp ramp) {
        Set<Integer> standIns = StandIns.toLeaveEmpty(members, directory);
        List<Topology.Node> nodes = members.topology(deadAfter, ramp).all().stream()
                .map(node -> isFit(node.id()) ? node : unfit(node, deadAfter))
                .map(node -> standIns.contains(node.id()) ? node.withoutRoom() : node)
                .toList();
        return new Topology(
                nodes, this::countedIfKnown, id -> !members.get(id).state().mayReturn());
    }

    private Topology.Node unfit(Topology.Node node, Duration deadAfter) {
        boolean leaving = node.leaving() || isOutOfStepFor(node.id(), deadAfter);
        return new Topology.Node(node.id(), node.zone(), node.live(), leaving, false, 0, node.leasesKept());
    }

    private boolean isOutOfStepFor(int node, Duration duration) {
        Long sinceNanos = outOfStepSinceNanos.get(node);
        return sinceNanos != null && nowNanos() - sinceNanos > duration.toNanos();
    }

    /** Call it every {@link #REVIEW_PERIOD}. */
    void review() {
        if (wasAbsent()) {
            returnedAt = clock.getAsLong();
            returnedNanos = nowNanos();
        } else if (nowNanos() - returnedNanos > RETURN_NANOS) {
            returnedAt = 0;
        }
        reviewedAt = clock.getAsLong();
        Set<Key> gaps = directory.gaps();
        gapsSinceNanos.keySet().retainAll(gaps);
        gaps.forEach(start -> gapsSinceNanos.putIfAbsent(start, nowNanos()));
        outOfStepSinceNanos.keySet().removeIf(node -> !members.isLive(node));
        BitSet keepsUp = new BitSet();
        BitSet lags = new BitSet();
        for (LeaseholderReports.Tally tally : words.tallies()) {
            Word word = freshWord(tally.cohort);
            for (int voter : tally.cohort.voters()) {
                if (word != null && word.voters().contains(voter)) {
                    (word.vouchesFor(voter) ? keepsUp : lags).set(voter);
                }
            }
        }
        conditions.forEach((node, condition) -> {
            if (members.isLive(node)) {
                review(node, keepsUp.get(node) && !condition.halting(), lags.get(node) || condition.halting());
            }
        });
    }

    private void review(int node, boolean keepsUp, boolean lags) {
        if (keepsUp) {
            outOfStepSinceNanos.remove(node);
        } else if (lags) {
            outOfStepSinceNanos.putIfAbsent(node, nowNanos());
        } else if (outOfStepSinceNanos.containsKey(node)) {
            // No range is left to speak of it. It gets replicas again once it can be called.
            cluster.call(node, new Internal.FindLeader(), REVIEW_PERIOD)
                    .thenRun(() -> outOfStepSinceNanos.remove(node));
        }
    }

    /** A withdrawal that was heard of while catching up may have happened long before, so it leaves no time. */
    private @Nullable Word freshWord(Cohort cohort) {
        Word word = cohort.word();
        Long sinceNanos = word == null ? null : caughtUpNanos.get(word.leader());
        if (word == null || sinceNanos == null || !members.isLive(word.leader())) {
            return null;
        }
        OptionalLong withdrawn = word.withdrawnNanos();
        return withdrawn.isEmpty()
                        || (withdrawn.getAsLong() - sinceNanos > 0
                                && nowNanos() - withdrawn.getAsLong() < HANDOVER_NANOS)
                ? word
                : null;
    }

    private long wordlessSinceNanos(Cohort cohort) {
        Word last = cohort.word();
        return last == null ? cohort.appearedNanos() : last.withdrawnNanos().orElse(nowNanos() - 2 * ELECTION_NANOS);
    }

    private long nowNanos() {
        return cluster.loop().nanoTime();
    }
}
