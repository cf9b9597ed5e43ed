package io.stillframe.client;

import io.stillframe.runtime.Loop;
import java.time.Duration;

/**
 * Keeps a client's leader searches from swamping the cluster. A dead or slow node starts one for each of its ranges, in
 * every client at once. Those ranges get new leaders together or not at all, so the searches take turns until one of
 * them has news.
 */
final class SearchPace {
    private static final int UNPACED_SEARCHES_MAX = 4;
    private static final long TURN_NANOS = Duration.ofMillis(25).toNanos();
    private static final long WAIT_NANOS_MAX = Duration.ofSeconds(1).toNanos();

    private final Loop loop;
    private int searches;
    private long newsNanos;

    SearchPace(Loop loop) {
        this.loop = loop;
        newsNanos = loop.nanoTime();
    }

    void onStarted() {
        searches++;
    }

    void onEnded() {
        searches--;
    }

    /** A search has found another leader than the one that it began with. */
    void onNews() {
        newsNanos = loop.nanoTime();
    }

    /** Whether a search that last asked at this time may ask again. */
    boolean allows(long askedNanos) {
        return searches <= UNPACED_SEARCHES_MAX
                || newsNanos - askedNanos > 0
                || loop.nanoTime() - askedNanos >= Math.min(WAIT_NANOS_MAX, searches * TURN_NANOS);
    }
}
