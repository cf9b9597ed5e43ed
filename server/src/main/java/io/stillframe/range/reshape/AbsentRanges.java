package io.stillframe.range.reshape;

import io.stillframe.raft.Ballots;
import io.stillframe.raft.Promises;
import io.stillframe.raft.RaftMessage;
import io.stillframe.raft.RaftMessage.Weight;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.PeerMessage.ForRaft;
import io.stillframe.range.peer.PeerMessage.ForRange;
import io.stillframe.range.replica.LogReplay;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.state.Tombstone;
import io.stillframe.wal.Wal;

/** Answers for ranges that have no replica here: those that have left, and those whose split has yet to be applied. */
public final class AbsentRanges {
    private final Wal wal;
    private final ReplicaScheduler scheduler;
    private final Messenger messenger;
    private final Liveness liveness;
    private final Vouching vouching;
    private final LogReplay replay;
    private final Tombstones tombstones;
    private final EarlyProbes earlyProbes;

    public AbsentRanges(ReplicaServices services, LogReplay replay, Tombstones tombstones, EarlyProbes earlyProbes) {
        this.wal = services.shared().wal();
        this.scheduler = services.scheduler();
        this.messenger = services.messenger();
        this.liveness = services.shared().liveness();
        this.vouching = services.shared().vouching();
        this.replay = replay;
        this.tombstones = tombstones;
        this.earlyProbes = earlyProbes;
    }

    public void answer(int from, ForRange message) {
        long id = message.rangeId();
        switch (message) {
            case ForRaft(long _, RaftMessage.Append append) -> {
                // A copy that came just after the range's birth would erase its keys.
                if (!earlyProbes.keep(id, from, append) && !(replay.isUnborn(id) && replay.isUnderWay())) {
                    messenger.send(from, new ForRaft(id, new RaftMessage.NeedsCopy(append.term(), Promises.NO_EPOCH)));
                }
            }
            case ForRaft(long _, RaftMessage.LeaderCheck check) ->
                messenger.send(from, new ForRaft(id, new RaftMessage.Resigned(check.term())));
            case ForRaft(long _, RaftMessage.VoteRequest request) ->
                tombstones.find(id, tombstone -> voteWithoutReplica(from, id, request, tombstone));
            case PeerMessage.FreezeRequest request ->
                tombstones.find(id, tombstone -> {
                    if (tombstone.generation() > request.generation() && !tombstone.isMergedAway()) {
                        messenger.send(from, new PeerMessage.Thawed(request.leftId(), id, request.generation()));
                    }
                });
            default -> {}
        }
    }

    /**
     * A member that missed the split which made this range still votes, or the others could lack a majority. One that is only
     * replaying the split has the range's data, so its refusal must not be passed over.
     */
    private void voteWithoutReplica(int from, long id, RaftMessage.VoteRequest request, Tombstone tombstone) {
        if (!tombstone.exists() && vouching.mayVoteWithoutReplica() && liveness.mayVote()) {
            Weight weight = vouching.doubts().mayHaveForgotten(id) ? Weight.IN_DOUBT : Weight.SURE;
            RaftMessage.VoteReply vote = replay.mayBeBorn(id)
                    ? Ballots.cast(wal.log(id), from, request).withWeight(weight)
                    : Ballots.castWithoutData(wal.log(id), from, request, weight);
            RaftMessage reply = vote.withAlibi(vouching.alibiWithoutReplica(id));
            scheduler.whenDurable(() -> messenger.send(from, new ForRaft(id, reply)));
        }
    }
}
