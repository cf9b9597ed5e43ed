package io.stillframe.range.replica;

import io.stillframe.raft.RaftMessage;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Outbox;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.Peers;
import java.util.function.Consumer;

/** Sends messages about ranges. Only the range loop uses it. */
public final class Messenger {
    private final LocalNode node;
    private final Outbox outbox;
    private final ReplicaScheduler scheduler;
    private final Vouching vouching;
    private final Consumer<PeerMessage.ForRange> toSelf;

    /** {@code toSelf} takes the messages that this node sends itself, as between the two halves of a merge. */
    public Messenger(
            LocalNode node,
            Outbox outbox,
            ReplicaScheduler scheduler,
            Vouching vouching,
            Consumer<PeerMessage.ForRange> toSelf) {
        this.node = node;
        this.outbox = outbox;
        this.scheduler = scheduler;
        this.vouching = vouching;
        this.toSelf = toSelf;
    }

    /** It goes with the next round's frame. A peer that is shut out gets nothing on which it could commit. */
    public void send(int to, PeerMessage.ForRange message) {
        if (to == node.id()) {
            node.loop().execute(() -> toSelf.accept(message));
        } else if (!vouching.shutsOut(to) || !isVoteOrAcknowledgement(message)) {
            outbox.add(to, message);
            scheduler.requestRound();
        }
    }

    /** It goes at once, on the connection for copies. */
    public void sendBulk(int to, PeerMessage.OfCopy message) {
        outbox.sendNow(to, Peers.Lane.BULK, message);
    }

    boolean hasRoomFor(int to) {
        return outbox.hasRoomFor(to);
    }

    /** What tells this run of the node from its others. */
    public long incarnation() {
        return outbox.incarnation;
    }

    private static boolean isVoteOrAcknowledgement(PeerMessage.ForRange message) {
        return message instanceof PeerMessage.ForRaft(long _, RaftMessage sent)
                && (sent instanceof RaftMessage.VoteReply || sent instanceof RaftMessage.AppendReply);
    }
}
