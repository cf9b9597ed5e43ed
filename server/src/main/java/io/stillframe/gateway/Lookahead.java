package io.stillframe.gateway;

import io.stillframe.gateway.cuts.Cuts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Looks behind a write for an EXEC or DISCARD that has no MULTI. A library that sends the tail of an ended MULTI again sends
 * its end too, without waiting for a reply. Only the connection's loop uses it.
 */
final class Lookahead {
    /** The wait is made of steps, so that one stall of this node cannot use it up. */
    private static final Duration STEP = Duration.ofMillis(250);

    private static final int STEPS = 4;
    private static final long BYTES_MAX = 1 << 20;

    private final Cuts cuts;
    private final Executor loop;
    private final CompletableFuture<Boolean> found = new CompletableFuture<>();
    private boolean insideRequest;

    /** The wait begins now, beside the search for the write's print. */
    Lookahead(Cuts cuts, Executor loop) {
        this.cuts = cuts;
        this.loop = loop;
        step(STEPS);
    }

    /** Whether the write may belong to a MULTI. That is so also if it cannot tell. */
    CompletableFuture<Boolean> judge(boolean hasPrint) {
        if (hasPrint) {
            return found;
        }
        found.complete(false);
        return CompletableFuture.completedFuture(false);
    }

    boolean isOver() {
        return found.isDone();
    }

    /** @param heldBytes of all that wait behind the write */
    void onRequest(Frame frame, long heldBytes) {
        if (!(frame instanceof Frame.Words request)) {
            giveUp();
            return;
        }
        Command command = Command.find(new Arguments(request.words()).keyword());
        if (command == Command.MULTI) {
            found.complete(false);
        } else if (command == Command.EXEC || command == Command.DISCARD || heldBytes > BYTES_MAX) {
            found.complete(true);
        }
    }

    void onPause(boolean isInsideRequest) {
        insideRequest = isInsideRequest;
    }

    void giveUp() {
        found.complete(true);
    }

    private void step(int left) {
        if (left <= 0 && !insideRequest) {
            found.complete(false);
        } else if (!isOver()) {
            cuts.delay(STEP).thenRunAsync(() -> step(left - 1), loop);
        }
    }
}
