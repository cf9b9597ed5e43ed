package io.stillframe.range.txn;

import io.stillframe.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's writes behind the transactions that they {@linkplain Request.Attempt#follows follow}, until those have
 * proposed their decisions. So they reach the log in their order, and hold no keys while they wait.
 *
 * <p>No right answer rests on this, since the log refuses a write that comes too early. Any thread may use it.
 */
final class Followers {
    /** Behind a transaction that takes longer they go on to be refused, and then wait at their client. */
    static final long WAIT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    private record Id(long session, long sequence) {}

    private final Map<Id, CompletableFuture<Boolean>> unproposed = new ConcurrentHashMap<>();

    /** Completes once the attempt may go on. Null if it may now. Ask before {@link #holdBehind}, so that no cycle forms. */
    @Nullable
    CompletableFuture<?> turnOf(Request.Attempt attempt) {
        if (attempt.follows().length == 0 || unproposed.isEmpty()) {
            return null;
        }
        List<CompletableFuture<?>> ahead = new ArrayList<>(1);
        for (long sequence : attempt.follows()) {
            CompletableFuture<?> proposed = unproposed.get(new Id(attempt.session(), sequence));
            if (proposed != null) {
                ahead.add(proposed);
            }
        }
        return ahead.isEmpty() ? null : CompletableFuture.allOf(ahead.toArray(CompletableFuture<?>[]::new));
    }

    /** Those who follow the attempt wait until the result is run. Running it again does nothing. */
    Runnable holdBehind(Request.Attempt attempt) {
        Id id = new Id(attempt.session(), attempt.sequence());
        CompletableFuture<Boolean> proposed = new CompletableFuture<>();
        unproposed.put(id, proposed);
        return () -> {
            unproposed.remove(id, proposed);
            proposed.complete(true);
        };
    }
}
