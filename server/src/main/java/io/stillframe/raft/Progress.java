package io.stillframe.raft;

import io.stillframe.raft.RaftMessage.Appended;
import io.stillframe.raft.RaftMessage.Rejected;
import java.time.Duration;

/** What a leader knows of one other member. */
final class Progress {
    private static final long LATE_NANOS = Duration.ofSeconds(2).toNanos();

    enum Mode {
        /** Looking for the place where the logs agree, one empty append at a time. */
        PROBING,
        /** Sending entries without waiting for answers. */
        STREAMING,
        /** Waiting for the host to copy the applied state. */
        COPYING
    }

    final int node;

    /** A learner becomes a voter only after applying this, which proves that it is no leftover of an earlier stay. */
    final long catchUpIndex;

    Mode mode = Mode.PROBING;
    long match;
    long next;
    long commit;
    long applied;
    long sentCommit;
    long epoch = Promises.NO_EPOCH;

    /** Whether to send an append at the next flush even if it has no entries. */
    boolean probeDue = true;

    /** Whether someone waits to hear that it has applied more, which it says only when asked. */
    boolean polled;

    /** When the member last answered, was last probed, or was first left owing an answer. */
    long waitingSinceNanos;

    /** What was paid for its next run of old entries, while that is being read. */
    long prepaidBytes;

    /** Whether it has had such a turn since the logs were last compared, and whether it was just refused one. */
    boolean hasHadTurn;

    boolean awaitsTurn;

    /** Whether it has caught up once in this epoch. Until then its vote may be in doubt, as after a reboot. */
    boolean sure;

    private long awaitedIndex;
    private long awaitedSinceNanos;
    private boolean late;
    private long windowEndIndex;
    private long windowBytes;

    Progress(int node, long lastIndex) {
        this.node = node;
        this.catchUpIndex = lastIndex;
        this.next = lastIndex + 1;
    }

    void probeAfter(long index) {
        mode = Mode.PROBING;
        hasHadTurn = false;
        next = Math.max(index, match) + 1;
        probeDue = true;
        windowEndIndex = 0;
        windowBytes = 0;
    }

    void onAppended(Appended reply, long nowNanos) {
        if (reply.match() > match || reply.commit() > commit) {
            waitingSinceNanos = nowNanos;
        }
        match = Math.max(match, reply.match());
        next = Math.max(next, match + 1);
        commit = Math.max(commit, reply.commit());
        applied = reply.applied();
        if (mode == Mode.PROBING && match == next - 1) {
            mode = Mode.STREAMING;
        }
    }

    void onRejected(Rejected reply) {
        if (mode != Mode.COPYING && reply.previousIndex() == match && reply.hint() < match) {
            // It runs on a copy of the disk that acknowledged those entries.
            match = 0;
            commit = 0;
            probeAfter(reply.hint());
            return;
        }
        boolean current = switch (mode) {
            case PROBING -> reply.previousIndex() == next - 1;
            case STREAMING -> reply.previousIndex() > match;
            case COPYING -> false;
        };
        if (current) {
            probeAfter(reply.hint());
        }
    }

    /** Times how long the member takes to log what is committed. */
    void watch(long leadersCommit, long nowNanos) {
        boolean overdue = nowNanos - awaitedSinceNanos > LATE_NANOS;
        if (match >= awaitedIndex) {
            late &= overdue && match < leadersCommit;
            awaitedIndex = leadersCommit;
            awaitedSinceNanos = nowNanos;
        } else {
            late |= overdue;
        }
    }

    /** Counting entries cannot tell: a member whose disk is full may lack only one. */
    boolean isLate(long leadersCommit) {
        return late && match < leadersCommit;
    }

    boolean hasWindow(long bytesMax) {
        if (windowBytes >= bytesMax && match >= windowEndIndex) {
            windowEndIndex = next - 1;
            windowBytes = 0;
        }
        return windowBytes < bytesMax;
    }

    void onSent(Entry entry) {
        next = entry.index() + 1;
        windowBytes += entry.payload().length;
    }

    boolean owesAnswer() {
        return match < next - 1 || commit < sentCommit;
    }
}
