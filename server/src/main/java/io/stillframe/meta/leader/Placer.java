package io.stillframe.meta.leader;

import io.stillframe.meta.Setting;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.ReportPeriod;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.Move;
import io.stillframe.meta.placement.Planner;
import io.stillframe.meta.placement.PlanningRound;
import io.stillframe.meta.placement.Policy;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows ranges to the planner and runs the moves that it picks, one at a time for each range. Ranges on which there is
 * news come first; the rest are swept at a fixed pace, which bounds the leader's work however many there are.
 */
final class Placer {
    static final Duration IDLE_PAUSE = Duration.ofMillis(250);

    private static final Logger LOG = LoggerFactory.getLogger(Placer.class);

    private static final int SWEPT_PER_SECOND = 10_000;
    private static final int SWEPT_PER_SECOND_MIN = 250;
    private static final int SECONDS_PER_PASS_AT_REST = 30;
    private static final int NEWS_PER_ROUND = 1_000;
    private static final int RUNNING_MAX = 512;
    private static final Duration REST_AFTER_MOVE = Duration.ofSeconds(10);
    private static final Duration REST_AFTER_OPERATOR = Duration.ofMinutes(10);
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);
    private static final long BUSY_PAUSE_NANOS = 25_000_000;
    private static final long BUSY_PAUSE_NANOS_PER_NODE = 250_000;

    private final Loop loop;
    private final DirectoryStore catalog;
    private final Directory directory;
    private final Members members;
    private final Fitness fitness;
    private final Operations operations;
    private final Supplier<Settings> settings;
    private final BooleanSupplier leading;
    private final Planner planner;
    private final MoveBudget budget = new MoveBudget();
    private final LeaseRamp ramp = new LeaseRamp();
    private final SequencedSet<Long> news = new LinkedHashSet<>();
    private final Map<Long, Running> running = new LinkedHashMap<>();
    private final Map<Long, Rest> resting = new HashMap<>();
    private Key sweepAt = Key.EMPTY;
    private long lastRoundNanos;
    private long lastBusyNanos;
    private long nextRampNanos;
    private int balanceHolds;
    private boolean planningSoon;

    private record Running(Move move, boolean commanded, CompletableFuture<Void> done) {
        void end(String reason) {
            done.completeExceptionally(new StillframeException(ErrorCode.ERR, reason));
        }
    }

    /** A rest always holds off balancing; a complete one also holds off splits and repairs. */
    private record Rest(long untilNanos, boolean complete) {}

    Placer(
            Loop loop,
            DirectoryStore catalog,
            Members members,
            Fitness fitness,
            Operations operations,
            Supplier<Settings> settings,
            BooleanSupplier leading) {
        this.leading = leading;
        this.loop = loop;
        this.catalog = catalog;
        this.directory = catalog.directory();
        this.members = members;
        this.fitness = fitness;
        this.operations = operations;
        this.settings = settings;
        planner = new Planner(directory);
        lastRoundNanos = loop.nanoTime();
        lastBusyNanos = lastRoundNanos;
        nextRampNanos = lastRoundNanos;
        catalog.onNews(rangeId -> {
            news.add(rangeId);
            planSoon();
        });
    }

    /** Call this every {@link #IDLE_PAUSE}. While there is work, the placer adds rounds in between. */
    void tick() {
        long elapsedNanos = Math.min(loop.nanoTime() - lastRoundNanos, IDLE_PAUSE.toNanos());
        lastRoundNanos = loop.nanoTime();
        reviewRampIfDue();
        planRound((int) (elapsedNanos * sweptPerSecond() / 1_000_000_000));
        if (!running.isEmpty() || !news.isEmpty()) {
            planSoon();
        }
    }

    private void reviewRampIfDue() {
        if (loop.nanoTime() - nextRampNanos >= 0) {
            nextRampNanos = loop.nanoTime() + ReportPeriod.nanos(members.all().size());
            ramp.review(members.applyDelays(), node -> directory.holdings(node).leases());
        }
    }

    /** A round's cost grows with the number of nodes, so a larger cluster waits longer, or for the next tick. */
    private void planSoon() {
        long pauseNanos = Math.max(BUSY_PAUSE_NANOS, members.all().size() * BUSY_PAUSE_NANOS_PER_NODE);
        if (!planningSoon && pauseNanos < IDLE_PAUSE.toNanos()) {
            planningSoon = true;
            loop.schedule(Duration.ofNanos(pauseNanos), () -> {
                planningSoon = false;
                if (leading.getAsBoolean()) {
                    tick();
                }
            });
        }
    }

    private int sweptPerSecond() {
        boolean atRest = running.isEmpty() && loop.nanoTime() - lastBusyNanos > REST_AFTER_MOVE.toNanos();
        return atRest
                ? Math.clamp(directory.size() / SECONDS_PER_PASS_AT_REST, SWEPT_PER_SECOND_MIN, SWEPT_PER_SECOND)
                : SWEPT_PER_SECOND;
    }

    /** Whether nothing has moved for long enough that every range with news has been looked at. */
    boolean isQuietSince(long sinceNanos) {
        long quietNanos = loop.nanoTime() - Math.max(sinceNanos, lastBusyNanos);
        return catalog.isLoaded() && running.isEmpty() && quietNanos > 2 * IDLE_PAUSE.toNanos();
    }

    /** Makes no move for balance until the work ends, as the counts are misleading while it is half done. */
    CompletableFuture<Void> holdBalanceDuring(CompletableFuture<Void> work) {
        balanceHolds++;
        return work.whenComplete((_, _) -> balanceHolds--);
    }

    /** Runs an operator's move in place of any other, and keeps balancing from undoing it for a while. */
    CompletableFuture<Void> command(DirectoryEntry state, Move move) {
        involved(state, move).forEach(this::standAside);
        return start(state, move, true, () -> {}, REST_AFTER_OPERATOR);
    }

    /** Ends any move of the range, and starts none for balance for a while. */
    private void standAside(long rangeId) {
        Running current = running.get(rangeId);
        if (current != null) {
            current.end("another command has taken over range " + rangeId);
        }
        rest(rangeId, REST_AFTER_OPERATOR, false);
    }

    private void planRound(int sweepCount) {
        Settings now = settings.get();
        Policy policy = new Policy(
                now.get(Setting.REPLICATION_FACTOR),
                now.get(Setting.RANGE_MAX_SIZE),
                RangeSizes.mergedBelow(now),
                now.get(Setting.RANGE_MERGE_AFTER),
                now.get(Setting.BALANCE) && balanceHolds == 0);
        PlanningRound round =
                planner.round(fitness.topology(now.get(Setting.DEAD_AFTER), ramp), policy, loop.nanoTime());
        for (long id : List.copyOf(running.keySet())) {
            review(id, round);
        }
        resting.values().removeIf(rest -> rest.untilNanos() - loop.nanoTime() < 0);
        consider(directory.metaGroup(), round);
        for (int i = 0; i < NEWS_PER_ROUND && !news.isEmpty(); i++) {
            consider(directory.get(news.removeFirst()), round);
        }
        sweep(Math.max(1, sweepCount)).forEach(state -> consider(state, round));
    }

    /** The next ranges in turn. */
    private List<DirectoryEntry> sweep(int count) {
        List<DirectoryEntry> swept = directory.page(sweepAt, count);
        sweepAt = swept.isEmpty() ? Key.EMPTY : swept.getLast().span().end();
        return swept;
    }

    /** Counts on a running move, or ends it so that a better one can be planned. */
    private void review(long rangeId, PlanningRound round) {
        Running current = running.get(rangeId);
        DirectoryEntry state = directory.get(rangeId);
        if (current == null || state == null) {
            return;
        }
        if (round.isOutdated(state, current.move())) {
            current.end("range " + rangeId + " was moving to a node that is now leaving");
        } else if (!current.commanded() && round.isUnwelcome(state, current.move())) {
            // Such moves would wait, and all land on the node in the moment that it came back.
            current.end("range " + rangeId + " was moving its lease to a node that is not ready for it");
        } else if (!current.commanded() && round.lowersSpread(state, current.move())) {
            current.end("range " + rangeId + " was moving to nodes that are now worse spread over zones than its own");
        } else {
            round.expect(state, current.move());
        }
    }

    private void consider(@Nullable DirectoryEntry state, PlanningRound round) {
        if (state == null || running.size() >= RUNNING_MAX || running.containsKey(state.id())) {
            return;
        }
        Rest rest = resting.get(state.id());
        Move move = rest != null && rest.complete() ? null : round.plan(state, rest != null);
        if (move == null || involved(state, move).stream().anyMatch(running::containsKey)) {
            return;
        }
        // What this node heard before it led may be old. A split at a stale key does no harm.
        if (!fitness.hasCaughtUpWith(state.leader()) || !(catalog.isLoaded() || move instanceof Move.Split)) {
            return;
        }
        Runnable giveBack = budget.take(state, move);
        if (giveBack != null) {
            LOG.debug("Range {} {}: {}", state.id(), state.voters(), move);
            round.expect(state, move);
            // The rest lets a range's load be measured anew, so an idle one needs none.
            boolean rests = !(move instanceof Move.Split) && state.figures().load() > 0;
            start(state, move, false, giveBack, rests ? REST_AFTER_MOVE : Duration.ZERO);
        }
    }

    /** A merge also needs the left-hand range to stay where it is. */
    private List<Long> involved(DirectoryEntry state, Move move) {
        DirectoryEntry left =
                move instanceof Move.MergeLeft ? directory.endingAt(state.span().start()) : null;
        return left == null ? List.of(state.id()) : List.of(state.id(), left.id());
    }

    private CompletableFuture<Void> start(
            DirectoryEntry state, Move move, boolean commanded, Runnable giveBack, Duration restAfter) {
        CompletableFuture<Void> done = operations.run(state, move);
        List<Long> ids = involved(state, move);
        ids.forEach(id -> running.put(id, new Running(move, commanded, done)));
        return done.whenComplete((_, failure) -> {
            ids.forEach(running::remove);
            giveBack.run();
            lastBusyNanos = loop.nanoTime();
            rest(state.id(), failure == null ? restAfter : REST_AFTER_FAILURE, failure != null);
            if (failure != null) {
                LOG.debug("Range {} gave up {}: {}", state.id(), move, Futures.messageOf(failure));
            }
        });
    }

    /** A rest is never cut short by a later one. */
    private void rest(long rangeId, Duration duration, boolean complete) {
        Rest next = new Rest(loop.nanoTime() + duration.toNanos(), complete);
        resting.merge(rangeId, next, (old, _) -> old.untilNanos() - next.untilNanos() > 0 ? old : next);
    }
}
