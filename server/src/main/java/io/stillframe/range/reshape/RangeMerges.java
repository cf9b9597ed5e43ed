package io.stillframe.range.reshape;

import io.stillframe.environment.Knob;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.FreezeRequest;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.Waiter;
import io.stillframe.range.state.LogCommand;
import io.stillframe.range.state.MergeRole;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Carries merges through. Whoever leads the left range asks the right one to freeze, and proposes the merge once every
 * right-hand replica knows of the freeze. If that takes long it gives up, and asks for a thaw until it has one. Both
 * ranges have the same members, and each step is in a log, so a new leader of either simply goes on. See
 * {@code journal/merges.md}.
 */
public final class RangeMerges {
    private static final Knob ASK_EVERY = Knob.time("asking for a freeze", Duration.ofMillis(50));
    private static final Knob GIVE_UP = Knob.time("wait for a freeze", Duration.ofMillis(700), Duration.ofMillis(20));
    private static final Knob FREEZE_PATIENCE = Knob.time("wait to freeze", Duration.ofMillis(100));
    private static final Duration WHILE_LEADING = Duration.ofDays(365);

    private final LocalNode node;
    private final Messenger messenger;
    private final ClusterClock clock;
    private final BooleanSupplier joinsFences;

    public RangeMerges(LocalNode node, Messenger messenger, ClusterClock clock, BooleanSupplier joinsFences) {
        this.joinsFences = joinsFences;
        this.node = node;
        this.messenger = messenger;
        this.clock = clock;
    }

    /** Starts asking, if this node leads a range that is the left half of a merge. */
    public void resume(Replica left) {
        Leadership leadership = left.raft.leadership();
        if (leadership != null && left.shape().merge() instanceof MergeRole.Left role) {
            left.await(new Asking(leadership, role.rightId(), role.rightGeneration()), WHILE_LEADING);
        }
    }

    public void onFreezeRequest(int from, Replica right, FreezeRequest request) {
        if (right.raft.leadership() != null || right.shape().generation() > request.generation()) {
            right.await(new Answering(from, request, right.raft.commit()), node.durationOf(FREEZE_PATIENCE));
        } else if (!request.freeze()) {
            passToLeader(from, right, request);
        }
    }

    /** The two leaders may not reach each other. This replica reports the thaw at a later request, once it has applied it. */
    private void passToLeader(int asker, Replica right, FreezeRequest thaw) {
        int leader = right.raft.leader();
        if (leader != RangeDescriptor.NO_NODE && leader != asker && leader != node.id()) {
            messenger.send(leader, thaw);
        }
    }

    public void onFrozen(Replica left, PeerMessage.Frozen frozen) {
        MergeRole wanted = new MergeRole.Left(frozen.rightId(), frozen.rightGeneration(), false);
        if (left.changer() != null && left.shape().merge().equals(wanted)) {
            clock.stampAbove(frozen.timestamp());
            left.changes.propose(new LogCommand.Merge(frozen.rightId(), frozen.index(), joinsFences.getAsBoolean()));
        }
    }

    public void onThawed(Replica left, PeerMessage.Thawed thawed) {
        if (left.changer() != null && isAbout(left, thawed.rightId(), thawed.rightGeneration())) {
            left.changes.propose(new LogCommand.TakeRole(new MergeRole.None()));
        }
    }

    private static boolean isAbout(Replica left, long rightId, long rightGeneration) {
        return left.shape().merge() instanceof MergeRole.Left role
                && role.rightId() == rightId
                && role.rightGeneration() == rightGeneration;
    }

    /** The left range's leader. */
    private final class Asking implements Waiter {
        private final Leadership leadership;
        private final long rightId;
        private final long rightGeneration;
        private final long startNanos = node.loop().nanoTime();
        private long askedNanos = startNanos - node.valueOf(ASK_EVERY);

        Asking(Leadership leadership, long rightId, long rightGeneration) {
            this.leadership = leadership;
            this.rightId = rightId;
            this.rightGeneration = rightGeneration;
        }

        @Override
        public boolean advance(Replica left) {
            if (left.raft.leadership() != leadership || !isAbout(left, rightId, rightGeneration)) {
                return true;
            }
            long now = node.loop().nanoTime();
            if (left.changer() == null || now - askedNanos < node.valueOf(ASK_EVERY)) {
                return false;
            }
            askedNanos = now;
            boolean givenUp = ((MergeRole.Left) left.shape().merge()).givenUp();
            if (!givenUp && now - startNanos > node.valueOf(GIVE_UP)) {
                left.changes.propose(new LogCommand.TakeRole(new MergeRole.Left(rightId, rightGeneration, true)));
            } else {
                long generation = left.shape().generation();
                FreezeRequest request = new FreezeRequest(rightId, rightGeneration, left.id, generation, !givenUp);
                left.descriptor().voters().forEach(voter -> messenger.send(voter, request));
            }
            return false;
        }

        @Override
        public void abandon() {}
    }

    /** A replica of the right range. Any of them can report a later generation; the rest takes the leader. */
    private final class Answering implements Waiter {
        private final int asker;
        private final FreezeRequest request;
        private final long commitWhenAsked;
        private long lastWriteWhenAsked = Long.MAX_VALUE;

        Answering(int asker, FreezeRequest request, long commitWhenAsked) {
            this.asker = asker;
            this.commitWhenAsked = commitWhenAsked;
            this.request = request;
        }

        @Override
        public boolean advance(Replica right) {
            if (right.shape().generation() > request.generation()) {
                messenger.send(asker, new PeerMessage.Thawed(request.leftId(), right.id, request.generation()));
                return true;
            }
            Leadership leadership = right.changer();
            if (leadership == null) {
                return false;
            }
            MergeRole role = right.shape().merge();
            if (role instanceof MergeRole.Left) {
                // It is busy with a merge of its own, which will raise its generation.
                return true;
            }
            if (!request.freeze()) {
                right.changes.propose(new LogCommand.TakeRole(new MergeRole.None()));
            } else if (role instanceof MergeRole.Frozen frozen) {
                return confirm(right, leadership, frozen);
            } else if (allApply(right, leadership) && leadership.allHave(commitWhenAsked)) {
                // A member that was behind would keep the range frozen until the merge was given up, at every try.
                MergeRole frozen = new MergeRole.Frozen(request.leftId(), request.leftGeneration(), 0, 0);
                right.changes.propose(new LogCommand.TakeRole(frozen));
            }
            return false;
        }

        private boolean allApply(Replica right, Leadership leadership) {
            lastWriteWhenAsked = Math.min(lastWriteWhenAsked, leadership.lastCommittedWrite());
            return haveAllApplied(right, leadership, lastWriteWhenAsked);
        }

        /** A replica that has stalled at damage would stall the left one on its node too. */
        private static boolean haveAllApplied(Replica right, Leadership leadership, long index) {
            return leadership.pollApplied(index)
                    == right.raft.members().voters().size();
        }

        private boolean confirm(Replica right, Leadership leadership, MergeRole.Frozen frozen) {
            if (!haveAllApplied(right, leadership, leadership.lastCommittedWrite())
                    || !leadership.allKnowCommitted(frozen.index())) {
                return false;
            }
            PeerMessage.Frozen reply = new PeerMessage.Frozen(
                    request.leftId(), right.id, request.generation(), frozen.index(), frozen.timestamp());
            right.whenDurable(() -> messenger.send(asker, reply));
            return true;
        }

        @Override
        public void abandon() {}
    }
}
