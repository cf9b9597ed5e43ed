package io.stillframe.rpc.server;

import io.stillframe.protocol.RangeDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** Keeps removed nodes out, and knows when each peer was last let in. Any thread may use it. */
public final class Bans {

    /** What a removed node is told. */
    public static final String REFUSAL = "the calling node has been removed from the cluster";

    private final LongSupplier steadyNanos;
    private final long startNanos;
    private final Map<Integer, AtomicLong> heardNanos = new ConcurrentHashMap<>();
    private volatile IntPredicate banned = _ -> false;

    Bans(LongSupplier steadyNanos) {
        this.steadyNanos = steadyNanos;
        startNanos = steadyNanos.getAsLong();
    }

    public void follow(IntPredicate isBanned) {
        banned = isBanned;
    }

    /** For at least this long, no frame of the node has been taken. So it has had no promise and no time from here. */
    public long silentNanos(int node) {
        AtomicLong heard = heardNanos.get(node);
        return steadyNanos.getAsLong() - (heard == null ? startNanos : heard.get());
    }

    boolean isBanned(int node) {
        return node != RangeDescriptor.NO_NODE && banned.test(node);
    }

    boolean admitsFrameOf(int node) {
        if (isBanned(node)) {
            return false;
        }
        heardNanos.computeIfAbsent(node, _ -> new AtomicLong(startNanos)).setRelease(steadyNanos.getAsLong());
        return true;
    }
}
