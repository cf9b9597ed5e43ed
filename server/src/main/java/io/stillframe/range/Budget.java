package io.stillframe.range;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * A limit on the memory that waiting requests hold, which any thread may use. If it is {@linkplain #review reviewed},
 * it also limits how long they wait: what fits in memory can be many seconds of work for a node that is short of CPU.
 */
final class Budget {
    static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private static final int REQUEST_OVERHEAD_BYTES = 400;

    /** Enough for full batches, and for a slow node to show that it has become faster. */
    private static final long ROOM_BYTES_MIN = 2 << 20;

    /** More than one client keeps in flight, so that a single large batch is never refused for its delay. */
    private static final int BEHIND_PERIODS = 3;

    final Response.Failure refusal;

    private final long bytesMax;
    private final AtomicLong bytesTaken = new AtomicLong();
    private final LongAdder bytesDone = new LongAdder();
    private volatile long roomBytes;
    private volatile boolean hasRefused;
    private boolean wasBehind;

    Budget(long bytesMax, String reason) {
        this.bytesMax = bytesMax;
        this.roomBytes = bytesMax;
        this.refusal = new Response.Failure(ErrorCode.OVERLOADED, reason + "; retry after a pause");
    }

    /** Admits a request of any size while there is any room, so that a large one cannot starve. */
    boolean tryTake(int bytes) {
        if (bytesTaken.get() >= roomBytes) {
            hasRefused = true;
            return false;
        }
        bytesTaken.addAndGet((long) bytes + REQUEST_OVERHEAD_BYTES);
        return true;
    }

    void giveBack(int bytes) {
        bytesTaken.addAndGet(-((long) bytes + REQUEST_OVERHEAD_BYTES));
        bytesDone.add((long) bytes + REQUEST_OVERHEAD_BYTES);
    }

    /**
     * For one thread to call once a period. When several periods' work has been waiting twice in a row, only one
     * period's work is admitted, until a period passes without a refusal. A burst or a short stall changes nothing.
     */
    void review() {
        long done = bytesDone.sumThenReset();
        boolean behind = bytesTaken.get() > BEHIND_PERIODS * done;
        boolean stillRefusing = hasRefused && roomBytes < bytesMax;
        boolean limited = (behind && wasBehind) || stillRefusing;
        roomBytes = limited ? Math.min(Math.max(done, ROOM_BYTES_MIN), bytesMax) : bytesMax;
        wasBehind = behind;
        hasRefused = false;
    }
}
