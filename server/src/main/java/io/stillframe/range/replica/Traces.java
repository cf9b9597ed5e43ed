package io.stillframe.range.replica;

import io.stillframe.range.replica.Proposals.Proposal;
import io.stillframe.trace.Stage;
import java.util.ArrayDeque;
import java.util.Deque;

/** Takes the traces of the writes that a leader has logged through their stages, until they are committed. */
final class Traces {
    private final Deque<Proposal> unsent = new ArrayDeque<>(0);
    private final Deque<Proposal> syncing = new ArrayDeque<>(0);
    private final Deque<Proposal> durable = new ArrayDeque<>(0);

    void onLogged(Proposal write) {
        write.trace().begin(Stage.PACING);
        unsent.add(write);
    }

    void onFlushed() {
        while (!unsent.isEmpty()) {
            syncing.add(advance(unsent, Stage.FSYNC));
        }
    }

    void onDurable(long index) {
        while (startsBy(syncing, index)) {
            durable.add(advance(syncing, Stage.MAJORITY));
        }
    }

    void onCommit(long index) {
        commit(durable, index);
        commit(syncing, index);
        commit(unsent, index);
    }

    void clear() {
        unsent.clear();
        syncing.clear();
        durable.clear();
    }

    private static void commit(Deque<Proposal> writes, long index) {
        while (startsBy(writes, index)) {
            advance(writes, Stage.APPLY);
        }
    }

    private static boolean startsBy(Deque<Proposal> writes, long index) {
        return !writes.isEmpty() && writes.element().index() <= index;
    }

    private static Proposal advance(Deque<Proposal> writes, Stage next) {
        Proposal write = writes.remove();
        write.trace().begin(next);
        return write;
    }
}
