package io.stillframe.range.serve;

import static java.util.Objects.requireNonNull;

import io.stillframe.raft.Lease;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.runtime.LoopThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Holds reads on the loops that brought them, until they have their {@link Confirmations}. A loop's reads of one round share a wait if
 * their leases rest on the same promises, as those of most ranges with the same followers do. So a line crosses to the range loop and
 * back once, however long it is. See {@code journal/cost-of-a-get.md}.
 */
final class ReadLines {
    /** A line goes on as one task, which must not keep its loop from its sockets for long. */
    private static final int READS_MAX = 256;

    private record Cause(Thread thread, Lease lease, long round) {}

    private final Confirmations confirmations;
    private final Map<Cause, Line> lines = new ConcurrentHashMap<>();

    ReadLines(Confirmations confirmations) {
        this.confirmations = confirmations;
    }

    /** Any thread. Goes on, on the caller's loop if it has one, once the view's lease is upheld or has lapsed. */
    void await(ReplicaView view, long round, Runnable read) {
        Cause cause = new Cause(Thread.currentThread(), requireNonNull(view.lease()), round);
        Line open = lines.get(cause);
        if (open == null || !open.tryAdd(read)) {
            Line line = new Line(cause, read);
            lines.put(cause, line);
            Executor home = LoopThread.currentLoop();
            confirmations.await(view, round, () -> home.execute(line));
        }
    }

    /** It needs its lock only if its thread has no loop, since the range loop then runs it. */
    private final class Line implements Runnable {
        private final Cause cause;
        private final List<Runnable> reads = new ArrayList<>();
        private boolean hasLeft;

        Line(Cause cause, Runnable first) {
            this.cause = cause;
            reads.add(first);
        }

        synchronized boolean tryAdd(Runnable read) {
            return !hasLeft && reads.size() < READS_MAX && reads.add(read);
        }

        @Override
        public void run() {
            synchronized (this) {
                hasLeft = true;
            }
            lines.remove(cause, this);
            reads.forEach(Runnable::run);
        }
    }
}
