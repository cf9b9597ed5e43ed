package io.stillframe.gateway;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.rpc.server.RequestWatcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one connection's operations so that those on one key take effect in order, and all others concurrently.
 *
 * <p>Each key in use has a lane. Consecutive writes share it, because the backend keeps them in order. Anything else
 * has it alone: of two reads in flight together, the later could see the older value. Reads that queue behind one
 * another are answered by a single read, so a hot key costs a round trip for each run of them and not for each one.
 * A read that still waits when a write of its key arrives gives up its place, and is answered from just before that
 * write. So reads and writes in turn on a hot key do not each wait for the one before.
 */
final class Sequencer {
    /** Each operation is compared with all of them, and each may bring a large page. */
    private static final int SPANS_MAX = 16;

    private static final Reply CLOSED =
            new Reply.Failure(ErrorCode.UNAVAILABLE, "the connection is closing, so the command was not run");

    private final Backend backend;
    private final RequestWatcher watcher;
    private final Map<Key, KeyLane> lanes = new HashMap<>();

    /** The spans in use. */
    private final List<Span> spans = new ArrayList<>();

    /** An operation that meets one on a span, or one on a span that meets any other, and all that came after it. */
    private final ArrayDeque<Task> held = new ArrayDeque<>(1);

    private final ArrayDeque<Task> ready = new ArrayDeque<>(1);

    /** The key that last held up an operation on a span. While it is in use, the other lanes need not be searched again. */
    private @Nullable Key blocker;

    private boolean starting;
    private boolean closed;

    Sequencer(Backend backend) {
        this(backend, RequestWatcher.NONE);
    }

    Sequencer(Backend backend, RequestWatcher watcher) {
        this.watcher = watcher;
        this.backend = backend;
    }

    void submit(RedisOperation operation, Consumer<Reply> onReply) {
        Task plain = new Task(operation, onReply);
        Task task = plain.keys.size() > Limits.ORDINARY_KEYS_MAX ? new Task(alone(operation), onReply) : plain;
        held.add(task);
        releaseHeld();
        startReady();
        if (!task.started) {
            task.queued = true;
            task.queuedNanos = System.nanoTime();
        }
    }

    /** What has not started by now never does. Its node is stopping, or its client has gone and may be writing the same keys anew. */
    void close() {
        closed = true;
    }

    /** A command of very many keys takes no lanes. It counts as one on every key, and runs on another loop. */
    private static RedisOperation alone(RedisOperation large) {
        return new RedisOperation.OnSpan(Span.ALL, backend -> backend.aside(large::run));
    }

    private void releaseHeld() {
        while (!held.isEmpty() && mayAdmit(held.getFirst())) {
            admit(held.removeFirst());
        }
    }

    private boolean mayAdmit(Task task) {
        if (task.operation instanceof RedisOperation.OnSpan wide) {
            Span span = wide.span();
            return spans.size() < SPANS_MAX && spans.stream().noneMatch(span::overlaps) && !hasLaneIn(span);
        }
        return spans.isEmpty()
                || spans.stream().noneMatch(span -> task.keys.stream().anyMatch(span::contains));
    }

    private boolean hasLaneIn(Span span) {
        if (blocker == null || !lanes.containsKey(blocker)) {
            blocker = lanes.keySet().stream().filter(span::contains).findAny().orElse(null);
        }
        return blocker != null;
    }

    private void admit(Task task) {
        List<Key> keys = task.keys;
        if (task.operation instanceof RedisOperation.OnSpan wide) {
            spans.add(wide.span());
        }
        for (Key key : keys) {
            KeyLane lane = lanes.computeIfAbsent(key, KeyLane::new);
            Task last = lane.waiting.peekLast();
            if (last != null && last.canShareRead() && task.canShareRead()) {
                last.addSharer(task);
                return;
            }
            if (last != null && last.canShareRead() && last.grantedLanes == 0 && task.canPassRead(backend)) {
                task.pass(lane.waiting.removeLast());
            }
            if (last != task) {
                lane.waiting.add(task);
                task.lanes.add(lane);
            }
        }
        if (keys.isEmpty()) {
            ready.add(task);
        }
        task.lanes.forEach(this::grantNext);
    }

    /** A task stays first in its lanes until it starts, so a later write cannot reach the backend before it. */
    private void grantNext(KeyLane lane) {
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
        task.started = true;
        if (task.queued) {
            long nanos = System.nanoTime() - task.queuedNanos;
            watcher.onGatewayWait(task.operation.writes(), nanos, task.keys.isEmpty() ? 0 : nanos, () -> task.keys);
        }
        for (KeyLane lane : task.lanes) {
            lane.waiting.removeFirst();
            lane.granted = false;
            lane.running++;
            lane.runningWrites = task.isOrderedWrite();
            grantNext(lane);
        }
        if (closed) {
            task.refuse(CLOSED);
            finish(task);
        } else {
            task.run(backend, () -> finish(task));
        }
    }

    private void finish(Task task) {
        for (KeyLane lane : task.lanes) {
            lane.running--;
            if (lane.running == 0 && lane.waiting.isEmpty()) {
                lanes.remove(lane.key);
            } else {
                grantNext(lane);
            }
        }
        if (task.operation instanceof RedisOperation.OnSpan wide) {
            spans.remove(wide.span());
        }
        releaseHeld();
        startReady();
    }
}
