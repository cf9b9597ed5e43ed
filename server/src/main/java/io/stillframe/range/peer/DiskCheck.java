package io.stillframe.range.peer;

import io.stillframe.wal.Wal;
import java.util.function.Consumer;

/**
 * Compares this node's log with how far its peers remember it to have been, and keeps that memory for them. A peer is
 * told nothing of this node's position until it has vouched, so its first answer can only speak of earlier runs.
 */
public final class DiskCheck {
    private final Wal wal;
    private final Doubts doubts;
    private final PeerTable peers;
    private final Consumer<String> onStale;
    private final boolean inDoubt;
    private final long startPosition;
    private boolean stale;

    /** {@code inDoubt} says that the machine itself cannot show the disk to be current. */
    public DiskCheck(Wal wal, Outbox outbox, boolean inDoubt, Consumer<String> onStale) {
        this.wal = wal;
        this.doubts = new Doubts(wal);
        this.peers = outbox.peers;
        this.onStale = onStale;
        this.inDoubt = inDoubt;
        this.startPosition = wal.durablePosition();
    }

    /** Call it on the loop, before the log is written. */
    public void begin() {
        doubts.noteAnswersToFirstRelease();
        if (inDoubt) {
            doubts.add(startPosition);
            // Once peers have seen this, a twin of the directory that is left on another machine is old to them.
            wal.advancePosition();
            wal.sync(() -> {});
        }
    }

    /** Whether the peer has confirmed that this node's disk is not old. Until then its messages are ignored. */
    public boolean isVouchedBy(int node) {
        return !stale && peers.get(node).vouched;
    }

    /** Whether the peer has also written down that this run got further than any other copy of the directory. */
    public boolean isFollowedBy(int node) {
        return !stale && peers.get(node).follows;
    }

    boolean isStale() {
        return stale;
    }

    boolean hasRunBefore() {
        return startPosition > 0;
    }

    /** Takes in how far the peer remembers this node's log to have been. */
    void onAnswer(Peer peer, long witnessed) {
        if (peer.vouched) {
            peer.follows |= witnessed > startPosition;
            return;
        }
        long endOfLog = doubts.awaitAnswerFrom(peer.id) ? doubts.endOfLogFor(peer.id) : startPosition;
        if (witnessed > endOfLog) {
            stale = true;
            onStale.accept("node %d has seen this node's log at position %d, but its disk ended at %d"
                    .formatted(peer.id, witnessed, endOfLog));
        } else if (doubts.awaitAnswerFrom(peer.id)) {
            doubts.noteAnswerFrom(peer.id);
            peer.answerSyncing = true;
            wal.sync(() -> peer.vouched = true);
        } else if (!peer.answerSyncing) {
            peer.vouched = true;
        }
    }

    /** Notes a peer's position. The first of each of its runs is reported back only once it is on disk. */
    void onPosition(Peer peer, long incarnation, long position) {
        if (position > 0 && peer.witnessedIncarnation != incarnation) {
            peer.witnessedIncarnation = incarnation;
            peer.witnessedBeforeSync = wal.witnessed(peer.id);
            peer.witnessSyncs++;
            wal.sync(() -> peer.witnessSyncs--);
        }
        wal.witness(peer.id, position);
        doubts.noteWitnessed(peer.id);
    }

    /** How far to tell a run of the peer that its log has been seen. */
    long witnessed(Peer peer, long incarnation) {
        boolean unsynced = peer.witnessSyncs > 0 && peer.witnessedIncarnation == incarnation;
        return unsynced ? peer.witnessedBeforeSync : wal.witnessed(peer.id);
    }
}
