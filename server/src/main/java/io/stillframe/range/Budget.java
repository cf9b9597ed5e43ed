package io.stillframe.range;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Response;
import java.util.concurrent.atomic.AtomicLong;

/** A limit on the memory that waiting requests hold. Any thread may use it. */
final class Budget {
    private static final int REQUEST_OVERHEAD_BYTES = 400;

    final Response.Failure refusal;

    private final long bytesMax;
    private final AtomicLong bytesTaken = new AtomicLong();

    Budget(long bytesMax, String reason) {
        this.bytesMax = bytesMax;
        this.refusal = new Response.Failure(ErrorCode.OVERLOADED, reason + "; retry after a pause");
    }

    /** Admits a request of any size while there is any room, so that a large one cannot starve. */
    boolean tryTake(int bytes) {
        if (bytesTaken.get() >= bytesMax) {
            return false;
        }
        bytesTaken.addAndGet((long) bytes + REQUEST_OVERHEAD_BYTES);
        return true;
    }

    void giveBack(int bytes) {
        bytesTaken.addAndGet(-((long) bytes + REQUEST_OVERHEAD_BYTES));
    }
}
