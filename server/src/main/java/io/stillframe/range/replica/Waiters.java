package io.stillframe.range.replica;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** One replica's {@link Waiter}s, in order of arrival. Whoever adds one bounds their number. */
final class Waiters {
    private record Waiting(Waiter waiter, long deadlineNanos) {}

    private final Loop loop;
    private List<Waiting> waiting = List.of();
    private boolean queuedOnNodesLoop;

    /** The loop is the node's. */
    Waiters(Loop loop) {
        this.loop = loop;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void add(Waiter waiter, Duration patience) {
        keep(new Waiting(waiter, loop.nanoTime() + patience.toNanos()));
    }

    void advance(Replica replica) {
        if (waiting.isEmpty()) {
            return;
        }
        long now = loop.nanoTime();
        for (Waiting next : takeAll()) {
            if (!mayRun(next.waiter())) {
                keep(next);
                advanceOnNodesLoop(replica);
                continue;
            }
            if (next.waiter().advance(replica)) {
                continue;
            }
            if (now - next.deadlineNanos() > 0) {
                next.waiter().abandon();
            } else {
                keep(next);
            }
        }
    }

    boolean mayRun(Waiter waiter) {
        return waiter.isConfined() || loop.inLoop();
    }

    private void advanceOnNodesLoop(Replica replica) {
        if (!queuedOnNodesLoop) {
            queuedOnNodesLoop = true;
            loop.execute(() -> {
                queuedOnNodesLoop = false;
                advance(replica);
            });
        }
    }

    void abandonAll() {
        takeAll().forEach(next -> next.waiter().abandon());
    }

    private void keep(Waiting next) {
        if (waiting.isEmpty()) {
            waiting = new ArrayList<>();
        }
        waiting.add(next);
    }

    private List<Waiting> takeAll() {
        List<Waiting> all = waiting;
        waiting = List.of();
        return all;
    }
}
