package io.stillframe.rpc.server;

import io.stillframe.flow.Account;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import java.util.concurrent.atomic.LongAdder;

/**
 * The unanswered requests of one kind, which any thread may use. It limits their memory, and if it is {@linkplain
 * #review reviewed} also how long they wait: what fits in memory can be many seconds of work for a node that is short
 * of CPU. See journal/overload.md.
 */
final class Backlog {
    /** Enough for full batches, and for a slow node to show that it has become faster. */
    private static final long ROOM_BYTES_MIN = 2 << 20;

    /** More than one client keeps in flight, so that a single large batch is never refused for its delay. */
    private static final int BEHIND_PERIODS = 3;

    private final Response.Failure refusal;
    private final MemoryBudget budget;
    private final long bytesMax;
    private final LongAdder bytesDone = new LongAdder();
    private volatile boolean hasRefused;
    private boolean wasBehind;

    /** One connection's part of the backlog. */
    final class Part {
        private final Account account = new Account(budget);

        boolean tryAdmit(long bytes) {
            if (account.tryTake(bytes)) {
                return true;
            }
            hasRefused = true;
            return false;
        }

        void finish(long bytes) {
            account.release(bytes);
            bytesDone.add(bytes);
        }

        /** Gives back bytes that were no work for the node. */
        void withdraw(long bytes) {
            account.release(bytes);
        }

        Response.Failure refusal() {
            return refusal;
        }
    }

    /** The budget's name says what it holds, in the plural. */
    Backlog(MemoryBudget budget) {
        this.budget = budget;
        bytesMax = budget.limitBytes();
        refusal = new Response.Failure(
                ErrorCode.OVERLOADED, "too many " + budget.name() + " are waiting on this node; retry after a pause");
    }

    /**
     * For one thread to call once a period. When several periods' work has been waiting twice in a row, only one
     * period's work is admitted, until a period passes without a refusal. A burst or a short stall changes nothing.
     */
    void review() {
        long done = bytesDone.sumThenReset();
        boolean behind = budget.heldBytes() > BEHIND_PERIODS * done;
        boolean stillRefusing = hasRefused && budget.limitBytes() < bytesMax;
        boolean limited = (behind && wasBehind) || stillRefusing;
        budget.setLimitBytes(limited ? Math.min(Math.max(done, ROOM_BYTES_MIN), bytesMax) : bytesMax);
        wasBehind = behind;
        hasRefused = false;
    }
}
