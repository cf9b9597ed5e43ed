package io.stillframe.range.replica;

import io.stillframe.range.WriteTrace;
import io.stillframe.range.WriteTrace.Stage;
import java.util.ArrayDeque;
import java.util.Deque;

/** The traced writes that a leader has logged and not yet committed. */
final class Traces {
    private record Traced(long index, WriteTrace trace) {}

    private final Deque<Traced> pending = new ArrayDeque<>(0);

    void onLogged(long index, WriteTrace trace) {
        trace.end(Stage.QUEUE);
        pending.add(new Traced(index, trace));
    }

    void onFlushed(Replica replica) {
        if (pending.isEmpty()) {
            return;
        }
        for (Traced traced : pending.reversed()) {
            if (traced.trace().hasEnded(Stage.PACING)) {
                return;
            }
            traced.trace().end(Stage.PACING);
            replica.whenDurable(() -> traced.trace().end(Stage.FSYNC));
        }
    }

    void onCommit(long commit) {
        while (!pending.isEmpty() && pending.element().index() <= commit) {
            pending.remove().trace().end(Stage.MAJORITY);
        }
    }

    void clear() {
        pending.clear();
    }
}
