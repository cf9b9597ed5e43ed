package io.stillframe.meta.leader;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.Directory;
import io.stillframe.meta.placement.DirectoryEntry;
import io.stillframe.meta.placement.Move;
import io.stillframe.meta.placement.Repairs;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.RangeChange;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Carries out splits, merges and moves. Each looks at the directory, asks the range's leader for the next step, and
 * looks again, so it needs no memory of its own and rides out leader changes. One that is abandoned half-way leaves a
 * sound range, perhaps with a replica too many, which placement tidies up.
 */
final class Operations {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration PAUSE = Duration.ofMillis(25);
    /** How long a move waits for a node that it needs: enough for an election or a restart. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration QUICK_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration COPY_TIMEOUT = Duration.ofHours(1);

    /** Splits run in parallel for this many halvings, and one after another below that. */
    private static final int PARALLEL_HALVINGS = 7;

    private final Cluster cluster;
    private final DirectoryStore catalog;
    private final Directory directory;
    private final Members members;
    private final Fitness fitness;
    private final AskedReplicas asked;
    private final BooleanSupplier leading;

    /** Unlike {@link #leading}, it is false from the moment that a long pause ends. */
    private final BooleanSupplier holdsLease;

    private final Set<Long> movingLeases = new HashSet<>();

    Operations(
            Cluster cluster,
            DirectoryStore catalog,
            Members members,
            Fitness fitness,
            AskedReplicas asked,
            BooleanSupplier leading,
            BooleanSupplier holdsLease) {
        this.fitness = fitness;
        this.asked = asked;
        this.cluster = cluster;
        this.catalog = catalog;
        this.directory = catalog.directory();
        this.members = members;
        this.leading = leading;
        this.holdsLease = holdsLease;
    }

    /** Splits at the middle key and then in both halves, since one range can make only one split at a time. */
    CompletableFuture<Void> splitAll(List<Key> sortedKeys, boolean pinned) {
        return splitAll(sortedKeys, pinned, PARALLEL_HALVINGS);
    }

    private CompletableFuture<Void> splitAll(List<Key> keys, boolean pinned, int parallelHalvings) {
        if (keys.isEmpty()) {
            return done();
        }
        int middle = keys.size() / 2;
        Supplier<CompletableFuture<Void>> left = () -> splitAll(keys.subList(0, middle), pinned, parallelHalvings - 1);
        Supplier<CompletableFuture<Void>> right =
                () -> splitAll(keys.subList(middle + 1, keys.size()), pinned, parallelHalvings - 1);
        return persist(QUICK_TIMEOUT, () -> true, () -> stepSplit(keys.get(middle), pinned))
                .thenCompose(_ -> parallelHalvings > 0
                        ? CompletableFuture.allOf(left.get(), right.get())
                        : left.get().thenCompose(_ -> right.get()));
    }

    /** Carries out a move. Completing the future from outside ends the move after the present step. */
    CompletableFuture<Void> run(DirectoryEntry state, Move move) {
        long id = state.id();
        return switch (move) {
            case Move.Split(Key key) -> persist(QUICK_TIMEOUT, () -> true, () -> stepSplit(key, false));
            case Move.MoveLease(int node) ->
                persist(QUICK_TIMEOUT, () -> members.isLive(node), () -> stepLease(id, node));
            case Move.Relocate(List<Integer> voters, boolean _) ->
                persist(COPY_TIMEOUT, () -> canReach(id, voters), () -> stepRelocate(id, voters));
            case Move.MergeLeft _ ->
                persist(
                        COPY_TIMEOUT,
                        () -> canMerge(state),
                        () -> stepMerge(id, state.span().start()));
        };
    }

    /** Repeats a step until it succeeds, its future is ended from outside, or it has long been impossible. */
    private CompletableFuture<Void> persist(
            Duration timeout, BooleanSupplier possible, Supplier<CompletableFuture<Void>> step) {
        Loop loop = cluster.loop();
        CompletableFuture<Void> result = new CompletableFuture<>();
        AtomicLong possibleAtNanos = new AtomicLong(loop.nanoTime());
        Predicate<Throwable> worthRetrying = failure -> {
            if (possible.getAsBoolean()) {
                possibleAtNanos.set(loop.nanoTime());
            }
            return Futures.isTransient(failure)
                    && leading.getAsBoolean()
                    && loop.nanoTime() - possibleAtNanos.get() < PATIENCE.toNanos();
        };
        Futures.retry(loop, timeout, PAUSE, worthRetrying, () -> result.isDone() ? done() : step.get())
                .whenComplete(Futures.into(result));
        return result;
    }

    private boolean canReach(long rangeId, List<Integer> voters) {
        DirectoryEntry state = directory.get(rangeId);
        return state == null
                || (members.isLive(state.leader())
                        && voters.stream().allMatch(node -> state.voters().contains(node) || members.isLive(node)));
    }

    /** A merge that waited for a dead node would keep placement from repairing the range. */
    private boolean canMerge(DirectoryEntry right) {
        DirectoryEntry left = directory.endingAt(right.span().start());
        return left == null || (allLive(left.range().members()) && canReach(right.id(), left.voters()));
    }

    private boolean allLive(List<Integer> nodes) {
        return nodes.stream().allMatch(members::isLive);
    }

    private CompletableFuture<Void> stepSplit(Key key, boolean pinned) {
        DirectoryEntry state = directory.at(key);
        if (state == null) {
            return notYet("the directory does not know the range of " + key);
        }
        if (isSplitAt(key, pinned)) {
            return catalog.isLoaded() || fitness.hasStandingWord(state)
                    ? done()
                    : notYet("the boundary at " + key + " may have been merged away");
        }
        if (state.voters().stream().anyMatch(voter -> fitness.mayDoubtNewRanges(state, voter))) {
            return notYet("a node of range " + state.id() + " has only just started, or has yet to report");
        }
        return catalog.newRangeId()
                .thenCompose(id -> change(state, new RangeChange.Split(key, id, pinned)))
                .thenCompose(_ -> isSplitAt(key, pinned) ? done() : stepSplit(key, pinned));
    }

    private boolean isSplitAt(Key key, boolean pinned) {
        DirectoryEntry state = directory.at(key);
        return state != null
                && state.span().start().equals(key)
                && (state.range().pinned() || !pinned);
    }

    private CompletableFuture<Void> stepLease(long rangeId, int node) {
        DirectoryEntry state = existing(rangeId);
        // A move that was ended has its last step still under way, which could undo this one.
        if (movingLeases.contains(rangeId)) {
            return notYet("the lease of range " + rangeId + " is already moving");
        }
        if (state.leader() == node) {
            return done();
        }
        movingLeases.add(rangeId);
        return change(state, new RangeChange.MoveLease(node))
                .whenComplete((_, _) -> movingLeases.remove(rangeId))
                .thenCompose(_ -> stepLease(rangeId, node));
    }

    /** The right range follows the left one wherever placement takes that, so the two never fight over it. */
    private CompletableFuture<Void> stepMerge(long rightId, Key boundary) {
        DirectoryEntry left = directory.endingAt(boundary);
        DirectoryEntry right = directory.at(boundary);
        // Another id means that the merge happened, even if the boundary has since been made again.
        if (right != null && right.id() != rightId) {
            return done();
        }
        if (left == null || right == null) {
            return notYet("the directory does not know both ranges at " + boundary);
        }
        if (!allLive(left.range().members())) {
            return notYet("a merge needs every replica of range " + left.id() + " to be up");
        }
        if (left.voters().size() < Math.min(right.voters().size(), Repairs.VOTERS_MIN)) {
            // Waiting would keep placement from giving it more.
            return Futures.failed(
                    ErrorCode.ERR, "range " + left.id() + " has too few replicas to merge; try again later");
        }
        return stepRelocate(rightId, left.voters())
                .thenCompose(_ -> change(left, new RangeChange.Merge(boundary)))
                .thenCompose(_ -> stepMerge(rightId, boundary));
    }

    /**
     * Adds a voter before it removes one, so that the range never has fewer copies than it should. It adds in the
     * emptiest zone and removes in the fullest, so that no stage is spread worse than both the first and the last.
     */
    private CompletableFuture<Void> stepRelocate(long rangeId, List<Integer> target) {
        DirectoryEntry state = existing(rangeId);
        List<Integer> learners = state.range().learners();
        List<Integer> missing = without(target, state.range().members());
        List<Integer> surplus = without(state.voters(), target);
        List<Integer> strayLearners = without(learners, target);
        int votersMin = Math.max(target.size(), Repairs.VOTERS_MIN);
        RangeChange next;
        if (!strayLearners.isEmpty()) {
            // It may have become a voter, and taken another's place, since the directory last heard of it.
            next = new RangeChange.RemoveReplica(strayLearners.getFirst(), votersMin);
        } else if (!learners.isEmpty()) {
            return notYet("node " + learners.getFirst() + " is still receiving range " + rangeId);
        } else if (state.voters().size() > votersMin) {
            next = shed(state, surplus, target, votersMin);
        } else if (!missing.isEmpty()) {
            int newcomer =
                    Collections.min(missing, Comparator.comparingLong(node -> members.inZoneOf(node, state.voters())));
            if (members.get(newcomer).state() == NodeStatus.State.DRAINING && asked.heldOrComing(newcomer) == 0) {
                return Futures.failed(ErrorCode.ERR, "range " + rangeId + " was moving to a node that is now drained");
            }
            next = new RangeChange.AddReplica(newcomer);
        } else {
            return done();
        }
        return change(state, next).thenCompose(_ -> notYet("range " + rangeId + " is still moving"));
    }

    /** Removes a voter that does not count if it can, and the leader last, once its lease has moved. */
    private RangeChange shed(DirectoryEntry state, List<Integer> surplus, List<Integer> target, int votersMin) {
        // Zones decide only while a copy is still to come. Otherwise all that are surplus go within moments.
        boolean copyFollows = !state.voters().containsAll(target);
        int leaver = Collections.min(
                surplus,
                Comparator.<Integer, Boolean>comparing(node -> !members.isLost(node))
                        .thenComparingLong(node -> copyFollows ? -members.inZoneOf(node, state.voters()) : 0)
                        .thenComparing(members::isLive)
                        .thenComparing(fitness.counted(state)::contains)
                        .thenComparing(node -> node == state.leader()));
        if (leaver != state.leader()) {
            return new RangeChange.RemoveReplica(leaver, votersMin);
        }
        Comparator<Integer> readiest = Comparator.<Integer, Boolean>comparing(
                        node -> !members.figures(node).takesLeases())
                .thenComparing(state.figures().lagging()::contains)
                .thenComparing(node -> members.figures(node).appetite())
                .thenComparingInt(node -> directory.holdings(node).leases());
        return new RangeChange.MoveLease(
                Collections.min(target.stream().filter(state.voters()::contains).toList(), readiest));
    }

    /** Asks for one change. Succeeds only if the directory has moved on, so that callers cannot spin. */
    private CompletableFuture<Void> change(DirectoryEntry state, RangeChange change) {
        if (state.leader() == RangeDescriptor.NO_NODE || !holdsLease.getAsBoolean()) {
            return notYet("range " + state.id() + " has no leader; see `stillframe status`");
        }
        if (change instanceof RangeChange.AddReplica(int node)) {
            asked.onAsked(state.id(), node);
        }
        return cluster.call(state.leader(), new Internal.ChangeRange(state.id(), change), STEP_TIMEOUT)
                .thenCompose(changed -> {
                    catalog.offer(changed.routes());
                    if (change instanceof RangeChange.AddReplica(int node)) {
                        asked.onAnswered(state.id(), node);
                    }
                    DirectoryEntry now = directory.get(state.id());
                    return now != null && now.route().equals(state.route())
                            ? notYet("range " + state.id() + " has not changed yet")
                            : done();
                });
    }

    private DirectoryEntry existing(long rangeId) {
        DirectoryEntry state = directory.get(rangeId);
        if (state == null) {
            throw new StillframeException(ErrorCode.ERR, "range " + rangeId + " was merged away meanwhile; try again");
        }
        return state;
    }

    private static List<Integer> without(List<Integer> nodes, List<Integer> others) {
        return nodes.stream().filter(node -> !others.contains(node)).toList();
    }

    private static CompletableFuture<Void> done() {
        return CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<Void> notYet(String reason) {
        return Futures.failed(ErrorCode.UNAVAILABLE, reason);
    }
}
