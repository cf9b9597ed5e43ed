package io.stillframe.range.replica;

import io.stillframe.protocol.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** The callers who wait for entries that this replica proposed. Each is answered exactly once. */
final class Proposals {
    private record Proposal(long index, Consumer<Response> reply) {}

    private final Deque<Proposal> pending = new ArrayDeque<>(0);

    void add(long index, Consumer<Response> reply) {
        pending.add(new Proposal(index, reply));
    }

    void onApplied(long index, Response outcome) {
        Proposal first = pending.peek();
        if (first != null && first.index() == index) {
            pending.remove().reply().accept(outcome);
        }
    }

    /** Gives up on entries that another leader may overwrite. Those up to the commit index are still answered. */
    void abandonAfter(long commit) {
        while (!pending.isEmpty() && pending.getLast().index() > commit) {
            pending.removeLast().reply().accept(Replica.UNSETTLED);
        }
    }
}
