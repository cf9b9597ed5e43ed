package io.stillframe.gateway.cuts;

import io.stillframe.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Does one piece of work at a time, for all who have asked before it began. */
final class Rounds<T> {
    private final Supplier<CompletableFuture<T>> work;
    private boolean running;
    private @Nullable CompletableFuture<T> next;

    Rounds(Supplier<CompletableFuture<T>> work) {
        this.work = work;
    }

    CompletableFuture<T> join() {
        CompletableFuture<T> result = next == null ? new CompletableFuture<>() : next;
        next = result;
        startNext();
        return result;
    }

    private void startNext() {
        CompletableFuture<T> result = next;
        if (running || result == null) {
            return;
        }
        running = true;
        next = null;
        Futures.attempt(work).whenComplete(Futures.into(result).andThen((_, _) -> {
            running = false;
            startNext();
        }));
    }
}
