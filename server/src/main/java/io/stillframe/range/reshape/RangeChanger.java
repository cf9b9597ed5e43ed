package io.stillframe.range.reshape;

import static io.stillframe.protocol.ErrorCode.ERR;
import static io.stillframe.protocol.ErrorCode.NOT_HERE;
import static io.stillframe.protocol.ErrorCode.UNAVAILABLE;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.StillframeException;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Membership;
import io.stillframe.range.RangeChange;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.Tombstone;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One {@link RangeChange}: it waits for its turn at the leader, proposes, and finishes when the range shows it.
 *
 * <p>The caller decided on a directory that may lag, and may be asking for the second time. So every condition is
 * checked again here, against the range's own state, and a change that has already happened is a success. Only one
 * change is in a log at a time, so what was checked still holds when the entry is applied. See
 * {@code journal/bugs-found-by-simulation.md}.
 */
public final class RangeChanger implements Waiter {
    public static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Members that have only just been asked, as after an election or a split, get this long to answer. */
    private static final Knob CATCH_UP = Knob.time("wait for members before a change", Duration.ofMillis(500));

    /**
     * A node that is just back is busy with handshakes, catching up and loading code, and one that has just stopped
     * still counts as alive. A range that depended on either would stall.
     */
    private static final Knob SETTLING = Knob.time("settling of a node", Duration.ofSeconds(4), Duration.ofMillis(10));

    private final LocalNode node;
    private final ReplicaTable replicas;
    private final Wal wal;
    private final Liveness liveness;
    private final Tombstones tombstones;
    private final RangeChange change;
    private final CompletableFuture<List<Route>> result;
    private final long startNanos;
    private long lastWriteWhenAsked = Long.MAX_VALUE;
    private boolean readingTombstone;
    private boolean proposed;

    public RangeChanger(
            LocalNode node,
            ReplicaTable replicas,
            Wal wal,
            Liveness liveness,
            Tombstones tombstones,
            RangeChange change,
            CompletableFuture<List<Route>> result) {
        this.node = node;
        this.replicas = replicas;
        this.wal = wal;
        this.liveness = liveness;
        this.tombstones = tombstones;
        this.change = change;
        this.result = result;
        this.startNanos = node.loop().nanoTime();
    }

    @Override
    public boolean advance(Replica replica) {
        Leadership changer = replica.changer();
        if ((proposed || changer != null) && hasHappened(replica)) {
            result.complete(routes(replica));
        } else if (replica.raft.leadership() == null) {
            boolean awaitsSuccessor = proposed && change instanceof RangeChange.MoveLease;
            if (!awaitsSuccessor || replica.raft.leader() != RangeDescriptor.NO_NODE) {
                fail(NOT_HERE, "node %d does not lead range %d".formatted(node.id(), replica.id));
            }
        } else if (changer != null && !replica.isMerging() && changer.mayChangeMembers()) {
            if (proposed) {
                fail(UNAVAILABLE, "range %d could not finish the change in time".formatted(replica.id));
            } else {
                propose(replica, changer);
            }
        }
        return result.isDone();
    }

    @Override
    public void abandon() {
        fail(UNAVAILABLE, "the range is busy with another change, or has no majority");
    }

    private boolean hasHappened(Replica replica) {
        RangeDescriptor range = replica.descriptor();
        return switch (change) {
            case RangeChange.Split split ->
                split.key().equals(range.span().start())
                        ? range.pinned() || !split.pinned()
                        : split.key().equals(range.span().end());
            case RangeChange.Merge(Key boundary) -> range.span().contains(boundary) && !boundary.equals(replica.start);
            case RangeChange.MoveLease(int target) -> replica.raft.leader() == target;
            case RangeChange.CopyAgain _ -> proposed;
            case RangeChange.AddReplica(int target) -> range.hasMember(target);
            case RangeChange.RemoveReplica(int target, int _) -> !range.hasMember(target);
        };
    }

    private List<Route> routes(Replica replica) {
        List<Route> routes = new ArrayList<>(List.of(replica.view().route()));
        if (change instanceof RangeChange.Split split && !split.key().equals(replica.start)) {
            Replica right = replicas.floor(split.key());
            if (right != null && right != replica) {
                routes.add(right.view().route());
            }
        }
        return routes;
    }

    private void propose(Replica replica, Leadership leadership) {
        switch (change) {
            case RangeChange.Split split -> split(replica, leadership, split);
            case RangeChange.Merge(Key boundary) -> merge(replica, leadership, boundary);
            case RangeChange.MoveLease(int target) -> moveLease(replica, leadership, target);
            case RangeChange.CopyAgain(int target) -> copyAgain(replica, leadership, target);
            case RangeChange.AddReplica(int target) -> add(replica, target);
            case RangeChange.RemoveReplica(int target, int votersMin) -> remove(replica, leadership, target, votersMin);
        }
    }

    private void split(Replica replica, Leadership leadership, RangeChange.Split split) {
        Key key = split.key();
        if (!replica.descriptor().holdsKeys() || !replica.shape().span().contains(key)) {
            fail(NOT_HERE, "range %d does not hold %s".formatted(replica.id, key));
        } else if (!key.group().equals(key)) {
            fail(ERR, "a split at %s would divide its group; split at %s".formatted(key, key.group()));
        } else if (replicas.get(split.rightId()) != null) {
            refuseId(split);
        } else if (!readingTombstone && majorityApplies(replica, leadership)) {
            readingTombstone = true;
            RangeShape shape = replica.shape();
            tombstones.find(split.rightId(), tombstone -> {
                readingTombstone = false;
                if (!result.isDone() && replica.shape() == shape && replica.changer() != null) {
                    proposeSplit(replica, split, tombstone);
                }
            });
        }
    }

    /** A replica that has stalled at damage would log the split, but have no replica of the right half. */
    private boolean majorityApplies(Replica replica, Leadership leadership) {
        lastWriteWhenAsked = Math.min(lastWriteWhenAsked, leadership.lastCommittedWrite());
        return leadership.pollApplied(lastWriteWhenAsked)
                >= replica.raft.members().majority();
    }

    /** A request that is repeated late may name a range that has since been made, and even merged away again. */
    private void proposeSplit(Replica replica, RangeChange.Split split, Tombstone tombstone) {
        if (tombstone.exists() || wal.log(split.rightId()).term() > 0) {
            refuseId(split);
        } else {
            replica.changes.propose(new LogCommand.Split(split.key(), split.rightId(), split.pinned()));
            proposed = true;
        }
    }

    private void refuseId(RangeChange.Split split) {
        fail(UNAVAILABLE, "range id %d is already in use".formatted(split.rightId()));
    }

    private void merge(Replica left, Leadership leadership, Key boundary) {
        Replica right = replicas.floor(boundary);
        RangeDescriptor range = left.descriptor();
        if (!range.holdsKeys()
                || boundary.isEmpty()
                || !boundary.equals(range.span().end())) {
            fail(NOT_HERE, "range %d does not end at %s".formatted(left.id, boundary));
        } else if (right == null || !right.start.equals(boundary) || !haveSameVoters(range, right.descriptor())) {
            failSoon("the ranges on both sides of %s are not on the same nodes".formatted(boundary));
        } else if (range.voters().stream().anyMatch(this::isUnsettled)) {
            failSoon("a merge waits for every replica, and one is stopping or has only just come back");
        } else if (right.isMerging()
                || !right.hasData()
                || !range.voters().stream().allMatch(leadership::isCaughtUp)) {
            failSoon("a merge needs every replica of both ranges to be up and idle");
        } else {
            MergeRole role = new MergeRole.Left(right.id, right.shape().generation(), false);
            left.changes.propose(new LogCommand.TakeRole(role));
            proposed = true;
        }
    }

    private static boolean haveSameVoters(RangeDescriptor left, RangeDescriptor right) {
        return left.learners().isEmpty()
                && right.learners().isEmpty()
                && Set.copyOf(left.voters()).equals(Set.copyOf(right.voters()));
    }

    private void moveLease(Replica replica, Leadership leadership, int target) {
        if (!replica.raft.members().isVoter(target)) {
            fail(ERR, "node %d has no voting replica of range %d".formatted(target, replica.id));
        } else if (isUnsettled(target)) {
            failSoon("node %d is stopping, or has only just come back".formatted(target));
        } else if (!liveness.refusesLeases(target) && leadership.handOver(target)) {
            proposed = true;
        } else {
            failSoon("node %d is down, stopping or behind in range %d".formatted(target, replica.id));
        }
    }

    /** From here on the member does not count, so a second one that asks must wait for it. */
    private void copyAgain(Replica replica, Leadership leadership, int target) {
        if (replica.isDamaged() || !leadership.canSpare(target)) {
            fail(UNAVAILABLE, "range %d cannot do without node %d now".formatted(replica.id, target));
        } else {
            leadership.copyTo(target);
            result.complete(routes(replica));
        }
    }

    private boolean isUnsettled(int member) {
        // However short the settling is, a node that has restarted cannot stand until it has waited out its promises.
        Duration time = Collections.max(List.of(node.durationOf(SETTLING), Liveness.PROMISE));
        return member != node.id() && liveness.hasComeOrGoneWithin(member, time);
    }

    /** A learner that can get no copy would only keep the range from failing the writes that meet the damage. */
    private void add(Replica replica, int target) {
        Membership members = replica.raft.members();
        if (replica.isDamaged() && members.voters().size() == 1) {
            fail(UNAVAILABLE, "the only replica of range %d is damaged, and cannot be copied".formatted(replica.id));
        } else {
            replica.changes.proposeMembers(members.withLearner(target));
            proposed = true;
        }
    }

    private void remove(Replica replica, Leadership leadership, int target, int votersMin) {
        Membership rest = replica.raft.members().without(target);
        if (target == node.id()) {
            fail(UNAVAILABLE, "node %d leads range %d; move the lease first".formatted(target, replica.id));
        } else if (replica.raft.members().isVoter(target) && rest.voters().size() < votersMin) {
            fail(UNAVAILABLE, "without node %d, range %d would have too few voters".formatted(target, replica.id));
        } else if (rest.voters().stream().filter(leadership::isCaughtUp).count() < rest.majority()) {
            failSoon("without node %d, range %d would have no live majority".formatted(target, replica.id));
        } else if (!replica.changes.isAboutToSplitAt(target)) {
            replica.changes.proposeMembers(rest);
            proposed = true;
        }
    }

    private void failSoon(String reason) {
        if (node.loop().nanoTime() - startNanos > node.valueOf(CATCH_UP)) {
            fail(UNAVAILABLE, reason);
        }
    }

    private void fail(ErrorCode code, String reason) {
        result.completeExceptionally(new StillframeException(code, reason));
    }
}
