package io.stillframe.runtime;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Futures that take their time from a {@link Loop}, so that they also work in the simulator. */
public final class Futures {
    private Futures() {}

    /** The failure itself, without the wrappers that futures add. */
    public static Throwable unwrap(Throwable failure) {
        boolean wrapper = failure instanceof CompletionException || failure instanceof ExecutionException;
        Throwable cause = failure.getCause();
        return wrapper && cause != null ? unwrap(cause) : failure;
    }

    /** The failure's code, or {@link ErrorCode#ERR} if it is not a {@link StillframeException}. */
    public static ErrorCode codeOf(Throwable failure) {
        return unwrap(failure) instanceof StillframeException refusal ? refusal.code() : ErrorCode.ERR;
    }

    /** The failure's message, as a user should see it. */
    public static String messageOf(Throwable failure) {
        Throwable cause = unwrap(failure);
        return cause instanceof StillframeException refusal ? refusal.getMessage() : cause.toString();
    }

    public static <T> CompletableFuture<T> failed(ErrorCode code, String reason) {
        return CompletableFuture.failedFuture(new StillframeException(code, reason));
    }

    /** Starts the action, and turns anything that it throws into a failed future. */
    public static <T extends @Nullable Object> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> action) {
        try {
            return action.get();
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Completes on the loop after the delay. */
    public static CompletableFuture<Void> delay(Loop loop, Duration delay) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        loop.schedule(delay, () -> elapsed.completeAsync(() -> null, Runnable::run));
        return elapsed;
    }

    /** The same outcome, delivered on the loop. */
    public static <T extends @Nullable Object> CompletableFuture<T> on(Loop loop, CompletableFuture<T> future) {
        CompletableFuture<T> moved = new CompletableFuture<>();
        future.whenCompleteAsync(into(moved), loop);
        return moved;
    }

    /** The same outcome on the loop, or UNKNOWN after the timeout. The work itself is not stopped. */
    public static <T extends @Nullable Object> CompletableFuture<T> withTimeout(
            Loop loop, CompletableFuture<T> future, Duration timeout, String what) {
        CompletableFuture<T> limited = on(loop, future);
        Loop.Timer timer = loop.schedule(
                timeout,
                () -> limited.completeExceptionally(new StillframeException(
                        ErrorCode.UNKNOWN, what + " did not finish within " + timeout.toMillis() + " ms")));
        limited.whenComplete((unused, unusedFailure) -> timer.cancel());
        return limited;
    }

    /**
     * Runs the action on the loop, and again after each pause for as long as it fails in a way that is worth retrying.
     * Once the timeout has passed, the last failure is final.
     */
    public static <T extends @Nullable Object> CompletableFuture<T> retry(
            Loop loop,
            Duration timeout,
            Duration pause,
            Predicate<Throwable> worthRetrying,
            Supplier<CompletableFuture<T>> action) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long startNanos = loop.nanoTime();
        loop.execute(new Runnable() {
            @Override
            public void run() {
                on(loop, attempt(action)).whenComplete((value, failure) -> {
                    boolean inTime = loop.nanoTime() - startNanos < timeout.toNanos() && !result.isDone();
                    if (failure != null && inTime && worthRetrying.test(failure)) {
                        loop.schedule(pause, this);
                    } else {
                        into(result).accept(value, failure);
                    }
                });
            }
        });
        return result;
    }

    /** Whether another try, perhaps on another node, may succeed. The first may have had its effect. */
    public static boolean isTransient(Throwable failure) {
        return switch (codeOf(failure)) {
            case UNAVAILABLE, OVERLOADED, UNKNOWN, NOT_HERE -> true;
            default -> false;
        };
    }

    /** All the results in order, once every future has finished; or one of the failures. */
    public static <T extends @Nullable Object> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .thenApply(unused ->
                        futures.stream().map(CompletableFuture::resultNow).toList());
    }

    /** A {@code whenComplete} action that passes the outcome on. */
    public static <T extends @Nullable Object> BiConsumer<T, @Nullable Throwable> into(CompletableFuture<T> target) {
        return (value, failure) -> {
            if (failure == null) {
                target.complete(value);
            } else {
                target.completeExceptionally(unwrap(failure));
            }
        };
    }

    /** Throws on an event loop. */
    public static void requireMayBlock() {
        if (LoopThread.isCurrent()) {
            throw new IllegalStateException("An event loop must not block: use the asynchronous form of this call");
        }
    }

    /** Blocks for the result, and throws the failure itself. Never for code that runs on a loop. */
    public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        requireMayBlock();
        try {
            return future.get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StillframeException(ErrorCode.UNKNOWN, "interrupted while waiting for the answer");
        } catch (ExecutionException e) {
            throw unwrap(e) instanceof RuntimeException failure ? failure : new CompletionException(unwrap(e));
        }
    }
}
