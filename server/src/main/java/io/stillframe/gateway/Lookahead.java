package io.stillframe.gateway;

import io.stillframe.gateway.cuts.Cuts;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Looks behind a write for an EXEC or DISCARD that has no MULTI. A library that sends the tail of a MULTI again sends
 * its end too, without waiting for a reply. Only the connection's loop uses it.
 */
final class Lookahead {
    /** The wait is made of steps, so that one stall of this node cannot use it up. */
    private static final Duration STEP = Duration.ofMillis(250);

    private static final Duration STEP_OF_GLANCE = Duration.ofMillis(2);
    private static final int STEPS = 4;
    private static final long BYTES_MAX = 1 << 20;

    private enum Sight {
        NOTHING,
        STRAY_END,
        CANNOT_TELL
    }

    private final Cuts cuts;
    private final Executor loop;
    private final CompletableFuture<Sight> found = new CompletableFuture<>();
    private boolean insideRequest;

    /** The wait begins now, beside the search for the write's print. */
    Lookahead(Cuts cuts, Executor loop) {
        this.cuts = cuts;
        this.loop = loop;
        step(STEP, STEPS);
    }

    /** Whether a suspected write may belong to a MULTI. That is so also if it cannot tell. */
    CompletableFuture<Boolean> search() {
        return found.thenApply(sight -> sight != Sight.NOTHING);
    }

    /** Whether a write that nothing else speaks against has come in one burst with a stray end. */
    CompletableFuture<Boolean> glance() {
        step(STEP_OF_GLANCE, STEPS);
        return found.thenApply(sight -> sight == Sight.STRAY_END);
    }

    /** Lets the write pass. */
    CompletableFuture<Boolean> skip() {
        found.complete(Sight.NOTHING);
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
            found.complete(Sight.NOTHING);
        } else if (command == Command.EXEC || command == Command.DISCARD) {
            found.complete(Sight.STRAY_END);
        } else if (heldBytes > BYTES_MAX) {
            giveUp();
        }
    }

    void onPause(boolean isInsideRequest) {
        insideRequest = isInsideRequest;
    }

    void giveUp() {
        found.complete(Sight.CANNOT_TELL);
    }

    private void step(Duration step, int left) {
        if (left <= 0 && !insideRequest) {
            found.complete(Sight.NOTHING);
        } else if (!isOver()) {
            cuts.delay(step).thenRunAsync(() -> step(step, left - 1), loop);
        }
    }
}
