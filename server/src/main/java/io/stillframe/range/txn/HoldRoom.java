package io.stillframe.range.txn;

import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.TryId;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.replica.Replica;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Charges the steps of transactions to the node's budget before they are logged, since every replica must then apply them,
 * whatever room it has. A try is not kept out by what it holds itself, or a large one could never commit. Any thread may call it.
 */
final class HoldRoom {
    /** Any budget lets one try hold the values that a write may rewrite, those that it may bring, and its keys. */
    private static final long TRY_BYTES_MIN = Limits.REQUEST_BYTES_MAX + 2L * Limits.TRANSACTION_BYTES_MAX;

    static final Response NO_ROOM = new Response.Failure(
            ErrorCode.OVERLOADED, "too many transactions are unfinished on this node; retry after a pause");

    private final MemoryBudget budget;

    /** What each replica with holds or decisions has been charged for. */
    private final Map<Replica, HeldKeys> applied = new ConcurrentHashMap<>();

    /** What each try has been charged for steps that have not been answered. */
    private final Map<TryId, Long> unanswered = new ConcurrentHashMap<>();

    HoldRoom(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Charges what the replica now holds, in place of what it held. */
    void onApplied(Replica replica, HeldKeys held) {
        HeldKeys before = held.heapBytes() == 0 ? applied.remove(replica) : applied.put(replica, held);
        long grown = held.heapBytes() - (before == null ? 0 : before.heapBytes());
        if (grown > 0) {
            budget.take(grown);
        } else {
            budget.release(-grown);
        }
    }

    boolean isFullFor(TryId id) {
        return budget.isFull()
                && budget.heldBytes() - appliedBytesOf(id) - unanswered.getOrDefault(id, 0L) >= budget.limitBytes();
    }

    /** Runs the step, with a reply that gives the bytes back, or refuses it. */
    void admit(TryId id, long bytes, Consumer<Response> reply, Consumer<Consumer<Response>> step) {
        Response refusal = new Account(budget).tryTake(bytes) ? null : takeBeyondLimit(id, bytes);
        if (refusal == null) {
            step.accept(releasing(id, bytes, reply));
        } else {
            reply.accept(refusal);
        }
    }

    /** For a decision, which is how room comes back. Returns a reply that gives the bytes back. */
    Consumer<Response> takeRegardless(TryId id, long bytes, Consumer<Response> reply) {
        budget.take(bytes);
        return releasing(id, bytes, reply);
    }

    private synchronized @Nullable Response takeBeyondLimit(TryId id, long bytes) {
        // A step that has been applied and not answered is in both.
        long own = Math.max(appliedBytesOf(id), unanswered.getOrDefault(id, 0L));
        long tryBytesMax = Math.max(TRY_BYTES_MIN, budget.limitBytes());
        if (own + bytes > tryBytesMax) {
            return new Response.Failure(
                    ErrorCode.TOOLARGE,
                    "the transaction would hold over " + (tryBytesMax >> 20)
                            + " MiB on one node; a new lifetime or an append counts its whole value");
        }
        if (isFullFor(id)) {
            return NO_ROOM;
        }
        budget.take(bytes);
        return null;
    }

    private Consumer<Response> releasing(TryId id, long bytes, Consumer<Response> reply) {
        unanswered.merge(id, bytes, Long::sum);
        return answer -> {
            budget.release(bytes);
            unanswered.computeIfPresent(id, (_, sum) -> sum == bytes ? null : sum - bytes);
            reply.accept(answer);
        };
    }

    private long appliedBytesOf(TryId id) {
        return applied.values().stream().mapToLong(held -> held.heapBytesOf(id)).sum();
    }
}
