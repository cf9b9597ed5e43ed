package io.stillframe.archive.format;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of tasks at once, and hands their results over in order, on the submitting thread. */
public final class Parallel<T> {
    public static final int UNFINISHED_MAX = 64;

    private final ArrayDeque<CompletableFuture<T>> unfinished = new ArrayDeque<>();
    private final Executor executor;
    private final Consumer<T> onResult;

    public Parallel(Executor executor, Consumer<T> onResult) {
        this.executor = executor;
        this.onResult = onResult;
    }

    public void submit(Supplier<T> task) {
        unfinished.add(CompletableFuture.supplyAsync(task, executor));
        while (!unfinished.isEmpty()
                && (unfinished.size() >= UNFINISHED_MAX || unfinished.element().isDone())) {
            awaitOldest();
        }
    }

    public void awaitAll() {
        while (!unfinished.isEmpty()) {
            awaitOldest();
        }
    }

    private void awaitOldest() {
        onResult.accept(await(unfinished.remove()));
    }

    /** Throws the task's own failure. */
    public static <T extends @Nullable Object> T await(CompletableFuture<T> task) {
        try {
            return task.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
