package io.stillframe.backup.switchover;

import io.stillframe.backup.jobs.Relays;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.switchover.SwitchoverCalls.WarmStandby;
import io.stillframe.environment.Feature;
import io.stillframe.meta.NodeStatus;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Has a standby's nodes warm up: for a switchover, and unasked for a failover, which cannot wait. See journal/warm-standby.md. */
final class Warming {
    /** A drill's standby is gone by then. It also finds the nodes that have restarted. */
    private static final Duration UNASKED_EVERY = Duration.ofMinutes(10);

    private static final Duration ASK_EVERY = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ANSWER_WITHIN = Duration.ofSeconds(10);

    private final Term term;
    private final Loop loop;
    private final Relays relays;

    Warming(Term term, Relays relays) {
        this.term = term;
        this.relays = relays;
        loop = term.cluster().loop();
    }

    void open() {
        term.leader().handle(WarmStandby.class, _ -> askFor(ANSWER_WITHIN, loop.nanoTime()));
        term.repeatWithTime(UNASKED_EVERY, () -> askFor(UNASKED_EVERY.dividedBy(2), loop.nanoTime()));
    }

    private CompletableFuture<WarmUpNode.State> askFor(Duration time, long sinceNanos) {
        Relays.Standing standby = relays.standing();
        if (standby == null
                || !standby.follows()
                || standby.notReady() != null
                || relays.token() != 0
                || !term.cluster().has(Feature.SWITCHOVER)
                || term.leader().ended().isDone()) {
            return CompletableFuture.completedFuture(new WarmUpNode.State(true));
        }
        List<CompletableFuture<Boolean>> answers = term.leader().nodes().stream()
                .filter(NodeStatus::live)
                .map(node -> term.cluster()
                        .call(node.id(), new WarmUpNode(), CALL_TIMEOUT)
                        .handle((state, failure) -> failure == null ? state.done() : !Futures.isTransient(failure)))
                .toList();
        return Futures.all(answers).thenCompose(done -> {
            boolean allDone = !done.contains(false);
            return allDone || loop.nanoTime() - sinceNanos > time.toNanos()
                    ? CompletableFuture.completedFuture(new WarmUpNode.State(allDone))
                    : Futures.delay(loop, ASK_EVERY).thenCompose(_ -> askFor(time, sinceNanos));
        });
    }
}
