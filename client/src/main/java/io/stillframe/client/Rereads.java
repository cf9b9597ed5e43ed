package io.stillframe.client;

import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Repeats the rounds that found no room for their rows. A failover releases many at once, and together they would again
 * find none, so they go one after another. They hold no rows while they wait. Only the client's loop uses it.
 */
final class Rereads {
    /** A round that takes longer probably waits for a range, and the next may need only others. */
    private static final Duration TURN_MAX = Duration.ofMillis(100);

    private final Loop loop;
    private final long patienceNanos;
    private final Queue<Supplier<CompletableFuture<ReadRound>>> waiting = new ArrayDeque<>();
    private boolean running;

    Rereads(Loop loop, long patienceNanos) {
        this.loop = loop;
        this.patienceNanos = patienceNanos;
    }

    /** The result of reading again, or the round's refusal if its turn comes too long after the first refusal. */
    CompletableFuture<ReadRound> repeat(
            RuntimeException refusal, long sinceNanos, Supplier<CompletableFuture<ReadRound>> read) {
        CompletableFuture<ReadRound> result = new CompletableFuture<>();
        waiting.add(() -> {
            boolean late = loop.nanoTime() - sinceNanos > patienceNanos;
            CompletableFuture<ReadRound> round = late ? CompletableFuture.failedFuture(refusal) : Futures.attempt(read);
            round.whenComplete(Futures.into(result));
            return round;
        });
        if (!running) {
            runNext();
        }
        return result;
    }

    private void runNext() {
        running = true;
        while (!waiting.isEmpty()) {
            CompletableFuture<ReadRound> round = waiting.remove().get();
            if (!round.isDone()) {
                CompletableFuture<Boolean> turn = round.handle((unused, unusedFailure) -> true);
                Loop.Timer timer = loop.schedule(TURN_MAX, () -> turn.complete(true));
                turn.thenRun(() -> {
                    timer.cancel();
                    runNext();
                });
                return;
            }
        }
        running = false;
    }
}
