package io.stillframe.range.txn;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.Heirs;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's attempt at a write across ranges, through all its tries. The first try prepares its parts side by side. After
 * a conflict, the next ones take their parts in key order, and so can wait their turn. One that holds spans cannot, and pauses at random.
 * The others first take turns here, so that their prepares do not fill the way to a busy key's node.
 */
final class Transaction {
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final int DOUBLINGS_MAX = 6;
    private static final String KEYS_HELD = "another transaction held some of its keys";

    final Request.Attempt attempt;
    final Key anchor;
    final Part whole;

    /** In which it arrived. The followers tell the time for its decision while its parts are prepared. */
    final long round;

    /** Lets its {@link Followers} go on. */
    final Runnable letFollow;

    final Trace trace;

    private final Coordinator coordinator;
    private final Consumer<Response> reply;
    private final long lostBeforeNanos;
    private @Nullable Try current;
    private KeyLines.@Nullable Place place;
    private long serial;
    private long beganNanos;
    private long turnNanos;
    private Stride stride = Stride.SIDE_BY_SIDE;
    private int conflicts;
    private boolean answered;
    private String problem = "it came too late";

    Transaction(Coordinator coordinator, Request.Attempt attempt, Consumer<Response> reply, Runnable letFollow) {
        this.letFollow = letFollow;
        this.coordinator = coordinator;
        this.attempt = attempt;
        this.anchor = attempt.routingKey();
        this.whole = Part.whole(attempt.write());
        this.reply = reply;
        this.trace = Trace.of(reply);
        this.round = coordinator.requests.confirmations.round();
        this.lostBeforeNanos = coordinator.clock.lostNanos();
    }

    void begin(long serial) {
        this.serial = serial;
        beganNanos = coordinator.loop.nanoTime();
        tryAgain();
    }

    private void tryAgain() {
        current = null;
        giveUpIfExpired();
        if (answered) {
            return;
        }
        Replica decider = coordinator.replicas.floor(anchor);
        ReplicaView view = decider == null ? null : decider.view();
        if (decider == null || view == null || !view.serves(anchor)) {
            answer(new Response.Redirect(coordinator.requests.route(anchor)));
        } else if (predatesRepair(attempt, view)) {
            answer(new Response.Failure(ErrorCode.ISSUED_TOO_LONG_AGO, "its range has been repaired since"));
        } else if (hasScans() || takeTurn(view)) {
            trace.begin(Stage.PREPARE);
            current = new Try(coordinator, this, decider, view, stride);
            current.begin();
        } else {
            trace.begin(Stage.KEY);
            problem = KEYS_HELD;
        }
    }

    /** Its receipt may then have been lost, while its other parts stand. */
    static boolean predatesRepair(Request.Attempt attempt, ReplicaView decider) {
        return Heirs.isRepairedSince(decider.shape(), attempt.routingKey(), attempt.firstSentAt());
    }

    private boolean takeTurn(ReplicaView view) {
        if (place == null) {
            turnNanos = coordinator.loop.nanoTime();
            place = coordinator.lines.join(serial, KeyLines.heldAlone(attempt.write(), view.served()), this::onTurn);
        }
        return place.hasTurn();
    }

    private void onTurn() {
        turnNanos = coordinator.loop.nanoTime();
        coordinator.loop.execute(this::tryAgain);
    }

    /** Call it often. */
    void checkTime() {
        giveUpIfExpired();
        if (coordinator.loop.nanoTime() - beganNanos >= Followers.WAIT_NANOS_MAX) {
            letFollow.run();
        }
        if (coordinator.loop.nanoTime() - turnNanos >= KeyLines.TURN_NANOS_MAX) {
            markStuck();
        }
    }

    private void markStuck() {
        if (place != null) {
            place.markStuck();
        }
    }

    private void leaveLines() {
        if (place != null) {
            place.leave();
            place = null;
        }
    }

    void onConflict(Stride next) {
        stride = next;
        problem = KEYS_HELD;
        if (hasScans()) {
            current = null;
            trace.begin(Stage.KEY);
            conflicts = Math.min(conflicts + 1, DOUBLINGS_MAX);
            coordinator.loop.schedule(
                    Duration.ofNanos(coordinator.random().nextLong(PAUSE.toNanos() << conflicts)), this::tryAgain);
        } else {
            tryAgain();
        }
    }

    boolean hasScans() {
        return !attempt.write().scans().isEmpty();
    }

    /** It prepares nothing more until that range answers, so that it keeps no other keys from anyone meanwhile. */
    void onUnreachable(Key key) {
        current = null;
        markStuck();
        problem = unanswered(key);
        giveUpIfExpired();
        if (!answered) {
            coordinator.loop.schedule(
                    PAUSE,
                    () -> coordinator.send(new Request.Time(key), time -> {
                        if (time instanceof Response.Done) {
                            tryAgain();
                        } else {
                            onUnreachable(key);
                        }
                    }));
        }
    }

    /** Its client then hears in time that nothing was written. */
    private void giveUpIfExpired() {
        boolean expired = coordinator.clock.now() > attempt.expiry()
                || attempt.isOutdatedBy(coordinator.clock.lostNanos() - lostBeforeNanos);
        if (answered || !expired) {
            return;
        }
        if (current != null) {
            Key awaited = current.dropIfPreparing();
            if (awaited == null) {
                return;
            }
            problem = stride.inKeyOrder() ? problem : unanswered(awaited);
        }
        answer(new Response.Failure(ErrorCode.OUT_OF_TIME, problem));
    }

    private static String unanswered(Key key) {
        return "the range of '" + key + "' did not answer; check `stillframe status`";
    }

    /** Only the first answer counts. */
    void answer(Response response) {
        if (!answered) {
            answered = true;
            leaveLines();
            coordinator.onAnswered(this);
            reply.accept(response);
            letFollow.run();
        }
    }
}
