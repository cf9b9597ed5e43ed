package io.stillframe.rpc.server;

import io.stillframe.environment.NodeMemory;
import io.stillframe.environment.NodeMemory.Share;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Validation;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a node admits what arrives on its native port. A request is charged here, once, for all that it
 * will occupy until it is answered. Each kind has memory of its own, so that a flood of one refuses no other. See
 * journal/memory-budgets.md.
 */
final class Backlogs {
    /** Its frame, its callbacks, and its places in the queues on its way. */
    private static final int BYTES_PER_REQUEST = 512;

    /** A decoded key with its step and its result. References take eight bytes with the default collector. */
    private static final int BYTES_PER_KEY = 128;

    /** A write is in its log entry, in the log's next batch, and in a frame for each follower. */
    private static final int COPIES_OF_A_WRITE = 4;

    final RangeReserve reserve;

    private final Backlog reads;
    private final Backlog smallWrites;
    private final Backlog largeRequests;

    /** For those that find the writes' room full, perhaps of transactions that wait for their own prepares elsewhere. */
    private final Backlog prepares;

    /** Reads and writes wait for held keys, and so must not take the room of the outcomes that free those. */
    private final Backlog outcomes;

    /** An outcome may wait for other transactions too, to learn its sums. An inquiry waits for none. */
    private final Backlog inquiries;

    private final Backlog calls;
    private final Backlog cargo;

    /** One connection's part of each backlog. */
    final class Parts {
        final Backlog.Part reads = Backlogs.this.reads.new Part();
        final Backlog.Part smallWrites = Backlogs.this.smallWrites.new Part();
        final Backlog.Part largeRequests = Backlogs.this.largeRequests.new Part();
        final Backlog.Part prepares = Backlogs.this.prepares.new Part();
        final Backlog.Part outcomes = Backlogs.this.outcomes.new Part();
        final Backlog.Part inquiries = Backlogs.this.inquiries.new Part();
        final Backlog.Part calls = Backlogs.this.calls.new Part();
        final Backlog.Part cargo = Backlogs.this.cargo.new Part();

        /** Returns the part that has admitted the request, or null. */
        Backlog.@Nullable Part tryAdmit(Request request, Backlog.Part usual, long cost) {
            if (usual.tryAdmit(cost)) {
                return usual;
            }
            boolean isPrepare = request instanceof Request.Prepare || request instanceof Request.HoldSpan;
            return isPrepare && prepares.tryAdmit(cost) ? prepares : null;
        }

        /** The size is the one that {@link Validation} gives. */
        Backlog.Part of(Request request, int size) {
            if (request instanceof Request.Load || request instanceof Request.Supply) {
                return cargo;
            }
            // An overloaded cluster can then still be paused, closed and opened.
            if (request instanceof Request.Fence || request instanceof Request.Unfence) {
                return calls;
            }
            if (request instanceof Request.Resolve) {
                return outcomes;
            }
            if (request instanceof Request.Inquire) {
                return inquiries;
            }
            if (size > Limits.SMALL_REQUEST_BYTES_MAX) {
                return largeRequests;
            }
            return isRead(request) ? reads : smallWrites;
        }
    }

    Backlogs(NodeMemory memory) {
        MemoryBudget requests = memory.budget(Share.REQUESTS);
        long fifth = Math.ceilDiv(requests.limitBytes(), 5);
        reads = new Backlog(requests.branch("reads", fifth));
        smallWrites = new Backlog(requests.branch("writes", 2 * fifth));
        reserve = new RangeReserve(
                requests.branch("reserve for writes", Math.min(Math.ceilDiv(fifth, 4), RangeReserve.BYTES_MAX)));
        largeRequests = new Backlog(requests.branch("large requests", 2 * fifth));
        prepares = new Backlog(requests.branch("prepares of transactions", Math.ceilDiv(fifth, 2)));
        outcomes = new Backlog(requests.branch("outcomes of transactions", Math.ceilDiv(fifth, 2)));
        inquiries = new Backlog(requests.branch("inquiries about transactions", Math.ceilDiv(fifth, 4)));
        calls = new Backlog(memory.budget(Share.CALLS));
        cargo = new Backlog(memory.budget(Share.CARGO).branch("restored rows", Long.MAX_VALUE));
    }

    static long footprint(Request request, int size) {
        long copies = isRead(request) ? 1 : COPIES_OF_A_WRITE;
        return BYTES_PER_REQUEST + copies * size + (long) BYTES_PER_KEY * Validation.keyCount(request);
    }

    static long footprint(byte[] undecodedFrame) {
        return (long) BYTES_PER_REQUEST + undecodedFrame.length;
    }

    void review() {
        smallWrites.review();
        largeRequests.review();
        prepares.review();
    }

    private static boolean isRead(Request request) {
        return request instanceof Request.Get || request instanceof Request.Scan || request instanceof Request.Time;
    }
}
