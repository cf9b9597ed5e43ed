package io.stillframe.rpc.server;

import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Response;
import io.stillframe.runtime.Futures;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/** Keeps removed nodes out, and knows when each peer was last let in. Any thread may use it. */
public final class Bans {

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
    static Response.Failure passedOn(Throwable failure) {
        return new Response.Failure(
                Futures.codeOf(failure),
                FailureKind.CALLER_REMOVED.matches(Futures.unwrap(failure))
                        ? "a peer has turned this node away"
                        : Futures.messageOf(failure));
    }

    boolean admitsFrameOf(int node) {
        if (verdictOn(node) != Verdict.ADMITTED) {
            return false;
        }
        heardNanos.computeIfAbsent(node, _ -> new AtomicLong(startNanos)).setRelease(steadyNanos.getAsLong());
        return true;
    }
}
