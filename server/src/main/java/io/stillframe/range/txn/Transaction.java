package io.stillframe.range.txn;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaView;
import io.stillframe.range.state.RepairedStates;
import io.stillframe.trace.Stage;
import io.stillframe.trace.Trace;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's attempt at a write across ranges, through all its tries. The first try prepares its parts side by side. After
 * a conflict, the next ones take them in an order in which they can wait their turn: see {@link Stride}. One that holds spans cannot, and pauses at random.
 * The others first take turns here, so that their prepares do not fill the way to a busy key's node.
 *
 * <p>Behind its client's earlier writes it makes its first try early, and waits with the votes. See {@link Followers}.
 */
final class Transaction {
    private static final Duration PAUSE = Duration.ofMillis(10);
    private static final int DOUBLINGS_MAX = 6;
    private static final String KEYS_HELD = "another transaction held some of its keys";

    /** An early try keeps its votes for this long, and twice the time that they took. It may be in a deadlock. */
    private static final long EARLY_HOLD_NANOS = Duration.ofMillis(40).toNanos();

    private enum State {
        /** It has a try, or waits to make one. */
        TRYING,
        /** It has every vote, and waits for its turn to decide. */
        PREPARED,
        /** It holds nothing, and will try once nothing ahead of it has stalled. */
        HELD_UP,
        /** It holds nothing, and will try only in its turn. */
        AWAITING_TURN,
        /** A condition was false, perhaps too soon. In its turn it finds out from when on that would count. */
        UNMET,
        ANSWERED
    }

    final Request.Attempt attempt;
    final Key anchor;
    final Part whole;

    /** In which it arrived. The followers tell the time for its decision while its parts are prepared. */
    final long round;

    final Followers.Place inOrder;
    final Trace trace;

    private final Coordinator coordinator;
    private final Consumer<Response> reply;
    private final long lostBeforeNanos;
    private @Nullable PrepareRound current;
    private KeyLines.@Nullable Place place;
    private long serial;
    private State state = State.TRYING;
    private long after;
    private boolean mayBeTooSoon;

    /** Since when those behind it have waited for it alone. */
    private long firstSinceNanos;

    private long triedNanos;
    private long holdUntilNanos;
    private long turnNanos;
    private Stride stride = Stride.SIDE_BY_SIDE;
    private int conflicts;
    private String problem = "it came too late";

    Transaction(Coordinator coordinator, Request.Attempt attempt, Consumer<Response> reply, Followers.Place inOrder) {
        this.inOrder = inOrder;
        this.after = attempt.after();
        this.mayBeTooSoon = attempt.follows().length > 0;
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
        firstSinceNanos = coordinator.loop.nanoTime();
        inOrder.take(this::onOrderChanged);
        tryAgain();
    }

    /** Its entries are stamped above this. */
    long after() {
        return after;
    }

    /** Whether the writes that it follows might land after a vote, and make a false condition true. */
    boolean mayBeTooSoon() {
        return mayBeTooSoon;
    }

    private void onOrderChanged() {
        firstSinceNanos = coordinator.loop.nanoTime();
        switch (state) {
            case PREPARED -> decideInTurn();
            case HELD_UP, AWAITING_TURN, UNMET -> tryAgain();
            case TRYING, ANSWERED -> {}
        }
    }

    /** Its try has every vote. */
    void onPrepared() {
        long nowNanos = coordinator.loop.nanoTime();
        holdUntilNanos = nowNanos + EARLY_HOLD_NANOS + 2 * (nowNanos - triedNanos);
        state = State.PREPARED;
        decideInTurn();
    }

    private void decideInTurn() {
        if (inOrder.hasTurn()) {
            state = State.TRYING;
            requireNonNull(current).decide();
        } else if (inOrder.isHeldUp()) {
            letGo(State.HELD_UP);
        } else {
            trace.begin(Stage.KEY);
        }
    }

    /** Those behind one that is unmet may keep their votes, since it will soon be answered. */
    private void letGo(State next) {
        if (current != null) {
            current.drop();
            current = null;
        }
        state = next;
        problem = "an earlier write of its keys had not ended";
        trace.begin(Stage.KEY);
        leaveLines();
        inOrder.setStalled(next == State.AWAITING_TURN);
    }

    void onUnmetTooSoon() {
        state = State.UNMET;
        tryAgain();
    }

    /** All that it follows has been applied below the timestamp. */
    void onFollowed(long timestamp) {
        after = Math.max(after, timestamp);
        mayBeTooSoon = false;
        tryAgain();
    }

    private void tryAgain() {
        current = null;
        giveUpIfExpired();
        if (state == State.ANSWERED || mustWait()) {
            return;
        }
        boolean unmet = state == State.UNMET;
        state = State.TRYING;
        Replica decider = coordinator.replicas.floor(anchor);
        ReplicaView view = decider == null ? null : decider.view();
        if (decider == null || view == null || !view.serves(anchor)) {
            answer(new Response.Redirect(coordinator.requests.route(anchor)));
        } else if (predatesRepair(attempt, view)) {
            answer(new Response.Failure(ErrorCode.ISSUED_TOO_LONG_AGO, "its range has been repaired since"));
        } else if (unmet) {
            current = new PrepareRound(coordinator, this, decider, view, stride);
            current.probe();
        } else if (hasScans() || takeTurn(view)) {
            trace.begin(Stage.PREPARE);
            triedNanos = coordinator.loop.nanoTime();
            boolean hadConflict = stride.followsAConflict();
            current = new PrepareRound(coordinator, this, decider, view, stride);
            current.begin();
            inOrder.setStalled(hadConflict);
        } else {
            trace.begin(Stage.KEY);
            problem = KEYS_HELD;
            inOrder.setStalled(true);
        }
    }

    private boolean mustWait() {
        if (inOrder.hasTurn()) {
            return false;
        }
        if (state == State.UNMET) {
            letGo(State.UNMET);
        } else if (state == State.AWAITING_TURN || stride.followsAConflict() || hasScans()) {
            letGo(State.AWAITING_TURN);
        } else if (inOrder.isHeldUp()) {
            letGo(State.HELD_UP);
        } else {
            return false;
        }
        return true;
    }

    /** Its receipt may then have been lost, while its other parts stand. */
    static boolean predatesRepair(Request.Attempt attempt, ReplicaView decider) {
        return RepairedStates.isRepairedSince(decider.shape(), attempt.routingKey(), attempt.firstSentAt());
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
        if (state == State.PREPARED && coordinator.loop.nanoTime() - holdUntilNanos >= 0) {
            letGo(State.AWAITING_TURN);
        }
        if (inOrder.hasTurn() && coordinator.loop.nanoTime() - firstSinceNanos >= Followers.WAIT_NANOS_MAX) {
            inOrder.leave();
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
        inOrder.setStalled(true);
        problem = unanswered(key);
        giveUpIfExpired();
        if (state != State.ANSWERED) {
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
        if (state == State.ANSWERED || !expired) {
            return;
        }
        if (state == State.PREPARED) {
            letGo(State.AWAITING_TURN);
        } else if (current != null) {
            Key awaited = current.dropIfPreparing();
            if (awaited == null) {
                return;
            }
            problem = stride.followsAConflict() ? problem : unanswered(awaited);
        }
        answer(new Response.Failure(ErrorCode.OUT_OF_TIME, problem));
    }

    private static String unanswered(Key key) {
        return "the range of '" + key + "' did not answer; check `stillframe status`";
    }

    /** Only the first answer counts. */
    void answer(Response response) {
        if (state != State.ANSWERED) {
            state = State.ANSWERED;
            leaveLines();
            coordinator.onAnswered(this);
            reply.accept(response);
            inOrder.leave();
        }
    }
}
