package io.stillframe.gateway;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's operations so that those on one key take effect in order, and all others concurrently.
 *
 * <p>Each key in use has a lane. Consecutive writes share it, because the backend keeps them in order. Anything else
 * has it alone: of two reads in flight together, the later could see the older value. Reads that queue behind one
 * another are answered by a single read, so a hot key costs a round trip for each run of them and not for each one.
 */
final class Scheduler {
    /** Each operation is compared with all of them, and each may bring a large page. */
    private static final int SPANS_MAX = 16;

    private final Backend backend;
    private final Map<Key, Lane> lanes = new HashMap<>();

    /** The spans in use. */
    private final List<Span> spans = new ArrayList<>();

    /** An operation that meets one on a span, or one on a span that meets any other, and all that came after it. */
    private final ArrayDeque<Task> held = new ArrayDeque<>(1);

    private final ArrayDeque<Task> ready = new ArrayDeque<>(1);

    /** The key that last held up an operation on a span. While it is in use, the other lanes need not be searched again. */
    private @Nullable Key blocker;

    private boolean starting;

    Scheduler(Backend backend) {
        this.backend = backend;
    }

    void submit(Operation operation, Consumer<Reply> onReply) {
        held.add(new Task(operation.keys().size() > Limits.ORDINARY_KEYS_MAX ? alone(operation) : operation, onReply));
        releaseHeld();
        startReady();
    }

    /** A command of very many keys takes no lanes. It counts as one on every key, and runs on another loop. */
    private static Operation alone(Operation large) {
        return new Operation.OnSpan(Span.ALL, backend -> backend.aside(large::run));
    }

    private void releaseHeld() {
        while (!held.isEmpty() && mayAdmit(held.getFirst().operation)) {
            admit(held.removeFirst());
        }
    }

    private boolean mayAdmit(Operation operation) {
        if (operation instanceof Operation.OnSpan wide) {
            Span span = wide.span();
            return spans.size() < SPANS_MAX && spans.stream().noneMatch(span::overlaps) && !hasLaneIn(span);
        }
        return spans.isEmpty()
                || spans.stream().noneMatch(span -> operation.keys().stream().anyMatch(span::contains));
    }

    private boolean hasLaneIn(Span span) {
        if (blocker == null || !lanes.containsKey(blocker)) {
            blocker = lanes.keySet().stream().filter(span::contains).findAny().orElse(null);
        }
        return blocker != null;
    }

    private void admit(Task task) {
        List<Key> keys = task.operation.keys();
        if (task.canShareRead() && joinWaitingRead(keys.getFirst(), task)) {
            return;
        }
        if (task.operation instanceof Operation.OnSpan wide) {
            spans.add(wide.span());
        }
        for (Key key : keys) {
            Lane lane = lanes.computeIfAbsent(key, Lane::new);
            if (lane.waiting.peekLast() != task) {
                lane.waiting.add(task);
                task.lanes.add(lane);
            }
        }
        if (keys.isEmpty()) {
            ready.add(task);
        }
        task.lanes.forEach(this::grantNext);
    }

    private boolean joinWaitingRead(Key key, Task task) {
        Lane lane = lanes.get(key);
        Task last = lane == null ? null : lane.waiting.peekLast();
        if (last == null || !last.canShareRead()) {
            return false;
        }
        last.addSharer(task);
        return true;
    }

    /** A task stays first in its lanes until it starts, so a later write cannot reach the backend before it. */
    private void grantNext(Lane lane) {
        Task next = lane.waiting.peekFirst();
        if (next == null || lane.granted || (lane.running > 0 && !(lane.runningWrites && next.isOrderedWrite()))) {
            return;
        }
        lane.granted = true;
        next.grantedLanes++;
        if (next.grantedLanes == next.lanes.size()) {
            ready.add(next);
        }
    }

    /** A loop and not a recursion, since operations that fail at once would otherwise nest as deep as the pipeline. */
    private void startReady() {
        if (starting) {
            return;
        }
        starting = true;
        while (!ready.isEmpty()) {
            start(ready.removeFirst());
        }
        starting = false;
    }

    private void start(Task task) {
        for (Lane lane : task.lanes) {
            lane.waiting.removeFirst();
            lane.granted = false;
            lane.running++;
            lane.runningWrites = task.isOrderedWrite();
            grantNext(lane);
        }
        Futures.attempt(() -> task.run(backend))
                .whenComplete((reply, failure) -> finish(task, failure == null ? reply : Reply.failure(failure)));
    }

    private void finish(Task task, Reply reply) {
        for (Lane lane : task.lanes) {
            lane.running--;
            if (lane.running == 0 && lane.waiting.isEmpty()) {
                lanes.remove(lane.key);
            } else {
                grantNext(lane);
            }
        }
        if (task.operation instanceof Operation.OnSpan wide) {
            spans.remove(wide.span());
        }
        task.deliver(reply);
        releaseHeld();
        startReady();
    }

    private static final class Lane {
        final Key key;
        final ArrayDeque<Task> waiting = new ArrayDeque<>(1);
        boolean granted;
        int running;
        boolean runningWrites;

        Lane(Key key) {
            this.key = key;
        }
    }

    private static final class Task {
        final Operation operation;
        final Consumer<Reply> onReply;
        final List<Lane> lanes = new ArrayList<>(1);
        int grantedLanes;

        /** Later reads of the same key that take their answer from this one. */
        private @Nullable List<Task> sharers;

        /** What a sharer made of the shared read, unless that failed. */
        private @Nullable Reply sharedReply;

        Task(Operation operation, Consumer<Reply> onReply) {
            this.operation = operation;
            this.onReply = onReply;
        }

        boolean isOrderedWrite() {
            return operation instanceof Operation.Change || operation instanceof Operation.Commit;
        }

        boolean canShareRead() {
            return operation instanceof Operation.Read read && read.isNewestOfOneKey();
        }

        void addSharer(Task task) {
            if (sharers == null) {
                sharers = new ArrayList<>();
            }
            sharers.add(task);
        }

        CompletableFuture<Reply> run(Backend backend) {
            List<Task> others = sharers;
            if (others == null || !(operation instanceof Operation.Read read)) {
                return operation.run(backend);
            }
            return backend.get(read.keys(), read.asOf()).thenApply(versions -> {
                for (Task other : others) {
                    other.sharedReply =
                            ((Operation.Read) other.operation).reply().apply(versions);
                }
                return read.reply().apply(versions);
            });
        }

        void deliver(Reply reply) {
            onReply.accept(reply);
            if (sharers != null) {
                sharers.forEach(other -> other.onReply.accept(other.sharedReply == null ? reply : other.sharedReply));
            }
        }
    }
}
