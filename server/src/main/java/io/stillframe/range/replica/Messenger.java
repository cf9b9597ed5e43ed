package io.stillframe.range.replica;

import io.stillframe.raft.RaftMessage;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Outbox;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.peer.Peers;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Sends messages about ranges. Any range loop may use it. */
public final class Messenger {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(1);

    private final LocalNode node;
    private final Outbox outbox;
    private final Loop strand;
    private final AtomicBoolean flushQueued = new AtomicBoolean();
    private final Vouching vouching;
    private final Consumer<PeerMessage.ForRange> toSelf;
    private boolean retryQueued;

    /** {@code toSelf} takes the messages that this node sends itself, as between the two halves of a merge. */
    public Messenger(LocalNode node, Outbox outbox, Vouching vouching, Consumer<PeerMessage.ForRange> toSelf) {

        this.node = node;
        this.outbox = outbox;
        this.strand = node.loop().newStrand();
        this.vouching = vouching;
        this.toSelf = toSelf;
    }

    /** It goes with the next frame. A peer that is shut out gets nothing on which it could commit. */
    public void send(int to, PeerMessage.ForRange message) {
        if (to == node.id()) {
            node.loop().execute(() -> toSelf.accept(message));
        } else if (!vouching.shutsOut(to) || !isVoteOrAcknowledgement(message)) {
            outbox.add(to, message);
            requestFlush();
        }
    }

    /** The flush comes after the tasks that are queued already, so their messages share its frames. */
    private void requestFlush() {
        if (!flushQueued.get() && flushQueued.compareAndSet(false, true)) {
            strand.execute(this::flush);
        }
    }

    private void flush() {
        flushQueued.set(false);
        if (outbox.flush(strand.nanoTime()) && !retryQueued) {
            retryQueued = true;
            strand.schedule(RETRY_PAUSE, () -> {
                retryQueued = false;
                requestFlush();
            });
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
