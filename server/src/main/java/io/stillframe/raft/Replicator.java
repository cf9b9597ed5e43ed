package io.stillframe.raft;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Progress.Mode;
import io.stillframe.raft.RaftMessage.Append;
import java.time.Duration;
import java.util.List;

/** What a leader sends to each member during one term: entries, news of commits, probes or a copy. */
final class Replicator {
    private static final Knob APPEND_BYTES_MAX = Knob.limit("bytes of an append", 512 << 10);
    private static final Knob PROBE_AFTER = Knob.time("probe", Duration.ofMillis(150));

    /** A member within this many entries of the commit index counts as caught up. */
    private static final Knob CAUGHT_UP_ENTRIES = Knob.limit("lag of a caught-up member", 5000, 20);

    /** A member has at most twice this many unacknowledged bytes. */
    private static final Knob WINDOW_BYTES = Knob.limit("window of appends", 2 << 20);

    private static final int ENTRY_BYTES_GUESS = 256;

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private final Promises promises;
    private final long term;
    private final long firstIndex;
    private final Runnable wake;

    Replicator(Raft raft, RaftLog log, RaftHost host, Promises promises) {
        this.raft = raft;
        this.log = log;
        this.host = host;
        this.promises = promises;
        this.term = log.term();
        this.firstIndex = log.lastIndex() + 1;
        this.wake = host::wake;
    }

    boolean isStreamingTo(Progress member) {
        return member.mode == Mode.STREAMING && isAlive(member);
    }

    /** A member that cannot be called gives no promise, and one whose disk is stuck asks for none. */
    boolean takesEntries(Progress member) {
        return isStreamingTo(member)
                && member.sure
                && member.epoch == promises.heldFrom(member.node)
                && promises.givenTo(member.node) != Promises.NO_EPOCH
                && !member.isLate(raft.commit());
    }

    boolean isClose(Progress member) {
        return member.applied + host.valueOf(CAUGHT_UP_ENTRIES) >= raft.commit();
    }

    /** Returns whether the member still needs watching. */
    boolean tick(Progress member, long nowNanos) {
        member.watch(raft.commit(), nowNanos);
        member.probeDue |= member.polled && isStreamingTo(member);
        member.polled = false;
        member.hasHadTurn &= isAlive(member);
        if (!isAlive(member) || isSettled(member) || onlyAwaitsTurn(member)) {
            return false;
        }
        member.probeDue |= nowNanos - member.waitingSinceNanos > host.valueOf(PROBE_AFTER);
        if (!member.probeDue && hasNewsOfCommit(member)) {
            send(member, List.of());
        }
        return true;
    }

    void startCopy(Progress member) {
        if (member.mode != Mode.COPYING && host.hasData()) {
            member.mode = Mode.COPYING;
            host.startCopy(member.node);
        }
    }

    /** A member is paced if it lacks committed entries, and a majority keeps up without it. */
    void replicate(Progress member, boolean paced) {
        member.awaitsTurn = false;
        if (member.mode != Mode.COPYING && member.next <= log.baseIndex() && isAlive(member)) {
            startCopy(member);
        }
        while (mayStream(member) && (!paced || takeTurn(member))) {
            List<Entry> entries = log.entries(member.next, log.lastIndex(), (int) host.valueOf(APPEND_BYTES_MAX), wake);
            if (entries.isEmpty()) {
                break;
            }
            send(member, entries);
            settleTurn(member, entries);
        }
        boolean urgentCommit = member.sentCommit < raft.urgentIndex() && hasNewsOfCommit(member);
        if (member.probeDue || urgentCommit) {
            send(member, List.of());
        }
    }

    /** A turn is paid for before its entries are read, or every range would start to read at once. */
    private boolean takeTurn(Progress member) {
        if (member.prepaidBytes == 0 && host.mayCatchUp(member.node, member.hasHadTurn)) {
            member.hasHadTurn = true;
            long missing = log.lastIndex() - member.next + 1;
            member.prepaidBytes = Math.min(missing * ENTRY_BYTES_GUESS, host.valueOf(APPEND_BYTES_MAX));
            host.chargeCatchUp(member.prepaidBytes);
        }
        member.awaitsTurn = member.prepaidBytes == 0;
        return !member.awaitsTurn;
    }

    private boolean onlyAwaitsTurn(Progress member) {
        return member.awaitsTurn && !member.owesAnswer() && member.epoch == promises.heldFrom(member.node);
    }

    private void settleTurn(Progress member, List<Entry> sent) {
        if (member.prepaidBytes > 0) {
            host.chargeCatchUp(
                    sent.stream().mapToLong(entry -> entry.payload().length).sum() - member.prepaidBytes);
            member.prepaidBytes = 0;
        }
    }

    private boolean mayStream(Progress member) {
        return member.mode == Mode.STREAMING
                && member.next <= log.lastIndex()
                && member.next > log.baseIndex()
                && mayHaveThisTermsEntries(member)
                && member.hasWindow(host.valueOf(WINDOW_BYTES))
                && isAlive(member)
                && host.hasRoomFor(member.node);
    }

    /**
     * A learner cannot stand. With the only entry of a term that never committed any, it would also refuse its vote to a
     * candidate that needs it, having logged its promotion.
     */
    private boolean mayHaveThisTermsEntries(Progress member) {
        return raft.commit() >= firstIndex || raft.members().isVoter(member.node);
    }

    private boolean hasNewsOfCommit(Progress member) {
        return member.mode == Mode.STREAMING && member.sentCommit < Math.min(raft.commit(), member.next - 1);
    }

    private void send(Progress member, List<Entry> entries) {
        if (member.probeDue || !member.owesAnswer()) {
            member.waitingSinceNanos = host.nanoTime();
        }
        long previous = Math.max(member.next - 1, log.baseIndex());
        host.send(member.node, new Append(term, previous, log.termAt(previous), raft.commit(), entries));
        for (int i = 0; i < entries.size(); i++) {
            member.onSent(entries.get(i));
        }
        member.sentCommit = Math.min(raft.commit(), member.next - 1);
        member.probeDue = false;
    }

    private boolean isSettled(Progress member) {
        return member.mode == Mode.STREAMING
                && member.commit == log.lastIndex()
                && member.sure
                && isClose(member)
                && member.epoch == promises.heldFrom(member.node)
                && raft.members().isVoter(member.node);
    }

    private boolean isAlive(Progress member) {
        return promises.seemsAlive(member.node);
    }
}
