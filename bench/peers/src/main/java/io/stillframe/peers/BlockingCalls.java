package io.stillframe.peers;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Loop;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Gives each call of a blocking client a thread. The generator's limit on operations in flight bounds their number. */
final class BlockingCalls {
    private static final ExecutorService THREADS =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

    private BlockingCalls() {}

    static <T> CompletableFuture<T> call(Loop loop, Callable<T> call) {
        return CompletableFuture.supplyAsync(() -> outcomeOf(call), THREADS).whenCompleteAsync((_, _) -> {}, loop);
    }

    private static <T> T outcomeOf(Callable<T> call) {
        try {
            return call.call();
        } catch (Exception e) {
            throw new StillframeException(ErrorCode.UNKNOWN, e.toString());
        }
    }
}
