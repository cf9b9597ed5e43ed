package io.stillframe.range.replica;

import static io.stillframe.runtime.Invariants.check;
import static java.util.Objects.requireNonNull;

import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The writes and seals that this replica proposes as leader. The caller of each write is answered exactly once. */
final class Proposals {
    record Proposal(long index, int bytes, Trace trace, Consumer<WriteOutcome> reply) {}

    /** The newest empty entry that this leader logged for a reader, and the last change before it. */
    private record Seal(long index, long term, long changedAt) {}

    final Traces traces = new Traces();
    private final NodeServices shared;
    private final Replica replica;
    private final Deque<Proposal> pending = new ArrayDeque<>(0);
    private long pendingBytes;
    private @Nullable Seal lastSeal;

    Proposals(NodeServices shared, Replica replica) {
        this.shared = shared;
        this.replica = replica;
    }

    void write(
            byte[] command,
            Footprint footprint,
            LongUnaryOperator stamping,
            Trace trace,
            Consumer<WriteOutcome> reply) {
        Leadership leadership = requireNonNull(replica.proposer());
        replica.marks.mark(footprint, replica.log.lastTimestamp());
        Entry entry = leadership.propose(Entry.Kind.DATA, command, stamping);
        replica.marks.onStamped(entry.timestamp());
        pending.add(new Proposal(entry.index(), command.length, trace, reply));
        traces.onLogged(pending.getLast());
        pendingBytes += command.length;
        shared.catchUp().onProposed(command.length);
    }

    void seal(long timestamp) {
        Leadership leadership = replica.proposer();
        if (leadership != null
                && replica.log.lastTimestamp() < timestamp
                && timestamp <= shared.clock().stamp()
                && !replica.shape().isFrozen()) {
            long changedAt = lastChange();
            Entry entry = leadership.propose(Entry.Kind.EMPTY, new byte[0]);
            lastSeal = new Seal(entry.index(), entry.term(), changedAt);
        }
    }

    long lastChange() {
        return lastSeal != null && lastSeal.index() == replica.log.lastIndex() && lastSeal.term() == replica.raft.term()
                ? lastSeal.changedAt()
                : replica.log.lastTimestamp();
    }

    void onApplied(long index, WriteOutcome outcome) {
        Proposal first = pending.peek();
        check(first == null || first.index() >= index, "every proposal is answered");
        if (first != null && first.index() == index) {
            answer(pending.remove(), outcome);
        }
    }

    /** Gives up on entries that another leader may overwrite. Those up to the commit index are still answered. */
    void abandonAfter(long commit) {
        traces.clear();
        while (!pending.isEmpty() && pending.getLast().index() > commit) {
            answer(pending.removeLast(), new WriteOutcome.Unsettled());
        }
    }

    void onColdKeysRead(long commit) {
        for (Proposal write : pending) {
            if (write.index() > commit) {
                return;
            }
            write.trace().endAs(Stage.STORE);
        }
    }

    long pendingBytes() {
        return pendingBytes;
    }

    private void answer(Proposal proposal, WriteOutcome outcome) {
        pendingBytes -= proposal.bytes();
        proposal.reply().accept(outcome);
    }
}
