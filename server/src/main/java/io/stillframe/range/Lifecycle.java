package io.stillframe.range;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Raft;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.ApplyTask;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import java.util.HashMap;
import java.util.Map;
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

    private final NodeContext node;
    private final Map<Long, Long> tombstones = new HashMap<>();

    Lifecycle(NodeContext node) {
        this.node = node;
        this.flusher = new Flusher(node);
        this.parcels = new Parcels(node, flusher);
        this.applier = new Applier(node, parcels, this);
        this.copySender = new CopySender(node);
        this.earlyProbes = new EarlyProbes(node.loop);
        this.merges = new Merges(node);
    }

    void recover(RangeStore.Recovered recovered) {
        tombstones.putAll(recovered.tombstones());
        for (RangeState state : recovered.states()) {
            Replica replica = open(state);
            Flusher.release(replica, replica.appliedIndex());
        }
        recovered.tombstones().keySet().forEach(this::dropLog);
    }

    /** The last generation known to exclude this node from a range that it once held, or 0. */
    long tombstone(long rangeId) {
        return tombstones.getOrDefault(rangeId, 0L);
    }

    private Replica open(RangeState state) {
        Replica replica = new Replica(node, this, state);
        node.replicas.add(replica);
        boolean blank = replica.log.lastIndex() <= LogPosition.FIRST_INDEX;
        if (node.diskInDoubt || (blank && node.doubts.mayHaveForgotten(replica.id))) {
            replica.raft.doubtLog();
        }
        replica.raft.members().all().forEach(replica::track);
        Vouching.update(node, replica);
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
            forget(requireNonNull(node.replicas.get(task.absorbed().shape().id())), RangeStore.MERGED_AWAY);
            flusher.whenFlushed(
                    () -> dropLog(requireNonNull(task.absorbed()).shape().id()));
        }
        replica.onApplied(result);
        if (result.born() != null) {
            openRightHalf(replica, result.born(), result.position().term());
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
    private void openRightHalf(Replica left, RangeState state, long splitTerm) {
        long generation = tombstone(state.shape().id());
        Replica right = open(state);
        Leadership leadership = left.raft.leadership();
        if (generation > 0) {
            destroy(right, generation);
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
        Vouching.onNewerDescriptor(replica, current);
        if (current.generation() <= replica.shape().generation() || !replica.isQuiet()) {
            return;
        }
        if (current.id() == replica.id) {
            if (!current.hasMember(node.self)) {
                destroy(replica, current.generation());
            }
        } else if (hasTakenIn(current, replica) && !isAwaitedByLeft(replica)) {
            destroy(replica, RangeStore.MERGED_AWAY);
        } else {
            SplitProof.commitBirthOf(current, replica);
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

    void destroy(Replica replica, long generation) {
        RangeState state = replica.state();
        forget(replica, generation);
        node.onWriter(
                () -> node.rangeStore.destroy(state, generation), () -> flusher.whenFlushed(() -> dropLog(replica.id)));
    }

    private void forget(Replica replica, long generation) {
        replica.close();
        node.replicas.remove(replica);
        tombstones.merge(replica.id, generation, Math::max);
        node.config.listener().onRangeChanged(replica.id);
    }

    /** Safe only once the tombstone is on disk: from then on this node neither votes nor acknowledges there. */
    private void dropLog(long rangeId) {
        if (node.replicas.get(rangeId) != null) {
            return;
        }
        RaftLog log = node.wal.log(rangeId);
        if (log.lastIndex() > 0) {
            log.reset(0, 0, 0);
        }
        // A range that only moved away may come back, and must then remember its vote.
        if (tombstone(rangeId) == RangeStore.MERGED_AWAY) {
            node.wal.forget(rangeId);
        }
    }
}
