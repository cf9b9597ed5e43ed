package io.stillframe.rpc.server;

import io.stillframe.protocol.RangeDescriptor;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Keeps removed nodes out, and knows when each peer was last let in. Any thread may use it. */
public final class Bans {

    /** What a removed node is told, and no other, since these very words make a node ask whether it has been removed. */
    public static final String REFUSAL = "the calling node has been removed from the cluster";

    /** Whether this node deals with a calling node and, if not, which of the two has been removed. */
    public enum Verdict {
        ADMITTED,
        CALLER_REMOVED,
        SELF_REMOVED
    }

    private final LongSupplier steadyNanos;
    private final long startNanos;
    private final Map<Integer, AtomicLong> heardNanos = new ConcurrentHashMap<>();
    private volatile IntFunction<Verdict> judge = _ -> Verdict.ADMITTED;

    Bans(LongSupplier steadyNanos) {
        this.steadyNanos = steadyNanos;
        startNanos = steadyNanos.getAsLong();
    }

    public void follow(IntFunction<Verdict> ofCaller) {
        judge = ofCaller;
    }

    /** For at least this long, no frame of the node has been taken. So it has had no promise and no time from here. */
    public long silentNanos(int node) {
        AtomicLong heard = heardNanos.get(node);
        return steadyNanos.getAsLong() - (heard == null ? startNanos : heard.get());
    }

    Verdict verdictOn(int node) {
        return node == RangeDescriptor.NO_NODE ? Verdict.ADMITTED : judge.apply(node);
    }

    /** A handler's failure as its caller may hear it. A refusal that this node has met is not about that caller. */
    static String passedOn(String message) {
        return message.equals(REFUSAL) ? "a peer has turned this node away" : message;
    }

    boolean admitsFrameOf(int node) {
        if (verdictOn(node) != Verdict.ADMITTED) {
            return false;
        }
        heardNanos.computeIfAbsent(node, _ -> new AtomicLong(startNanos)).setRelease(steadyNanos.getAsLong());
        return true;
    }
}
