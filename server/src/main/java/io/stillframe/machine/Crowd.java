package io.stillframe.machine;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells whether a node's load comes from a crowd: many connections, which send many frames in all, one or two at a time.
 *
 * <p>A loop would be woken for nearly each of those frames, and sleeping and waking cost more than serving them. So in a
 * crowd the loops that serve requests look for work only every {@link #POLL_GAP}, and nothing wakes them in between. That
 * adds about half of the gap to each hop. A few clients that each wait for their answers would be slowed by as much, and
 * save little, so they are served at once. See journal/waking-less.md.
 */
final class Crowd {
    /** Shorter than a {@link BackgroundThread}'s slice, which would otherwise take a resting loop to be behind. */
    static final Duration POLL_GAP = Duration.ofNanos(400_000);

    static final Duration REVIEW_PERIOD = Duration.ofMillis(250);

    private static final int CONNECTIONS_MIN = 64;

    /** Three frames in each gap. With fewer, a rest would seldom save a waking. */
    private static final long FRAMES_MIN = 3 * REVIEW_PERIOD.dividedBy(POLL_GAP);

    /** With more, turns are full without rests, which could only lower the node's peak. */
    private static final long FRAMES_MAX = 8 * FRAMES_MIN;

    private final LongAdder frames = new LongAdder();
    private final LongAdder connections = new LongAdder();
    private volatile Runnable afterReview = () -> {};
    private volatile int period;
    private volatile boolean present;

    /** Counts the frames of one connection. One thread at a time may run it. */
    Runnable newCounter() {
        return new Runnable() {
            private int countedIn = period - 1;

            @Override
            public void run() {
                frames.increment();
                if (countedIn != period) {
                    countedIn = period;
                    connections.increment();
                }
            }
        };
    }

    /** For one thread to call, once in each period. */
    @SuppressWarnings("NonAtomicVolatileUpdate")
    void review() {
        boolean many = connections.sumThenReset() >= CONNECTIONS_MIN;
        long sent = frames.sumThenReset();
        present = many && sent >= FRAMES_MIN && sent <= FRAMES_MAX;
        period++;
        afterReview.run();
    }

    void afterEachReview(Runnable task) {
        afterReview = task;
    }

    boolean isPresent() {
        return present;
    }

    long pollGapNanos() {
        return present ? io.stillframe.runtime.Trial.poll * 1000L : 0;
    }
    long rangeGap() {
 return present ? io.stillframe.runtime.Trial.rpoll * 1000L : 0;
    }
}
