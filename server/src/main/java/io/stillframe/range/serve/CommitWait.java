package io.stillframe.range.serve;

import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.state.WriteOutcome;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds each answer back until cluster time has passed every write that it reveals; see {@link ClusterClock}. A write's
 * answer waits for its own entry, which covers a failed condition and an answer repeated from a receipt too: what those
 * tell of lies earlier in the log. Most answers are due by the time they get here. Nothing of a range's is held, and a
 * request counts against the node's memory until it is answered. See {@code journal/cluster-clock.md}.
 */
final class CommitWait {
    private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

    /** Bounds may be renewed at any moment, so a long wait is not left to one timer. */
    private static final long PAUSE_NANOS_MAX = Duration.ofMillis(10).toNanos();

    private static final String NO_TIME = "this node has lost track of cluster time; see `stillframe status`";
    private static final WriteOutcome WRITE_UNSETTLED =
            new WriteOutcome.Answer(new Response.Failure(ErrorCode.UNKNOWN, NO_TIME));
    static final Response READ_REFUSED = new Response.Failure(ErrorCode.UNAVAILABLE, NO_TIME);

    private static final Response NO_ROOM = new Response.Failure(ErrorCode.OVERLOADED, SnapshotGet.NO_ROOM);

    /** A read's own charge is about this much. */
    private static final int UNCHARGED_BYTES_MAX = 1 << 10;

    private record Held(long timestamp, boolean write, long sinceNanos, Runnable due, Runnable overdue) {}

    private final Loop loop;
    private final ClusterClock clock;
    private final MemoryBudget replies;
    private final Queue<Held> held = new PriorityQueue<>(Comparator.comparingLong(Held::timestamp));
    private Loop.@Nullable Timer timer;

    CommitWait(Loop loop, ClusterClock clock, MemoryBudget replies) {
        this.replies = replies;
        this.loop = loop;
        this.clock = clock;
    }

    /** For the range loop. */
    void answerWrite(long entryTimestamp, WriteOutcome outcome, Consumer<WriteOutcome> reply) {
        if (held.isEmpty() && clock.hasPassed(entryTimestamp)) {
            reply.accept(outcome);
        } else {
            hold(new Held(
                    entryTimestamp,
                    true,
                    loop.nanoTime(),
                    () -> reply.accept(outcome),
                    () -> reply.accept(WRITE_UNSETTLED)));
        }
    }

    /** Any thread. */
    void answerRead(Request request, Response response, Consumer<Response> reply) {
        // A scan leaves deleted keys out, and so reveals writes that are not among its rows.
        long revealed = response instanceof Response.Rows ? Read.asOf(request) : 0;
        long bytes = 0;
        for (Version version : versionsIn(response)) {
            bytes += version.logicalBytes();
            revealed = Math.max(revealed, version.timestamp());
        }
        if (clock.mayReveal(revealed)) {
            reply.accept(response);
            return;
        }
        if (bytes > UNCHARGED_BYTES_MAX && replies.isFull()) {
            reply.accept(NO_ROOM);
            return;
        }
        long chargedBytes = bytes > UNCHARGED_BYTES_MAX ? bytes : 0;
        replies.take(chargedBytes);
        Consumer<Response> releasing = due -> {
            replies.release(chargedBytes);
            reply.accept(due);
        };
        onceRevealable(revealed, () -> releasing.accept(response), releasing);
    }

    /** Any thread. Takes a step that reveals the timestamp once a read could, or else refuses as for a read. */
    void onceRevealable(long timestamp, Runnable step, Consumer<Response> refusal) {
        if (clock.mayReveal(timestamp)) {
            step.run();
            return;
        }
        Held waiting = new Held(timestamp, false, loop.nanoTime(), step, () -> refusal.accept(READ_REFUSED));
        loop.execute(() -> hold(waiting));
    }

    private static List<Version> versionsIn(Response response) {
        return switch (response) {
            case Response.Values values -> values.versions();
            case Response.Rows rows -> rows.versions();
            default -> List.of();
        };
    }

    private void hold(Held answer) {
        held.add(answer);
        if (held.peek() == answer) {
            release();
        }
    }

    private void release() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        for (Held first = held.peek(); first != null; first = held.peek()) {
            if (first.write() ? clock.hasPassed(first.timestamp()) : clock.mayReveal(first.timestamp())) {
                held.remove().due().run();
            } else if (loop.nanoTime() - first.sinceNanos() > PATIENCE_NANOS) {
                held.remove().overdue().run();
            } else {
                long pauseNanos = Math.min(clock.nanosUntilPassed(first.timestamp()), PAUSE_NANOS_MAX);
                timer = loop.schedule(Duration.ofNanos(pauseNanos), this::release);
                return;
            }
        }
    }
}
