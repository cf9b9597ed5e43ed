package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;

/**
 * Judges whether the transactions that {@link KeyQueues} hold back are made faster than they end. They go one
 * after another, so no {@link NodeWindow} sees their backlog: each node answers all that it is sent.
 *
 * <p>It goes by the best pace of several periods, and only an answer ends a period. So a failover, however long, is one
 * slow period and no overload. See journal/overload.md.
 */
final class TransactionBacklog {
    private static final long PERIOD_NANOS_MIN = Duration.ofMillis(500).toNanos();
    private static final int PERIODS = 3;

    /** A write needs this share of its timeout once it is sent, for a failover or a flood. It may wait for the rest. */
    private static final int RESERVE_ONE_IN = 2;

    private final Loop loop;
    private final long waitNanosMax;
    private final long patienceNanos;

    /** For each of the last periods since the client kept up. */
    private final Queue<Long> nanosPerAnswer = new ArrayDeque<>();

    private int unfinished;
    private int answersInPeriod;
    private long periodStartNanos;
    private long newWorkNanos;
    private long excusedUntilNanos;

    TransactionBacklog(Loop loop, Duration timeout) {
        this.loop = loop;
        waitNanosMax = timeout.toNanos() - timeout.toNanos() / RESERVE_ONE_IN;
        patienceNanos = NodeWindow.patienceNanos(timeout);
        excusedUntilNanos = loop.nanoTime();
    }

    /** A cluster that has just opened is slow with all that has waited, and that pace says nothing of its usual one. */
    void excuseUntil(long nanos) {
        excusedUntilNanos = nanos;
    }

    /** A new transaction must wait for an earlier write. */
    void add() {
        newWorkNanos = loop.nanoTime();
        if (unfinished++ == 0) {
            onKeptUp();
        }
    }

    /** One that was added has ended. */
    void remove(long startNanos, boolean wasSent) {
        unfinished--;
        if (!wasSent) {
            return;
        }
        long nowNanos = loop.nanoTime();
        answersInPeriod++;
        if (nowNanos - startNanos < NodeWindow.SHORT_WAIT_NANOS) {
            onKeptUp();
        } else if (nowNanos - periodStartNanos >= PERIOD_NANOS_MIN) {
            if (nanosPerAnswer.size() == PERIODS) {
                nanosPerAnswer.remove();
            }
            nanosPerAnswer.add((nowNanos - periodStartNanos) / answersInPeriod);
            startPeriod();
        }
    }

    /**
     * Whether a write that has been held back for so long is to be refused now. One that missed its early refusal, while
     * the overload could still have been a failover, gets a late one. It would be sent with no time left for its answer.
     */
    boolean sheds(long waitedNanos) {
        if (nanosPerAnswer.size() < PERIODS) {
            return false;
        }
        // Only newer work pushes old work out, so a large batch is left to finish.
        long quietNanos = loop.nanoTime() - newWorkNanos;
        if (waitedNanos >= waitNanosMax) {
            return quietNanos < waitedNanos - patienceNanos;
        }
        return waitedNanos >= patienceNanos
                && loop.nanoTime() - excusedUntilNanos >= 0
                && waitedNanos <= NodeWindow.lastRefusalNanos(patienceNanos)
                && quietNanos < NodeWindow.SHORT_WAIT_NANOS
                && unfinished * Collections.min(nanosPerAnswer) > waitNanosMax;
    }

    private void onKeptUp() {
        nanosPerAnswer.clear();
        startPeriod();
    }

    private void startPeriod() {
        periodStartNanos = loop.nanoTime();
        answersInPeriod = 0;
    }
}
