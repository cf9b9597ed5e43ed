package io.stillframe.runtime;

import java.util.concurrent.atomic.AtomicLong;

/** A limit on the bytes held at once. It refuses and never waits. Any thread may use it. */
public final class ByteBudget {
    private final long bytesMax;
    private final AtomicLong heldBytes = new AtomicLong();

    public ByteBudget(long bytesMax) {
        this.bytesMax = bytesMax;
    }

    public boolean tryTake(long bytes) {
        if (heldBytes.addAndGet(bytes) <= bytesMax) {
            return true;
        }
        release(bytes);
        return false;
    }

    /** Takes bytes even if that passes the limit. */
    public void take(long bytes) {
        heldBytes.addAndGet(bytes);
    }

    public void release(long bytes) {
        heldBytes.addAndGet(-bytes);
    }

    public long heldBytes() {
        return heldBytes.get();
    }
}
