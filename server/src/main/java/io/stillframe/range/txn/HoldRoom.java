package io.stillframe.range.txn;

import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.TryId;
import io.stillframe.range.hold.HeldKeys;
import io.stillframe.range.replica.Replica;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** The coordinator drops the try, and begins another. */
    private static final Response SENT_TWICE = new Response.Failure(ErrorCode.KEYS_HELD, "a part has been sent twice");

    /** A step's charge. A prepare is known by its first key. */
    private record Charge(@Nullable Key part, long bytes) {}

    private final MemoryBudget budget;

    /** What each replica with holds or decisions has been charged for. */
    private final Map<Replica, HeldKeys> applied = new ConcurrentHashMap<>();

    /** What each try has been charged for steps that have not been answered. */
    private final Map<TryId, List<Charge>> unanswered = new ConcurrentHashMap<>();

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
                && budget.heldBytes() - appliedBytesOf(id) - bytesOf(unansweredOf(id)) >= budget.limitBytes();
    }

    /** Runs the step, with a reply that gives the bytes back, or refuses it. Only a prepare has a part. */
    void admit(TryId id, @Nullable Key part, long bytes, Consumer<Response> reply, Consumer<Consumer<Response>> step) {
        Charge charge = new Charge(part, bytes);
        Response refusal = new Account(budget).tryTake(bytes) ? null : takeBeyondLimit(id, charge);
        if (refusal == null) {
            step.accept(releasing(id, charge, reply));
        } else {
            reply.accept(refusal);
        }
    }

    /** For a decision, which is how room comes back. Returns a reply that gives the bytes back. */
    <T> Consumer<T> takeRegardless(TryId id, long bytes, Consumer<T> reply) {
        budget.take(bytes);
        return releasing(id, new Charge(null, bytes), reply);
    }

    private synchronized @Nullable Response takeBeyondLimit(TryId id, Charge charge) {
        List<Charge> earlier = unansweredOf(id);
        // A step that has been applied and not answered is in both.
        long own = Math.max(appliedBytesOf(id), bytesOf(earlier));
        long tryBytesMax = Math.max(TRY_BYTES_MIN, budget.limitBytes());
        if (own + charge.bytes() > tryBytesMax) {
            if (repeatAPart(with(earlier, charge)) || mayHold(id, charge.part())) {
                return SENT_TWICE;
            }
            return new Response.Failure(
                    ErrorCode.TOOLARGE,
                    "the transaction would hold over " + (tryBytesMax >> 20)
                            + " MiB on one node; a new lifetime or an append counts its whole value");
        }
        if (isFullFor(id)) {
            return NO_ROOM;
        }
        budget.take(charge.bytes());
        return null;
    }

    private static boolean repeatAPart(List<Charge> charges) {
        Set<Key> parts = new HashSet<>();
        return charges.stream().anyMatch(charge -> charge.part() != null && !parts.add(charge.part()));
    }

    private boolean mayHold(TryId id, @Nullable Key key) {
        return key != null
                && applied.values().stream().anyMatch(held -> held.heapBytesOf(id) > 0 && held.accessTo(key) != null);
    }

    private <T> Consumer<T> releasing(TryId id, Charge charge, Consumer<T> reply) {
        unanswered.merge(id, List.of(charge), (earlier, _) -> with(earlier, charge));
        return answer -> {
            budget.release(charge.bytes());
            unanswered.computeIfPresent(id, (_, all) -> all.size() == 1 ? null : without(all, charge));
            reply.accept(answer);
        };
    }

    private List<Charge> unansweredOf(TryId id) {
        return unanswered.getOrDefault(id, List.of());
    }

    private static long bytesOf(List<Charge> charges) {
        return charges.stream().mapToLong(Charge::bytes).sum();
    }

    private static List<Charge> with(List<Charge> charges, Charge added) {
        List<Charge> more = new ArrayList<>(charges);
        more.add(added);
        return more;
    }

    private static List<Charge> without(List<Charge> charges, Charge removed) {
        List<Charge> rest = new ArrayList<>(charges);
        rest.remove(removed);
        return rest;
    }

    private long appliedBytesOf(TryId id) {
        return applied.values().stream().mapToLong(held -> held.heapBytesOf(id)).sum();
    }
}
