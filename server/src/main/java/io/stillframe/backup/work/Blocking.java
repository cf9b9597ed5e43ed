package io.stillframe.backup.work;

import io.stillframe.runtime.Loop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs what may wait for a disk or a destination on workers, and gives the outcome back on the control loop. */
public record Blocking(Loop loop, Executor workers) {
    /** Blocking work without a result. */
    public interface Action {
        void run() throws Exception;
    }

    public <T> CompletableFuture<T> call(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        workers.execute(() -> {
            try {
                T value = task.call();
                loop.execute(() -> result.complete(value));
            } catch (Exception failure) {
                loop.execute(() -> result.completeExceptionally(failure));
            }
        });
        return result;
    }

    public CompletableFuture<Void> run(Action action) {
        return call(() -> {
                    action.run();
                    return true;
                })
                .thenAccept(_ -> {});
    }
}
