package io.stillframe.range;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Raft;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.state.Tombstone;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes and unmakes this node's replicas: at start-up, by splits and merges, for copies, and on removal. */
final class Lifecycle implements Replica.Events, Applier.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Lifecycle.class);

    final Applier applier;
    final Flusher flusher;
    final Parcels parcels;
    final CopySender copySender;
    final EarlyProbes earlyProbes;
    final Merges merges;
    final Tombstones tombstones;

    private final NodeContext node;

    Lifecycle(NodeContext node) {
        this.node = node;
        this.flusher = new Flusher(node);
        this.parcels = new Parcels(node, flusher);
        this.applier = new Applier(node, parcels, this);
        this.copySender = new CopySender(node);
        this.earlyProbes = new EarlyProbes(node.loop);
        this.merges = new Merges(node);
        this.tombstones = new Tombstones(node, flusher);
    }

    void recover(RangeStore.Recovered recovered) {
        for (RangeState state : recovered.states()) {
            Replica replica = open(state);
            Flusher.release(replica, replica.appliedIndex());
        }
        recovered.tombstones().forEach(this::recoverTombstone);
    }

    private void recoverTombstone(long rangeId, Tombstone tombstone) {
        Replica replica = node.replicas.get(rangeId);
        if (replica == null) {
            tombstones.buryLog(rangeId, tombstone);
        } else if (replica.shape().generation() <= tombstone.generation()) {
            destroy(replica, tombstone);
        } else {
            tombstone.restoreVoteTo(replica.log);
        }
    }

    private Replica open(RangeState state) {
        Replica replica = new Replica(node, this, state);
        node.replicas.add(replica);
        replica.raft.members().all().forEach(replica::track);
        replica.wake();
        applier.enqueue(replica);
        return replica;
    }

    @Override
    public void onCommit(Replica replica) {
        applier.enqueue(replica);
    }

    @Override
    public void onServing(Replica replica, Leadership leadership) {
        node.config.listener().onRangeChanged(replica.id);
        if (replica.id == RangeDescriptor.META_ID) {
            MetaTerm.begin(node, replica, leadership);
        }
        merges.resume(replica);
    }

    @Override
    public void startCopy(Replica replica, int member) {
        copySender.enqueue(replica, member);
    }

    @Override
    public void onApplied(Replica replica, ApplyTask task, Applied result) {
        RangeShape before = replica.shape();
        if (task.absorbed() != null) {
            Replica right =
                    requireNonNull(node.replicas.get(task.absorbed().shape().id()));
            forget(right);
            tombstones.onWritten(right.id, Tombstone.MERGED_AWAY);
        }
        replica.onApplied(result);
        if (result.born() != null) {
            openRightHalf(
                    replica,
                    result.born(),
                    result.tombstoneOfBorn(),
                    result.position().term());
        }
        if (result.shape() != before) {
            onReshaped(replica, before);
        }
        replica.advanceWaiters();
    }

    /**
     * The leader that proposed a split, if it still leads in that term, leads the new range without an election. No
     * other node can be in that position, and nor can this one after a restart.
     */
    private void openRightHalf(Replica left, RangeState state, Tombstone tombstone, long splitTerm) {
        Replica right = open(state);
        Leadership leadership = left.raft.leadership();
        if (tombstone.exists()) {
            destroy(right, tombstone);
        } else if (leadership != null && leadership.term() == splitTerm && right.raft.term() == Raft.FIRST_TERM) {
            right.raft.leadFirstTerm();
        } else {
            right.raft.expectLeader();
            earlyProbes.deliverTo(right);
        }
        node.config.listener().onRangeChanged(right.id);
    }

    private void onReshaped(Replica replica, RangeShape before) {
        RangeDescriptor range = replica.descriptor();
        range.members().forEach(replica::track);
        node.config.listener().onRangeChanged(replica.id);
        Leadership leadership = replica.raft.leadership();
        if (leadership == null) {
            return;
        }
        for (int member : before.descriptor().members()) {
            if (!range.hasMember(member)) {
                node.send(member, new PeerMessage.Obsolete(range.id(), range));
            }
        }
        for (int learner : range.learners()) {
            if (!before.descriptor().hasMember(learner)) {
                leadership.copyTo(learner);
            }
        }
        if (!(before.merge() instanceof MergeRole.Left)) {
            merges.resume(replica);
        }
    }

    @Override
    public void onMergeImpossible(Replica left) {
        LOG.warn("Range {} lacks the range that it merged with here, and will be copied again", left.id);
        askForCopy(left);
    }

    @Override
    public void onParcelMissing(Replica replica) {
        LOG.warn("Range {} lacks a file of restored rows here, and will be copied again", replica.id);
        askForCopy(replica);
    }

    /** Throws a replica's data away once the writer has finished with it. */
    void discard(Replica replica) {
        if (replica.isGone() || !replica.hasData() || replica.raft.leadership() != null) {
            return;
        }
        if (!replica.held && !replica.isApplying()) {
            askForCopy(replica);
        } else {
            node.scheduler.retrySoon(() -> discard(replica));
        }
    }

    /** An idle leader learns that a follower is hollow only from the answer to a probe, so this asks for one. */
    private void askForCopy(Replica replica) {
        hollow(replica.descriptor()).raft.doubtLeader();
    }

    /** Makes an empty replica that claims the range's span, in place of any that is here. It keeps the log. */
    Replica hollow(RangeDescriptor range) {
        Replica existing = node.replicas.get(range.id());
        RangeState old = existing == null ? null : existing.state();
        RangeState fresh = RangeState.hollow(range);
        Replica replica = existing == null ? open(fresh) : existing;
        replica.replaceState(fresh);
        range.members().forEach(replica::track);
        node.onWriter(() -> node.rangeStore.replace(old, fresh), () -> {});
        return replica;
    }

    /** Deletes the replica if the descriptor, of its own range or of the one that holds its start, outdates it. */
    void retireIfObsolete(Replica replica, RangeDescriptor current) {
        replica.probation.onDescriptor(replica.descriptor(), current);
        if (current.generation() <= replica.shape().generation() || !replica.isQuiet()) {
            return;
        }
        boolean sameRange = current.id() == replica.id;
        if (sameRange && !current.hasMember(node.self)) {
            destroy(replica, Tombstone.at(current.generation()));
        } else if (!sameRange && hasTakenIn(current, replica) && !isAwaitedByLeft(replica)) {
            destroy(replica, Tombstone.MERGED_AWAY);
        } else {
            replica.commitProof.onDescriptor(replica, current);
        }
    }

    /** A range's start never changes, so one whose start lies in a newer range has been merged away. */
    boolean hasTakenIn(RangeDescriptor newer, Replica replica) {
        return newer.holdsKeys()
                && replica.descriptor().holdsKeys()
                && newer.generation() > replica.shape().generation()
                && newer.span().contains(replica.start);
    }

    /** Whether the left neighbour on this node has yet to apply the merge, and will need this replica's keys. */
    boolean isAwaitedByLeft(Replica replica) {
        if (replica.shape().merge() instanceof MergeRole.Frozen frozen) {
            Replica left = node.replicas.get(frozen.leftId());
            return left != null && left.hasData() && left.shape().generation() <= frozen.leftGeneration();
        }
        return false;
    }

    void destroy(Replica replica, Tombstone cause) {
        RangeState state = replica.state();
        Tombstone tombstone = cause.withVoteOf(replica.log);
        node.onWriter(
                () -> node.rangeStore.destroy(state, tombstone), () -> tombstones.onWritten(replica.id, tombstone));
        forget(replica);
    }

    private void forget(Replica replica) {
        replica.close();
        node.replicas.remove(replica);
        tombstones.onLeft(replica.id);
        node.config.listener().onRangeChanged(replica.id);
    }
}
