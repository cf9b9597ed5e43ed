package io.stillframe.meta.leader;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.RangeFigures;
import io.stillframe.meta.placement.Topology;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one answer to whether a replica counts. It does only if its leaseholder has said in this term that it has data,
 * keeps up and is not in doubt, and its own node reports that it is sound and can go on. Unknown means no.
 *
 * <p>A leaseholder reports only changes. So its word holds until it takes that back, restarts or falls silent.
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
    private static final Internal.Condition UNSTATED = new Internal.Condition(0, 0, false, List.of(), Set.of(), false);

    private record Word(Route route, List<Integer> lagging, long givenNanos, OptionalLong withdrawnNanos) {
        boolean vouchesFor(int node) {
            return route.range().voters().contains(node) && !lagging.contains(node);
        }
    }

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
    private final Map<Long, Word> words = new HashMap<>();
    private final Map<Integer, Internal.Condition> conditions = new HashMap<>();
    private final Map<Integer, Hearing> hearings = new HashMap<>();
    private final Map<Integer, Long> restartedNanos = new HashMap<>();
    private final Map<Integer, Long> reportedAt = new HashMap<>();
    private final Map<Integer, Long> outOfStepSinceNanos = new HashMap<>();
    private final Map<Key, Long> gapsSinceNanos = new HashMap<>();
    private long reviewedAt;
    private long returnedAt;
    private long returnedNanos;

    /** The clock gives cluster time, which unlike the loop's goes on while the machine is suspended. */
    Fitness(Cluster cluster, Directory directory, Members members, LongSupplier clock) {
        this.cluster = cluster;
        this.directory = directory;
        this.members = members;
        this.clock = clock;
        reviewedAt = clock.getAsLong();
    }

    void hear(Internal.Report report) {
        int node = report.node();
        Internal.Condition condition = report.condition();
        Internal.Condition before = conditions.get(node);
        if (before != null && before.run() != condition.run()) {
            restartedNanos.put(node, nowNanos());
        } else if (before != null && before.number() > condition.number()) {
            return;
        }
        conditions.put(node, condition);
        reportedAt.put(node, report.clock());
        Internal.ReportRanges ranges = report.ranges();
        Hearing hearing = hearings.get(node);
        if (hearing == null || !hearing.isContinuedBy(ranges)) {
            directory.holdings(node).rangeIds().forEach(rangeId -> withdraw(rangeId, node));
            hearing = new Hearing(ranges);
            hearings.put(node, hearing);
        }
        hearing.take(ranges.stretch());
        condition.unled().forEach(rangeId -> withdraw(rangeId, node));
        for (Internal.RangeReport range : report.changed()) {
            RangeFigures figures = range.figures();
            List<Integer> lagging = report.condition() == null && figures != null ? figures.lagging() : range.lagging();
            Word known = words.get(range.route().range().id());
            if (lagging != null
                    && (known == null || known.route().term() <= range.route().term())) {
                words.put(
                        range.route().range().id(), new Word(range.route(), lagging, nowNanos(), OptionalLong.empty()));
            }
        }
    }

    /** The voters that count, or null if no leaseholder answers for the range. */
    private @Nullable List<Integer> countedIfKnown(DirectoryEntry range) {
        Word word = freshWord(range.id());
        return word == null || !isCurrent(word.route().leader())
                ? null
                : range.voters().stream()
                        .filter(voter -> word.vouchesFor(voter) && isFit(voter) && !hasOutlived(voter, word))
                        .filter(voter -> !conditions
                                .getOrDefault(voter, UNSTATED)
                                .damaged()
                                .contains(range.id()))
                        .toList();
    }

    /** A word that was withdrawn is not kept up to date, so it says nothing of a later run of the node. */
    private boolean hasOutlived(int node, Word word) {
        Long restarted = restartedNanos.get(node);
        return word.withdrawnNanos().isPresent() && restarted != null && restarted - word.givenNanos() > 0;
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

    long heardThrough(int node) {
        Hearing hearing = hearings.get(node);
        return hearing == null ? 0 : hearing.through();
    }

    /** Whether the node is live, and has yet to tell this leader of all its ranges. */
    boolean owesNews(int node) {
        Hearing hearing = hearings.get(node);
        return members.isLive(node) && (hearing == null || !hearing.isComplete());
    }

    /** UNAVAILABLE raises an alarm, so news that is merely on its way is not enough for it. */
    Availability availability(DirectoryEntry range) {
        Word word = freshWord(range.id());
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
        boolean awaited = nowNanos() - wordlessSinceNanos(range) <= ELECTION_NANOS
                || range.voters().stream().anyMatch(this::owesNews);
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
        Word word = freshWord(range.id());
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
        List<Topology.Node> nodes = members.topology(deadAfter, ramp).all().stream()
                .map(node -> isFit(node.id()) ? node : unfit(node, deadAfter))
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
        words.keySet().removeIf(rangeId -> directory.get(rangeId) == null);
        List<Key> gaps = directory.gaps();
        gapsSinceNanos.keySet().retainAll(new HashSet<>(gaps));
        gaps.forEach(start -> gapsSinceNanos.putIfAbsent(start, nowNanos()));
        outOfStepSinceNanos.keySet().removeIf(node -> !members.isLive(node));
        conditions.forEach((node, condition) -> {
            if (members.isLive(node)) {
                review(node, condition);
            }
        });
    }

    private void review(int node, Internal.Condition condition) {
        boolean lags = false;
        for (long rangeId : directory.holdings(node).rangeIds()) {
            Word word = freshWord(rangeId);
            if (word != null && word.vouchesFor(node) && !condition.halting()) {
                outOfStepSinceNanos.remove(node);
                return;
            }
            lags |= word != null && word.route().range().voters().contains(node);
        }
        if (lags || condition.halting()) {
            outOfStepSinceNanos.putIfAbsent(node, nowNanos());
        } else if (outOfStepSinceNanos.containsKey(node)) {
            // No range is left to speak of it. It gets replicas again once it can be called.
            cluster.call(node, new Internal.FindLeader(), REVIEW_PERIOD)
                    .thenRun(() -> outOfStepSinceNanos.remove(node));
        }
    }

    private @Nullable Word freshWord(long rangeId) {
        Word word = words.get(rangeId);
        boolean fresh = word != null
                && members.isLive(word.route().leader())
                && nowNanos() - word.withdrawnNanos().orElse(nowNanos()) < HANDOVER_NANOS;
        return fresh ? word : null;
    }

    private long wordlessSinceNanos(DirectoryEntry range) {
        Word last = words.get(range.id());
        return last == null ? range.settledSinceNanos() : last.withdrawnNanos().orElse(nowNanos() - 2 * ELECTION_NANOS);
    }

    private void withdraw(long rangeId, int leader) {
        Word word = words.get(rangeId);
        if (word != null
                && word.route().leader() == leader
                && word.withdrawnNanos().isEmpty()) {
            words.put(rangeId, new Word(word.route(), word.lagging(), word.givenNanos(), OptionalLong.of(nowNanos())));
        }
    }

    private long nowNanos() {
        return cluster.loop().nanoTime();
    }
}
