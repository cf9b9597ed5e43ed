package io.stillframe.range.host;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.apply.Applier;
import io.stillframe.range.apply.LogRoom;
import io.stillframe.range.compare.Comparisons;
import io.stillframe.range.copy.CopyReceiver;
import io.stillframe.range.copy.CopySender;
import io.stillframe.range.copy.StalledReplicas;
import io.stillframe.range.copy.Starvation;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.ForRaft;
import io.stillframe.range.peer.PeerMessage.ForRange;
import io.stillframe.range.peer.TimeExchange;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.RangeLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.AbsentRanges;
import io.stillframe.range.reshape.Lifecycle;
import io.stillframe.range.reshape.RangeMerges;
import io.stillframe.range.reshape.Tombstones;
import io.stillframe.range.serve.Confirmations;
import io.stillframe.range.state.Tombstone;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.util.ArrayList;
import java.util.List;

/** Takes each message from a peer to whatever deals with it. */
final class Inbox {
    private static final long LOG_BACKLOG_BYTES_MAX = 64 << 20;

    private final Loop nodesLoop;
    private final PerLoop<RangeLoop> loops;
    private final ReplicaTable replicas;
    private final Wal wal;
    private final ReplicaScheduler scheduler;
    private final Messenger messenger;
    private final Liveness liveness;
    private final Vouching vouching;
    private final TimeExchange timeExchange;
    private final LogRoom room;
    private final Starvation starvation;
    private final StalledReplicas stalls;
    private final PerLoop<Applier> appliers;
    private final Tombstones tombstones;
    private final RangeMerges merges;
    private final AbsentRanges absentRanges;
    private final CopySender copySender;
    private final Lifecycle lifecycle;
    private final CopyReceiver copyReceiver;
    private final Comparisons comparisons;
    private final Confirmations confirmations;

    Inbox(
            ReplicaServices services,
            ReplicaTable replicas,
            TimeExchange timeExchange,
            LogRoom room,
            Starvation starvation,
            StalledReplicas stalls,
            PerLoop<Applier> appliers,
            Tombstones tombstones,
            RangeMerges merges,
            AbsentRanges absentRanges,
            CopySender copySender,
            Lifecycle lifecycle,
            CopyReceiver copyReceiver,
            Comparisons comparisons,
            Confirmations confirmations) {
        this.nodesLoop = services.node().loop();
        this.loops = services.loops();
        this.replicas = replicas;
        this.wal = services.shared().wal();
        this.scheduler = services.scheduler();
        this.messenger = services.messenger();
        this.liveness = services.shared().liveness();
        this.vouching = services.shared().vouching();
        this.timeExchange = timeExchange;
        this.room = room;
        this.starvation = starvation;
        this.stalls = stalls;
        this.appliers = appliers;
        this.tombstones = tombstones;
        this.merges = merges;
        this.absentRanges = absentRanges;
        this.copySender = copySender;
        this.lifecycle = lifecycle;
        this.copyReceiver = copyReceiver;
        this.comparisons = comparisons;
        this.confirmations = confirmations;
    }

    /** Any thread. A frame that only replicates is divided among the range loops, as its sender might have divided it. */
    void deliver(PeerFrame frame) {
        if (frame.messages().size() == 1 && frame.messages().getFirst() instanceof PeerMessage.OfConfirmation) {
            loops.any().strand().execute(() -> onConfirmation(frame));
            return;
        }
        if (loops.all().size() == 1
                || !frame.messages().stream().allMatch(Inbox::replicates)
                || frame.messages().isEmpty()) {
            nodesLoop.execute(() -> onFrame(frame));
            return;
        }
        PerLoop<List<PeerMessage>> shares = loops.map(_ -> new ArrayList<>());
        frame.messages()
                .forEach(message -> shares.of(((ForRange) message).rangeId()).add(message));
        for (RangeLoop loop : loops.all()) {
            List<PeerMessage> share = shares.all().get(loop.number());
            if (!share.isEmpty()) {
                loop.strand().execute(() -> onShare(frame.with(share)));
            }
        }
    }

    private static boolean replicates(PeerMessage message) {
        return message instanceof ForRaft(long _, RaftMessage sent)
                && (sent instanceof RaftMessage.Append || sent instanceof RaftMessage.AppendReply);
    }

    /** These come with every round trip, so they must not stop all range loops. */
    private void onConfirmation(PeerFrame frame) {
        if (liveness.isRoutine(frame)) {
            onFrame(frame);
        } else {
            nodesLoop.execute(() -> onFrame(frame));
        }
    }

    private void onShare(PeerFrame share) {
        if (liveness.isRoutine(share) && share.messages().stream().allMatch(this::isForMember)) {
            onFrame(share);
        } else {
            nodesLoop.execute(() -> onFrame(share));
        }
    }

    private boolean isForMember(PeerMessage message) {
        Replica replica = replicas.get(((ForRange) message).rangeId());
        return replica != null && replica.probation.isOver();
    }

    /** Takes in what the frame says of its sender, and returns whether its messages about ranges may be acted on. */
    private synchronized boolean admit(PeerFrame frame) {
        liveness.onFrame(frame);
        return seeksDealings(frame)
                && !liveness.isOutrun(frame)
                && vouching.dealsWith(frame.from(), frame.incarnation());
    }

    private void onFrame(PeerFrame frame) {
        if (scheduler.isStopped()) {
            return;
        }
        boolean dealsWithSender = admit(frame);
        for (PeerMessage message : frame.messages()) {
            switch (message) {
                case PeerMessage.Heartbeat heartbeat -> liveness.onHeartbeat(frame, heartbeat);
                case PeerMessage.Promise promise -> {
                    liveness.onPromise(frame, promise);
                    vouching.onAnswer(frame.from());
                }
                case PeerMessage.PromiseQuery query -> liveness.onQuery(frame, query);
                case PeerMessage.PromiseAnswer answer -> confirmations.onAnswer(frame.from(), answer);
                case PeerMessage.SilenceQuery query -> liveness.onSilenceQuery(frame, query);
                case PeerMessage.SilenceAnswer answer -> liveness.onSilenceAnswer(answer);
                case PeerMessage.TimeQuery query -> timeExchange.onQuery(frame, query);
                case PeerMessage.TimeAnswer answer -> timeExchange.onAnswer(frame.from(), answer);
                case ForRange forRange -> {
                    boolean resigns = forRange instanceof ForRaft(long _, RaftMessage.Resigned _);
                    if (dealsWithSender && !(resigns && liveness.mayFormerRunLead(frame))) {
                        onRangeMessage(frame.from(), forRange);
                    }
                }
            }
        }
    }

    private static boolean seeksDealings(PeerFrame frame) {
        for (PeerMessage message : frame.messages()) {
            if (message instanceof ForRange || message instanceof PeerMessage.Heartbeat) {
                return true;
            }
        }
        return false;
    }

    void onRangeMessage(int from, ForRange message) {
        Replica replica = replicas.get(message.rangeId());
        switch (message) {
            case PeerMessage.CopyOffer offer
            when replica == null ->
                tombstones.find(offer.rangeId(), tombstone -> copyReceiver.onOffer(from, offer, tombstone));
            case PeerMessage.CopyOffer offer -> copyReceiver.onOffer(from, offer, Tombstone.NONE);
            case PeerMessage.CopyStep step -> copyReceiver.onPart(from, step);
            case PeerMessage.CopyReply reply -> {
                copySender.onReply(reply);
                copyReceiver.onReply(from, reply);
            }
            case PeerMessage.Obsolete obsolete
            when replica == null && obsolete.current().id() == obsolete.rangeId() -> {
                stalls.onAbsent(obsolete.current());
                comparisons.onAbsent(from, obsolete.rangeId(), replicas.parentOf(obsolete.current()));
            }
            case ForRange _ when replica == null -> absentRanges.answer(from, message);
            case ForRaft raft -> onRaftMessage(from, replica, raft.message());
            case PeerMessage.Obsolete obsolete -> onDescriptor(from, replica, obsolete.current());
            case PeerMessage.RejoinRequest request -> onRejoinRequest(from, replica, request);
            case PeerMessage.RejoinGrant grant -> {
                if (grant.incarnation() == messenger.incarnation()) {
                    replica.probation.onLeaderConfirmed(grant.term());
                }
            }
            case PeerMessage.OfHash ofHash -> comparisons.onMessage(from, replica, ofHash);
            case PeerMessage.CopyRequest request -> stalls.onRequest(from, replica, request);
            case PeerMessage.SealRequest request -> replica.seal(request.timestamp());
            case PeerMessage.FreezeRequest request -> merges.onFreezeRequest(from, replica, request);
            case PeerMessage.Frozen frozen -> merges.onFrozen(replica, frozen);
            case PeerMessage.Thawed thawed -> merges.onThawed(replica, thawed);
        }
    }

    private void onRaftMessage(int from, Replica replica, RaftMessage message) {
        if (message instanceof RaftMessage.VoteRequest || message instanceof RaftMessage.LeaderCheck) {
            RangeDescriptor range = replica.descriptor();
            if (!range.hasMember(from)) {
                messenger.send(from, new PeerMessage.Obsolete(range.id(), range));
            }
        }
        if (!replica.probation.review()) {
            answerOnProbation(from, replica, message);
        } else if (lacksRoomFor(replica, message)) {
            nodesLoop.dispatch(() -> starvation.onTurnedAway(replica));
        } else if (!mustShed(replica, message)) {
            replica.raft.receive(from, message);
        }
    }

    private void answerOnProbation(int from, Replica replica, RaftMessage message) {
        // The replica may be waiting for a voter that has been replaced. If so, the sender will say so.
        messenger.send(from, new PeerMessage.Obsolete(replica.id, replica.descriptor()));
        if (message instanceof RaftMessage.LeaderCheck check) {
            // It led before the restart, and this node's heartbeats would keep its followers bound.
            messenger.send(from, new ForRaft(replica.id, new RaftMessage.Resigned(check.term())));
        } else if (message instanceof RaftMessage.Append && replica.probation.wantsLeadersWord()) {
            messenger.send(from, new PeerMessage.RejoinRequest(replica.id, messenger.incarnation()));
        }
    }

    private void onRejoinRequest(int from, Replica replica, PeerMessage.RejoinRequest request) {
        Leadership leadership = replica.raft.leadership();
        // Every election that could count a forgotten vote was over before the first request, which is repeated.
        long firstNanos = liveness.noteRejoinRequest(from);
        if (leadership != null && leadership.isConfirmedWithout(List.of(from), firstNanos)) {
            messenger.send(from, new PeerMessage.RejoinGrant(replica.id, request.incarnation(), leadership.term()));
        }
    }

    private void onDescriptor(int from, Replica replica, RangeDescriptor theirs) {
        RangeDescriptor ours = replica.descriptor();
        if (theirs.id() == ours.id() && theirs.generation() < ours.generation()) {
            messenger.send(from, new PeerMessage.Obsolete(ours.id(), ours));
        } else {
            // Any other peer may be hollow, or all that is left of its range.
            boolean lives = theirs.id() == ours.id() && from == replica.raft.leader();
            lifecycle.retireIfObsolete(replica, theirs, lives ? theirs.span() : null);
        }
    }

    /** A follower whose disk cannot keep up drops entries. The leader sends them again later. */
    private boolean mustShed(Replica replica, RaftMessage message) {
        return message instanceof RaftMessage.Append append
                && !append.entries().isEmpty()
                && (wal.pendingBytes() > LOG_BACKLOG_BYTES_MAX
                        || appliers.of(replica).hasFallenBehind());
    }

    /** The metadata group always gets through, since it decides what may be collected. */
    private boolean lacksRoomFor(Replica replica, RaftMessage message) {
        return message instanceof RaftMessage.Append append
                && replica.descriptor().holdsKeys()
                && room.turnsAway(append, replica.log, replica.isStalled());
    }
}
