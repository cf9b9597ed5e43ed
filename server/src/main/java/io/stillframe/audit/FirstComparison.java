package io.stillframe.audit;

import io.stillframe.meta.Cluster;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.range.Ranges;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's share of the {@link UncomparedSpans}: those that it leads. What it passes over stays on the metadata
 * leader's record, and comes again, here or wherever its lease has gone.
 */
final class FirstComparison implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Ranges ranges;
    private final Runnable onWork;
    private final Loop.Timer timer;
    private final Deque<Span> toDo = new ArrayDeque<>();
    private List<Span> compared = new ArrayList<>();
    private boolean asking;
    private boolean closed;

    FirstComparison(Cluster cluster, Ranges ranges, Runnable onWork) {
        this.cluster = cluster;
        this.ranges = ranges;
        this.onWork = onWork;
        this.timer = cluster.loop().repeat(PERIOD, this::shareProgress);
    }

    /** Null if there is nothing to do for now. */
    @Nullable
    Span next() {
        return toDo.peekFirst();
    }

    /** Goes on from this end of a span that began where {@link #next()} does. */
    void passTo(Key end) {
        Span first = toDo.pollFirst();
        if (first != null && first.withEnd(end).endsBefore(first)) {
            toDo.addFirst(first.withStart(end));
        }
    }

    void onCompared(Span span) {
        if (!closed) {
            // The first key follows no span, though it looks like the end of the last.
            boolean adjoins = !compared.isEmpty()
                    && !span.start().isEmpty()
                    && compared.getLast().end().equals(span.start());
            compared.add(adjoins ? compared.removeLast().withEnd(span.end()) : span);
        }
    }

    @Override
    public void close() {
        closed = true;
        toDo.clear();
        timer.cancel();
    }

    private void shareProgress() {
        if (asking) {
            return;
        }
        asking = true;
        List<Span> led = toDo.isEmpty() ? ranges.leaseTime().spans() : List.of();
        List<Span> told = compared;
        compared = new ArrayList<>();
        cluster.callLeader(new UncomparedSpans.ShareProgress(told, led)).whenComplete((left, failure) -> {
            asking = false;
            if (failure == null && left.finished()) {
                close();
            } else if (failure == null && !left.spans().isEmpty()) {
                toDo.addAll(left.spans());
                onWork.run();
            }
        });
    }
}
