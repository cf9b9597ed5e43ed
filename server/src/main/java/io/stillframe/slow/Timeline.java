package io.stillframe.slow;

import java.util.ArrayDeque;
import java.util.Deque;

/** When the node could not work, over the last seconds. Only the watch's thread uses it. */
final class Timeline {
    private static final int TICKS_MAX = 512;

    private final Deque<Tick> newestFirst = new ArrayDeque<>();

    /** The shares of some time that were lost. They add up to at most 1. The wait is the longest for a core. */
    record Lost(double toCollector, double paused, double withoutCore, long longestWaitNanos) {
        static final Lost NOTHING = new Lost(0, 0, 0, 0);

        /** The figures may overlap. Each then gives way to those before it. */
        static Lost atMost(double toCollector, double paused, double withoutCore, long longestWaitNanos) {
            double collector = Math.clamp(toCollector, 0, 1);
            double pause = Math.clamp(paused, 0, 1 - collector);
            return new Lost(
                    collector, pause, Math.clamp(withoutCore, 0, Math.max(0, 1 - collector - pause)), longestWaitNanos);
        }
    }

    record Tick(
            long startNanos,
            long endNanos,
            long collectorNanos,
            long pausedNanos,
            long withoutCoreNanos,
            long longestWaitNanos) {}

    void add(Tick tick) {
        newestFirst.addFirst(tick);
        if (newestFirst.size() > TICKS_MAX) {
            newestFirst.removeLast();
        }
    }

    /** It goes by whole ticks, since the kernel counts a wait for a core only when that ends. */
    Lost between(long startNanos, long endNanos) {
        double nanos = 0;
        long collector = 0;
        long paused = 0;
        long withoutCore = 0;
        long longest = 0;
        for (Tick tick : newestFirst) {
            if (tick.endNanos() - startNanos < 0) {
                break;
            }
            if (tick.startNanos() - endNanos < 0) {
                nanos += (double) (tick.endNanos() - tick.startNanos());
                collector += tick.collectorNanos();
                paused += tick.pausedNanos();
                withoutCore += tick.withoutCoreNanos();
                longest = Math.max(longest, tick.longestWaitNanos());
            }
        }
        return nanos == 0 ? Lost.NOTHING : Lost.atMost(collector / nanos, paused / nanos, withoutCore / nanos, longest);
    }
}
