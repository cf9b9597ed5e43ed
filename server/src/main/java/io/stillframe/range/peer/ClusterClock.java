package io.stillframe.range.peer;

import io.stillframe.runtime.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Cluster time on this node. It ticks with the monotonic clock, and jumps forward to any later time that it is shown:
 * another node's, a log entry's, or a wall-clock time that most peers have reached. Any thread may use it.
 */
public final class ClusterClock {
    private final Loop loop;
    private final AtomicLong offset;

    public ClusterClock(Loop loop) {
        this.loop = loop;
        this.offset = new AtomicLong(1 - loop.nanoTime());
    }

    public long now() {
        return offset.get() + loop.nanoTime();
    }

    public void observe(long timestamp) {
        long wanted = timestamp - loop.nanoTime();
        long current = offset.get();
        while (wanted - current > 0 && !offset.compareAndSet(current, wanted)) {
            current = offset.get();
        }
    }
}
