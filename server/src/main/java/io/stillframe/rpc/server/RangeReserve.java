package io.stillframe.rpc.server;

import io.stillframe.flow.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * A little room for each range's small writes when their {@link Backlog} is full. One slow range can fill that by itself,
 * while the others' writes would be answered at once. Any thread may use it.
 */
final class RangeReserve {
    /** A quarter of the least that a backlog admits, so an overload of all ranges waits little longer for it. */
    static final long BYTES_MAX = 512 << 10;

    private static final int SLOW_RANGES_MAX = 8;

    private final MemoryBudget budget;
    private final Map<Long, Long> bytesByRange = new HashMap<>();

    RangeReserve(MemoryBudget budget) {
        this.budget = budget;
    }

    synchronized boolean tryAdmit(long rangeId, long bytes) {
        long held = bytesByRange.getOrDefault(rangeId, 0L);
        if (held >= budget.limitBytes() / SLOW_RANGES_MAX || budget.heldBytes() + bytes > budget.limitBytes()) {
            return false;
        }
        budget.take(bytes);
        bytesByRange.put(rangeId, held + bytes);
        return true;
    }

    synchronized void finish(long rangeId, long bytes) {
        budget.release(bytes);
        bytesByRange.computeIfPresent(rangeId, (_, held) -> held == bytes ? null : held - bytes);
    }
}
