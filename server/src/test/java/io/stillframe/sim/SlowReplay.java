package io.stillframe.sim;

import static io.stillframe.sim.Proxies.forward;
import static io.stillframe.sim.Proxies.proxy;

import io.stillframe.raft.RaftLog;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** A log that is slow to read back some ranges' entries after a start, as if those ranges had much to replay. */
public final class SlowReplay {
    private SlowReplay() {}

    public static Wal wrap(Wal wal, Loop loop, LongFunction<Duration> delayOfRange) {
        Map<Long, RaftLog> slow = new HashMap<>();
        for (long rangeId : wal.rangeIds()) {
            Duration delay = delayOfRange.apply(rangeId);
            if (delay.isPositive()) {
                slow.put(rangeId, delayed(wal.log(rangeId), loop, delay));
            }
        }
        return slow.isEmpty()
                ? wal
                : proxy(Wal.class, (_, method, arguments) -> {
                    if (method.getName().equals("forget")) {
                        slow.remove(arguments[0]);
                    }
                    boolean isSlow = method.getName().equals("log") && slow.containsKey(arguments[0]);
                    return isSlow ? slow.get(arguments[0]) : forward(wal, method, arguments);
                });
    }

    private static RaftLog delayed(RaftLog log, Loop loop, Duration delay) {
        long lastAtStart = log.lastIndex();
        long readyNanos = loop.nanoTime() + delay.toNanos();
        return proxy(RaftLog.class, (_, method, arguments) -> {
            long waitNanos = readyNanos - loop.nanoTime();
            if (waitNanos > 0 && method.getName().equals("entries") && (Long) arguments[0] <= lastAtStart) {
                loop.schedule(Duration.ofNanos(waitNanos), (Runnable) arguments[3]);
                return List.of();
            }
            return forward(log, method, arguments);
        });
    }
}
