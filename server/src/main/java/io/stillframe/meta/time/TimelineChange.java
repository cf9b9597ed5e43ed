package io.stillframe.meta.time;

import io.stillframe.environment.Feature;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Roster;
import io.stillframe.meta.time.TimeCalls.BindTimeline;
import io.stillframe.meta.time.TimeCalls.EstablishTimeline;
import io.stillframe.meta.time.TimeCalls.JoinDraft;
import io.stillframe.meta.time.TimeCalls.JoinTimeline;
import io.stillframe.meta.time.TimeCalls.MeasureDraft;
import io.stillframe.meta.time.TimeCalls.MeasureTimeline;
import io.stillframe.meta.time.TimeCalls.SurveyTime;
import io.stillframe.meta.time.TimeCalls.Surveyed;
import io.stillframe.meta.time.TimeCalls.WallLead;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.clock.Charter;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to replace the cluster's timeline. Any node may make one at any time, and may stop at any step. It needs no
 * metadata group, and where the old timeline still works no write waits for it.
 *
 * <p>The new timeline is established once no node can take a write without knowing of it. That is so if all nodes are
 * bound, or a majority of every range's voters: each names the timeline in every frame, also after a restart, and a lease
 * needs frames from one of them. Otherwise the silent nodes could be serving some range on their own, and the only proof
 * left is that their bounds have grown too wide to write by. See journal/cluster-clock.md.
 *
 * <p>A call may reach a copy of a node's disk while the original holds the leases, or the other way round. So an answer
 * counts only if every peer that has promises with that node has them with the process that answered. And a copy
 * says truly that it has no clock while its original still has, so the wait ends only if no copies could matter.
 */
final class TimelineChange {
    private static final Logger LOG = LoggerFactory.getLogger(TimelineChange.class);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT_PER_NODE = Duration.ofMillis(2);

    /** Longer than the calls before a draft can take. */
    private static final Duration STALENESS_MAX = Duration.ofSeconds(15);

    /** The tenth is for timers that run fast. */
    private static final long LEASES_END_NANOS = TimelinePort.LEASE_LENGTH.toNanos() * 11 / 10;

    /** A lease can show company until it ends. */
    private static final Duration COMPANY_ENDS = ClusterClock.COMPANY_LASTS
            .plus(TimelinePort.LEASE_LENGTH)
            .multipliedBy(11)
            .dividedBy(10);

    /** How far the time that a node has saved can be behind the stamps of a node that it kept company. */
    private static final Duration UNSAVED_TIME = Timekeeper.TIME_SAVE.plus(ClusterClock.WIDTH_MAX.multipliedBy(4));

    private static final Duration PROOF_PAUSE = Duration.ofMillis(100);

    private final Cluster cluster;
    private final Roster roster;
    private final RandomGenerator random;
    private final Predicate<TimeSurvey> outlivedHoldover;
    private final LongPredicate hasRival;
    private final Credit credit;
    private final List<Integer> nodes;
    private final List<Integer> dead;
    private final List<Integer> lost;
    private final int highestNodeId;

    /**
     * Prepares an attempt.
     *
     * @param dead see {@link TimeSurvey#dead}
     * @param lost the nodes that an operator says are gone for good
     * @param outlivedHoldover whether every timeline in a survey has long stopped; asked when there is no other proof
     * @param hasRival whether this node has lately been asked to measure any timeline but the given one
     */
    TimelineChange(
            Cluster cluster,
            Roster roster,
            List<Integer> dead,
            List<Integer> lost,
            RandomGenerator random,
            Predicate<TimeSurvey> outlivedHoldover,
            LongPredicate hasRival,
            Credit credit) {
        this.cluster = cluster;
        this.roster = roster;
        this.random = random;
        this.outlivedHoldover = outlivedHoldover;
        this.hasRival = hasRival;
        this.credit = credit;
        this.nodes = roster.nodes();
        this.dead = dead;
        this.lost = lost;
        this.highestNodeId = roster.highestId();
    }

    /** Completes when a change is made, or is found to be needless, with whether that {@linkplain TimeSurvey#settlesTime settles the time}. */
    CompletableFuture<Boolean> run() {
        return survey(nodes, new SurveyTime(List.of(), false)).thenCompose(first -> {
            if (!first.needsNewTimeline() && first.jumpNanos() == 0) {
                return closeWayBackIfLagging(first).thenApply(_ -> first.settlesTime());
            }
            // A timeline that binds and is never established would only be a burden, so the proof is tried out first.
            TimeSurvey counted = counted(first);
            require(
                    !counted.holdsOutageBack()
                            || cluster.has(Feature.OUTAGE_PROBATION)
                            || lost.containsAll(counted.silent()),
                    "nothing confirms how long the cluster was off, and nodes " + counted.silent()
                            + " do not answer and may run the previous release. Start them, and run `stillframe node lost ID` for any that is gone for good");
            return prove(counted, counted, 0)
                    .thenCompose(before -> closeWayBackIfLagging(before)
                            .thenCompose(_ -> replace(before))
                            .thenApply(_ -> before.settlesTime()));
        });
    }

    /** The previous release would serve by the lagging time, so until that ends no node may go back to it. */
    private CompletableFuture<Void> closeWayBackIfLagging(TimeSurvey survey) {
        if (cluster.has(Feature.OUTAGE_PROBATION) || !survey.holdsOutageBack()) {
            return CompletableFuture.allOf();
        }
        return askAll(survey.answering(), new SurveyTime(List.of(), false, true))
                .thenAccept(answers -> {
                    List<Integer> unmarked = survey.answering().stream()
                            .filter(node -> !isMarked(answers.get(node)))
                            .toList();
                    require(
                            unmarked.isEmpty(),
                            "nodes " + unmarked + " have not saved that the outage is on probation");
                });
    }

    private static boolean isMarked(@Nullable Surveyed answer) {
        return answer != null && answer.release() >= Feature.OUTAGE_PROBATION.release() && !answer.vouchesForTime();
    }

    private CompletableFuture<Void> replace(TimeSurvey before) {
        List<Charter> old = before.binding();
        long count = old.isEmpty() ? 0 : old.getLast().id() >> Charter.RANDOM_ID_BITS;
        // Of two at once the higher id stays. If that were a provisional one, the other would make its time final.
        long id = ((count + 1) << Charter.RANDOM_ID_BITS)
                + (before.settlesTime() ? Charter.SETTLED : 0)
                + random.nextLong(1, Charter.SETTLED);
        Charter charter = new Charter(
                id,
                before.chooseMembers(
                        node -> Objects.requireNonNull(roster.member(node)).zone()));
        giveWayToRivals(charter, before);
        return setMembersClocks(charter, before)
                .thenCompose(_ -> askAll(before.answering(), new MeasureTimeline(charter)))
                .thenCompose(measured -> {
                    require(measured.size() > before.answering().size() / 2, "too few nodes could measure it");
                    // Readings go to a node's address. A process that gets none may be a twin of the node that is
                    // there, which would be counted as bound without ever having been asked.
                    require(
                            measured.containsKey(cluster.nodeId()),
                            "no readings of their clocks reach this process. Check that its address leads here, and"
                                    + " not to a copy of its disk");
                    giveWayToRivals(charter, before);
                    return survey(before.answering(), new BindTimeline(charter)).thenApply(this::counted);
                })
                .thenCompose(bound -> {
                    long boundNanos = cluster.loop().nanoTime();
                    // A lease may have been revoked. It then shows only that nobody else led when it was last renewed.
                    long renewalNanos = bound.silent().isEmpty() ? 0 : LEASES_END_NANOS;
                    return holdTurnUntil(bound, boundNanos + Math.max(renewalNanos, shownAheadNanos(before)))
                            .thenCompose(_ -> outlastCompany(bound, before, boundNanos));
                })
                .thenCompose(after -> {
                    LOG.info("Cluster time is now kept by nodes {}", charter.members());
                    return askAll(
                            after.answering(),
                            new EstablishTimeline(charter, after.highestTimestamp(), !before.settlesTime()));
                })
                .thenAccept(_ -> {});
    }

    /**
     * If two attempts that rest on the holdover both bind, both fail, and their timelines must be outlived too. Each has
     * the other's node measure its timeline before it looks here, so at least one gives way while that costs nothing.
     */
    private void giveWayToRivals(Charter charter, TimeSurvey before) {
        boolean restsOnHoldover =
                !before.silent().isEmpty() && !before.coversKeyspace() && !before.canOutlastTheSilent();
        require(!restsOnHoldover || !hasRival.test(charter.id()), "another attempt has just been made");
    }

    /**
     * A time that is sent to the members is stale on arrival, by a different amount at each. So it only starts a draft,
     * which never binds. The members measure that, and start their real clocks from it, together and up to date.
     */
    private CompletableFuture<?> setMembersClocks(Charter charter, TimeSurvey before) {
        Charter draft = new Charter(charter.id() - 1, charter.members());
        long jumpNanos = before.jumpNanos();
        long startTime = before.highestTimestamp() + jumpNanos;
        boolean byWallClocks =
                (before.isColdStart() || jumpNanos > 0) && before.wallClocksShow(charter.members(), startTime);
        long leadNanosMax = byWallClocks ? STALENESS_MAX.toNanos() : 0;
        return askAll(draft.members(), new JoinDraft(draft, startTime))
                .thenCompose(_ -> askAll(draft.members(), new MeasureDraft(draft)))
                .thenCompose(leads -> {
                    long lead = leads.values().stream()
                            .mapToLong(WallLead::nanos)
                            .sorted()
                            .skip(leads.size() / 2)
                            .findFirst()
                            .orElse(0);
                    return askAll(
                            charter.members(),
                            new JoinTimeline(charter, draft.id(), Math.clamp(lead, 0, leadNanosMax)));
                });
    }

    /**
     * How far beyond the new timeline's start a client may have been shown the time, before all clocks were lost. It must run
     * past that. Starting it there would put it ahead of right wall clocks, and expire keys early.
     */
    private long shownAheadNanos(TimeSurvey before) {
        if (before.binding().isEmpty() || !before.isColdStart()) {
            return 0;
        }
        // That the upgrade has ended is not enough, since it may have ended after the clocks were lost.
        OptionalLong oldTimesEnd = before.oldTimesEnd();
        long unloggedNanos = oldTimesEnd.isPresent()
                ? Math.max(ClusterClock.UNLOGGED_MAX.toNanos(), oldTimesEnd.getAsLong() - before.highestTimestamp())
                : UNSAVED_TIME.toNanos();
        return Math.max(0, unloggedNanos - before.jumpNanos());
    }

    /** The questions keep the other nodes from beginning a change of their own. */
    private CompletableFuture<Void> holdTurnUntil(TimeSurvey bound, long untilNanos) {
        if (cluster.loop().nanoTime() - untilNanos >= 0) {
            return CompletableFuture.allOf();
        }
        return Futures.delay(cluster.loop(), PROOF_PAUSE)
                .thenCompose(_ -> askAll(bound.answering(), new SurveyTime(List.of(), false)))
                .thenCompose(_ -> holdTurnUntil(bound, untilNanos));
    }

    /**
     * Repeats the proof until a silent node has stopped, and the new timeline has passed all that it can have stamped.
     * The questions also keep the other nodes from beginning a change of their own.
     */
    private CompletableFuture<TimeSurvey> outlastCompany(TimeSurvey bound, TimeSurvey before, long boundNanos) {
        long waitNanos = COMPANY_ENDS.toNanos() + Math.max(0, UNSAVED_TIME.toNanos() - before.jumpNanos());
        boolean isOver = cluster.loop().nanoTime() - boundNanos > waitNanos;
        return prove(bound, before, 1).thenCompose(after -> {
            if (isOver || !before.canOutlastTheSilent() || after.coversKeyspace()) {
                return CompletableFuture.completedFuture(after);
            }
            return Futures.delay(cluster.loop(), PROOF_PAUSE.plus(CALL_TIMEOUT_PER_NODE.multipliedBy(roster.size())))
                    .thenCompose(_ -> outlastCompany(bound, before, boundNanos));
        });
    }

    /** Shows that the nodes which did not answer cannot take writes by themselves. Gives the newest answers. */
    private CompletableFuture<TimeSurvey> prove(TimeSurvey answered, TimeSurvey before, int ownTimelines) {
        List<Integer> silent = answered.silent();
        if (silent.isEmpty()) {
            return CompletableFuture.completedFuture(answered);
        }
        return survey(answered.answering(), new SurveyTime(silent, false))
                .thenApply(this::counted)
                .thenApply(again -> {
                    require(again.silent().equals(silent), "a node stopped answering");
                    require(again.answerers().equals(answered.answerers()), "another process answers for a node");
                    require(
                            again.coversKeyspace()
                                    || (silent.size() == 1
                                            && (ownTimelines == 0 ? again : before).canOutlastTheSilent())
                                    || hasExpired(before, again, ownTimelines),
                            "nodes " + silent
                                    + " do not answer, and may be serving some range by themselves. Start them, and run `stillframe node lost ID` for any that is gone for good");
                    return again;
                });
    }

    /** Only this attempt's own timeline may have been added. Of two such attempts, one sees the other at an old member. */
    private boolean hasExpired(TimeSurvey before, TimeSurvey again, int ownTimelines) {
        List<Charter> old = before.binding();
        return outlivedHoldover.test(before)
                && old.stream().allMatch(again::seemsStopped)
                && (old.stream().allMatch(again::hasSurelyStopped) || lost.containsAll(again.silent()))
                && again.binding().size() <= old.size() + ownTimelines;
    }

    /** The answers that surely speak for their nodes' leases. */
    private TimeSurvey counted(TimeSurvey survey) {
        require(survey.justStarted().isEmpty(), "nodes " + survey.justStarted() + " have only just started");
        TimeSurvey counted = survey.withoutStandIns();
        require(counted.answers().containsKey(cluster.nodeId()), "peers deal with another process as this node");
        return counted;
    }

    private CompletableFuture<TimeSurvey> survey(List<Integer> asked, Call<Surveyed> call) {
        return askAll(asked, call).thenApply(answers -> {
            require(answers.containsKey(cluster.nodeId()), "this node is too busy");
            TimeSurvey survey = new TimeSurvey(nodes, dead, credit, answers);
            require(survey.highestNodeId() <= highestNodeId, "this node does not know all nodes yet");
            return survey;
        });
    }

    /** The answers that came in time. */
    private <R> CompletableFuture<NavigableMap<Integer, R>> askAll(List<Integer> asked, Call<R> call) {
        Duration timeout = CALL_TIMEOUT.plus(CALL_TIMEOUT_PER_NODE.multipliedBy(roster.size()));
        NavigableMap<Integer, R> answers = new TreeMap<>();
        return CompletableFuture.allOf(asked.stream()
                        .map(node -> cluster.call(node, call, timeout)
                                .thenAccept(answer -> answers.put(node, answer))
                                .exceptionally(_ -> null))
                        .toArray(CompletableFuture[]::new))
                .thenApply(_ -> answers);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, otherwise);
        }
    }
}
