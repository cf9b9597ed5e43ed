package io.stillframe.range;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.Lease;
import io.stillframe.raft.Membership;
import io.stillframe.raft.Raft;
import io.stillframe.raft.RaftLog;
import io.stillframe.range.olddisk.Probation;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.Command;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.MergeRole;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One range on this node: its Raft member, and what the range loop knows of its applied state. */
final class Replica {
    /** What a replica asks of the rest of the node. */
    interface Events {
        void onCommit(Replica replica);

        /** The replica has begun to lead and can serve. */
        void onServing(Replica replica, Leadership leadership);

        void startCopy(Replica replica, int node);
    }

    /** The newest empty entry that this leader logged for a reader, and the last change before it. */
    private record Seal(long index, long term, long changedAt) {}

    final long id;
    final Key start;
    final RaftLog log;
    final Raft raft;
    final Probation probation;
    final Proposals proposals = new Proposals();
    final LoadSample load = new LoadSample();

    /** Set by {@link Scheduler} and {@link Applier} while the replica is in their lists. */
    boolean flushQueued;

    boolean tickQueued;
    boolean applyQueued;

    /** The last entry handed to the writer. */
    long dispatchedIndex;

    /** While set, nothing more is handed to the writer, and only whoever set this may replace the replica. */
    boolean held;

    /** The log may drop entries up to here, so the state may never again be older. */
    long releasedIndex;

    /** When a misdirected request last made it check on its leader. Any thread may use this. */
    volatile long doubtedNanos;

    long writtenBytes;

    final CommitProof commitProof = new CommitProof();

    private final NodeContext node;
    private final Events events;
    private final Waiters waiters;

    private RangeState state;
    private RangeShape shape;
    private LogPosition applied;
    private volatile ReplicaView view;
    private boolean gone;
    private @Nullable Seal lastSeal;

    /** The term in which this replica was last seen to serve, or 0. */
    private long servedTerm;

    /** The newest change to the range itself that this leader proposed, and what it leaves it serving. */
    private long changeIndex;

    private @Nullable Span servedDuringChange;

    Replica(NodeContext node, Events events, RangeState state) {
        this.node = node;
        this.events = events;
        this.state = state;
        this.shape = state.shape();
        this.applied = state.applied();
        this.id = shape.id();
        this.start = shape.span().start();
        this.waiters = new Waiters(node.loop);
        this.log = node.wal.log(id);
        this.dispatchedIndex = applied.index();
        alignLog();
        this.raft = new Raft(log, new ReplicaHost(node, events, this), node.liveness);
        this.probation = node.vouching.begin(id, raft, log.lastIndex() <= LogPosition.FIRST_INDEX);
        this.view = currentView();
    }

    /** The store may have been flushed, or copied, beyond what the log holds. The log then starts again from there. */
    private void alignLog() {
        long index = applied.index();
        if (index > log.lastIndex() || (index > 0 && log.termAt(index) != applied.term())) {
            log.reset(index, applied.term(), applied.timestamp());
        }
        if (log.term() < applied.term()) {
            log.saveVote(applied.term(), RangeDescriptor.NO_NODE);
        }
        node.clock.observe(log.lastTimestamp());
    }

    /** Any thread may call this. */
    ReplicaView view() {
        return view;
    }

    RangeState state() {
        return state;
    }

    RangeShape shape() {
        return shape;
    }

    RangeDescriptor descriptor() {
        return shape.descriptor();
    }

    long appliedIndex() {
        return applied.index();
    }

    boolean hasData() {
        return applied.index() > 0;
    }

    boolean isGone() {
        return gone;
    }

    /** Whether the writer has entries of this replica's in hand. */
    boolean isApplying() {
        return applied.index() != dispatchedIndex;
    }

    /** Whether the writer has nothing of this replica's to do, so that its state is complete and may be replaced. */
    boolean isQuiet() {
        return !held && (!hasData() || applied.index() >= raft.commit());
    }

    /** This node's leadership, if it has applied an entry of its own term and is not handing over. */
    @Nullable
    Leadership proposer() {
        Leadership leadership = raft.leadership();
        boolean ready = leadership != null && applied.index() >= leadership.firstIndex();
        return ready && requireNonNull(leadership).acceptsProposals() ? leadership : null;
    }

    /** The same, if also no change to the range is on its way through the log, and no handover has begun. */
    @Nullable
    Leadership changer() {
        Leadership leadership = proposer();
        return leadership != null && applied.index() >= changeIndex && !leadership.isHandingOver() ? leadership : null;
    }

    boolean isMerging() {
        return !(shape.merge() instanceof MergeRole.None);
    }

    void propose(byte[] command, Consumer<Response> reply) {
        Entry entry = requireNonNull(proposer()).propose(Entry.Kind.DATA, command);
        proposals.add(entry.index(), reply);
    }

    void proposeChange(Command command) {
        Entry entry = requireNonNull(changer()).propose(command.kind(), command.encode());
        changeIndex = entry.index();
        servedDuringChange = switch (command) {
            case Command.Split split
            when !split.key().equals(start) -> shape.span().withEnd(split.key());
            case Command.TakeRole(MergeRole.Frozen _) -> null;
            default -> shape.span();
        };
        publish();
    }

    void proposeMembers(Membership members) {
        members.all().forEach(this::track);
        servedDuringChange = shape.span();
        changeIndex = requireNonNull(changer()).proposeMembers(members).index();
    }

    /** Makes sure that an entry stamped at or after the timestamp is coming, if this node leads and may stamp one. */
    void seal(long timestamp) {
        Leadership leadership = proposer();
        if (leadership != null
                && log.lastTimestamp() < timestamp
                && timestamp <= node.clock.stamp()
                && !shape.isFrozen()) {
            long changedAt = lastChange();
            leadership.propose(Entry.Kind.EMPTY, new byte[0]);
            lastSeal = new Seal(log.lastIndex(), raft.term(), changedAt);
        }
    }

    /** No version in a leader's range is stamped above this, nor any that is on its way through the log. */
    long lastChange() {
        return lastSeal != null && lastSeal.index() == log.lastIndex() && lastSeal.term() == raft.term()
                ? lastSeal.changedAt()
                : log.lastTimestamp();
    }

    /** Runs the waiter now, and if need be again whenever the replica changes. */
    void await(Waiter waiter, Duration patience) {
        if (gone) {
            waiter.abandon();
        } else if (!waiter.advance(this)) {
            waiters.add(waiter, patience);
            node.scheduler.keepTicking(this);
        }
    }

    /** Takes in what the writer has applied, and answers those who proposed it. */
    void onApplied(Applied result) {
        shape = result.shape();
        applied = result.position();
        publish();
        List<Response> outcomes = result.outcomes();
        for (int i = 0; i < outcomes.size(); i++) {
            proposals.onApplied(applied.index() - outcomes.size() + 1 + i, outcomes.get(i));
        }
        Leadership leadership = raft.leadership();
        log.evictThrough(leadership == null ? applied.index() : Math.min(applied.index(), leadership.sentThrough()));
    }

    /** Lets those who wait for this replica look again. */
    void advanceWaiters() {
        Leadership leadership = proposer();
        if (leadership != null && leadership.term() != servedTerm) {
            servedTerm = leadership.term();
            events.onServing(this, leadership);
        }
        waiters.advance(this);
    }

    /** Swaps the state of a quiet follower for a hollow one, or a hollow one for a finished copy. */
    void replaceState(RangeState fresh) {
        state = fresh;
        shape = fresh.shape();
        applied = fresh.applied();
        dispatchedIndex = applied.index();
        proposals.abandonAfter(0);
        alignLog();
        raft.onCopyInstalled();
        publish();
    }

    void close() {
        gone = true;
        node.vouching.onReplicaGone(id);
        shape = RangeShape.of(descriptor());
        applied = LogPosition.NONE;
        view = new ReplicaView(shape, 0, RangeDescriptor.NO_NODE, 0, null, shape.span());
        proposals.abandonAfter(0);
        waiters.abandonAll();
    }

    void wake() {
        node.scheduler.wake(this);
    }

    /** Runs the task once the log is on disk as it now stands, unless the replica has gone by then. */
    void whenDurable(Runnable task) {
        node.scheduler.whenDurable(() -> {
            if (!gone) {
                task.run();
            }
        });
    }

    void flush() {
        if (!gone) {
            raft.flush();
            advanceWaiters();
        }
    }

    /** Returns whether the replica needs another tick. */
    boolean tick() {
        if (gone) {
            return false;
        }
        boolean busy = !probation.isOver() || raft.tick();
        promoteLearner();
        advanceWaiters();
        return busy || !waiters.isEmpty();
    }

    private void promoteLearner() {
        Leadership leadership = raft.members().learners().isEmpty() ? null : changer();
        if (leadership != null && leadership.mayChangeMembers() && !isMerging()) {
            int learner = leadership.promotableLearner();
            if (learner != RangeDescriptor.NO_NODE) {
                proposeMembers(raft.members().withVoter(learner));
            }
        }
    }

    void track(int member) {
        if (member != node.self) {
            node.liveness.track(member);
        }
    }

    private void publish() {
        view = currentView();
    }

    private ReplicaView currentView() {
        Leadership leadership = raft.leadership();
        Span served = applied.index() < changeIndex ? servedDuringChange : shape.span();
        Lease lease = null;
        if (leadership != null && applied.index() >= leadership.firstIndex() && served != null && !shape.isFrozen()) {
            lease = leadership.lease();
        }
        return new ReplicaView(
                shape,
                shape.sealedAt(applied),
                raft.leader(),
                raft.term(),
                lease,
                served == null ? shape.span() : served);
    }

    void onLeadershipChanged() {
        if (gone) {
            return;
        }
        boolean newLeader = raft.leader() != view.leader();
        if (raft.leadership() == null) {
            changeIndex = 0;
        }
        publish();
        if (raft.leadership() == null) {
            proposals.abandonAfter(raft.commit());
        }
        if (newLeader) {
            node.config.listener().onRangeChanged(id);
        }
        wake();
    }
}
