package io.stillframe.backup.jobs.ledger;

import io.stillframe.backup.restore.SpanWalk;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Takes a change of the cluster's fence to every range, however many are down. Unlike a {@link SpanWalk} it never fails: ranges with
 * a live majority go first, and one that does not answer goes to the back of the line.
 */
final class FenceWalk {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    private final Loop loop;
    private final SpanWalk.Step step;
    private final BooleanSupplier stopped;
    private final Deque<Span> parts = new ArrayDeque<>();
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private int running;
    private boolean heldUp;

    /** Once {@code stopped}, it takes no more steps and never ends. */
    FenceWalk(Loop loop, MetaLeader leader, SpanWalk.Step step, BooleanSupplier stopped) {
        this.loop = loop;
        this.step = step;
        this.stopped = stopped;
        List<Route> routes = leader.routes(Span.ALL);
        Deque<Span> doubtful = new ArrayDeque<>();
        for (Span part : SpanWalk.partsOf(Span.ALL, routes)) {
            (isLikelyUp(leader, leader.route(part.start())) ? parts : doubtful).add(part);
        }
        parts.addAll(doubtful);
    }

    CompletableFuture<Void> run() {
        advance();
        return ended;
    }

    /** Whether some range has failed to answer. */
    boolean isHeldUp() {
        return heldUp;
    }

    /** About how many ranges lack the change. */
    int rangesLeft() {
        return running + parts.size();
    }

    private static boolean isLikelyUp(MetaLeader leader, Route route) {
        List<Integer> voters = route.range().voters();
        return 2 * voters.stream().filter(leader::isLive).count() > voters.size();
    }

    private void advance() {
        if (rangesLeft() == 0) {
            ended.complete(null);
        }
        while (running < ClusterFence.RANGES_AT_ONCE && !parts.isEmpty() && !stopped.getAsBoolean()) {
            take(parts.remove());
        }
    }

    private void take(Span part) {
        running++;
        Futures.on(loop, Futures.attempt(() -> step.apply(part))).whenComplete((resume, failure) -> {
            if (failure == null) {
                resume.ifPresent(key -> parts.addFirst(part.withStart(key)));
                leave();
            } else {
                heldUp = true;
                loop.schedule(RETRY_PAUSE, () -> {
                    parts.addLast(part);
                    leave();
                });
            }
        });
    }

    private void leave() {
        running--;
        advance();
    }
}
