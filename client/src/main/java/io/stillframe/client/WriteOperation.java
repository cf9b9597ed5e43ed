package io.stillframe.client;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.RpcConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write, applied at most once and after the client's earlier writes to its keys.
 *
 * <p>Writes to one key are all in flight together, each naming the one before it, and the leader refuses a write whose
 * predecessor it has not applied. So one refusal dooms everything behind it. To keep that from becoming a storm, the
 * first in line retries alone, and the rest go again, together, once it has finished.
 *
 * <p>An attempt that went unanswered may still be on its way. So an attempt goes only to a node whose own clock, as
 * heard on that connection, will have passed its expiry by the write's deadline: nothing can land after its caller has
 * been told UNKNOWN. A retry keeps the expiry, since receipts go by it.
 *
 * <p>{@link KeyQueues} says when a write must instead wait for an earlier one's answer.
 */
final class WriteOperation<T> extends Operation<T> implements Supplier<List<Key>> {
    private static final long[] NOTHING = {};
    private static final long NOT_ISSUED = -1;
    private static final int NOWHERE = -1;

    /** A write expires early by this share of its time, so that its retry suits a node that seems a little behind. */
    private static final int MARGIN_ONE_IN = 10;

    private static final Duration PAUSE_FOR_A_CLOCK = Duration.ofMillis(100);

    /** Where it stands with the client's other writes of its keys. */
    private enum State {
        /** It may be sent once those before it are leading. */
        FOLLOWING,
        /** It waits for the answer to an earlier write. */
        BLOCKED,
        /** Its attempt is expected to be applied, so later writes may be sent behind it. */
        LEADING,
        /** It was sent behind an attempt that has come to nothing, so its refusal is no news. */
        DOOMED,
        /** An attempt has come to nothing, and none is sent behind the next. */
        ALONE
    }

    final boolean crossesGroups;
    private final List<KeyQueues.Place> places = new ArrayList<>(1);
    private final Write write;
    private final Session session;

    /** Only a proxy's transaction has this, in place of {@link #places}. */
    private final @Nullable ProxyTurn turn;

    private State state = State.FOLLOWING;
    private boolean inBacklog;
    private @Nullable List<WriteOperation<?>> blocking;

    /**
     * The places that last blocked it and last held it back, and the first that may follow a write. Each search goes on from
     * there, since a wide write is woken for every one of its keys.
     */
    private int blockedAt;

    private int heldAt = NOWHERE;
    private int followsAt;

    /** It gets these with its first attempt. */
    private Session.@Nullable Lane lane;

    private long sequence;
    private long issuedAt = NOT_ISSUED;

    /** From then on no attempt may land. It is set together with {@link #issuedAt}. */
    private long lastChanceNanos;

    private long firstSentAt;

    /**
     * Nobody may change the write's arrays, even after its future has completed.
     *
     * @param ordersTransactions false for a proxy, which orders those of each of its callers apart
     */
    WriteOperation(Dispatcher dispatcher, Write write, boolean ordersTransactions, Function<Response, T> toResult) {
        super(dispatcher, Validation.check(write), write.routingKey(), toResult);
        this.write = write;
        this.session = dispatcher.session;
        this.crossesGroups = write.crossesGroups();
        this.turn = crossesGroups && !ordersTransactions ? new ProxyTurn(this, write) : null;
    }

    @Override
    void onStarted() {
        if (write.conditions().isEmpty() && write.steps().size() == 1 && !crossesGroups) {
            places.add(session.queues.join(this, key, write.steps().getFirst() instanceof Step.Increment, true));
        } else if (turn == null) {
            onlyAddsByKey().forEach((used, onlyAdds) -> {
                boolean atAnchor = !crossesGroups || (write.scans().isEmpty() && used.isInGroupOf(key));
                places.add(session.queues.join(this, used, onlyAdds, atAnchor));
            });
        }
        if (transactionAhead() != null) {
            joinBacklog();
        }
    }

    /** Any condition depends on the order, even a lower bound. */
    private Map<Key, Boolean> onlyAddsByKey() {
        Map<Key, Boolean> uses = new LinkedHashMap<>();
        write.conditions().forEach(condition -> uses.put(condition.key(), false));
        write.steps().forEach(step -> uses.merge(step.key(), step instanceof Step.Increment, Boolean::logicalAnd));
        return uses;
    }

    /** An unfinished transaction that is before it in some key's queue. */
    private @Nullable WriteOperation<?> transactionAhead() {
        for (KeyQueues.Place place : places) {
            WriteOperation<?> ahead = place.transactionAhead();
            if (ahead != null) {
                return ahead;
            }
        }
        return null;
    }

    /** By an old reading a new write would expire too early to ride out a failover, and a retry would not be sent. */
    @Override
    boolean prepareFor(RpcConnection connection) {
        boolean asked = hasAskedForTime(connection);
        long doubtNanos = connection.clockDoubtNanos();
        if (issuedAt == NOT_ISSUED) {
            // A node may hold it again for as long as before. At the timeout that would turn a sure refusal into
            // UNKNOWN.
            if (lane != null && lifeNanos() <= Math.min(2 * OVERDUE_NANOS, lastShareNanos())) {
                giveUp("the write ran out of time");
                return false;
            }
            if (asked || doubtNanos <= lifeNanos() / MARGIN_ONE_IN) {
                return true;
            }
            askForTime(connection, Duration.ZERO);
            return false;
        }
        long leftNanos = Math.max(0, lastChanceNanos - dispatcher.loop.nanoTime());
        long expiry = issuedAt + Limits.RETRY_WINDOW_NANOS;
        long lateNanos =
                expiry + 2 * Request.Attempt.slackNanos(expiry, firstSentAt) - connection.nodeTimeIn(leftNanos);
        if (lateNanos < 0) {
            return true;
        }
        if (doubtNanos > lateNanos) {
            askForTime(connection, asked ? PAUSE_FOR_A_CLOCK : Duration.ZERO);
        } else {
            dispatcher.loop.schedule(PAUSE_FOR_A_CLOCK, this::wake);
        }
        return false;
    }

    /** For how much longer a new attempt may land. */
    private long lifeNanos() {
        long usedNanos = Math.max(dispatcher.loop.nanoTime() - startNanos, goneNanos.getAsLong());
        return Math.clamp(dispatcher.timeout.toNanos() - usedNanos, 0, Limits.RETRY_WINDOW_NANOS);
    }

    private long lastShareNanos() {
        return 2 * (Math.min(dispatcher.timeout.toNanos(), Limits.RETRY_WINDOW_NANOS) / MARGIN_ONE_IN);
    }

    /** The keys for which it may have waited. */
    @Override
    public List<Key> get() {
        return write.steps().stream().map(Step::key).toList();
    }

    @Override
    boolean mayWrite() {
        return true;
    }

    @Override
    OnPause onPause() {
        return OnPause.FOLLOW;
    }

    @Override
    Operation<T> copyFor(Dispatcher next) {
        return new WriteOperation<>(next, write, turn == null, toResult);
    }

    @Override
    boolean isHeldBack() {
        if (asking || (state == State.FOLLOWING && heldAt != NOWHERE && cannotFollowFrom(heldAt)) || isBlocked()) {
            return true;
        }
        if (!cannotFollowFrom(0)) {
            return false;
        }
        state = state == State.ALONE ? State.FOLLOWING : state;
        return true;
    }

    /** It can name only leading writes of its own lane, so it waits while those before it are in several. */
    private boolean cannotFollowFrom(int first) {
        Session.Lane followed = followedLane();
        for (heldAt = first; heldAt < places.size(); heldAt++) {
            KeyQueues.Place earlier = places.get(heldAt).earlier;
            if (earlier != null && (earlier.write.state != State.LEADING || earlier.write.lane != followed)) {
                return true;
            }
        }
        heldAt = NOWHERE;
        return false;
    }

    @Override
    boolean awaitsItsTurn() {
        return !isFinished() && !mayStillLand() && (state == State.BLOCKED || transactionAhead() != null);
    }

    @Override
    boolean awaitsKeys() {
        return state == State.BLOCKED || (turn != null && turn.isAwaited()) || transactionAhead() != null;
    }

    /** A write that may have been applied does not wait, since it must learn its outcome in time. */
    @Override
    boolean takeTurn(CachedRange range) {
        return turn == null || isUnsettled() || turn.take(range);
    }

    /** Each of a proxy's callers sends one at a time on a key, so they need no refusal to slow down. */
    @Override
    List<Step> contendingSteps() {
        return turn == null ? List.of() : write.steps();
    }

    @Override
    boolean mayCrossAnUnknownSplit() {
        return crossesGroups && route != null && write.liesIn(route.span);
    }

    @Override
    void endTurn() {
        if (turn != null && !turn.isAwaited()) {
            turn.end();
        }
    }

    @Override
    void markStuck() {
        if (turn != null) {
            turn.markStuck();
        }
    }

    void onKeysFree() {
        readyNanos = dispatcher.loop.nanoTime();
        wake();
    }

    private boolean isBlocked() {
        for (int i = 0; i < places.size() && state != State.BLOCKED; i++) {
            WriteOperation<?> blocker = session.queues.blockerOf(places.get(blockedAt));
            if (blocker == null) {
                blockedAt = (blockedAt + 1) % places.size();
            } else {
                blocker.block(this);
            }
        }
        return state == State.BLOCKED;
    }

    private void block(WriteOperation<?> later) {
        blocking = blocking == null ? new ArrayList<>(1) : blocking;
        blocking.add(later);
        later.doomFollowers();
        later.state = State.BLOCKED;
        later.joinBacklog();
    }

    private void joinBacklog() {
        if (crossesGroups && !inBacklog) {
            inBacklog = true;
            dispatcher.transactionBacklog.add();
        }
    }

    @Override
    Request nextAttempt(RpcConnection connection) {
        if (issuedAt == NOT_ISSUED) {
            long lifeNanos = lifeNanos();
            lastChanceNanos = dispatcher.loop.nanoTime() + lifeNanos;
            firstSentAt = connection.nodeTimeIn(0);
            long expiry = connection.nodeTimeIn(lifeNanos - lifeNanos / MARGIN_ONE_IN) - 1;
            issuedAt = Math.max(0, expiry - Limits.RETRY_WINDOW_NANOS);
        }
        if (lane == null) {
            Session.Lane followed = followedLane();
            CachedRange range = requireNonNull(dispatcher.routes.find(key));
            dispatcher.reportDelay(this, this);
            lane = followed != null ? followed : session.laneFor(range.descriptor.id());
            sequence = session.begin(lane);
        }
        long after = dispatcher.highestSeen();
        return new Request.Attempt(
                lane.id, sequence, lane.settledBelow(), issuedAt, after, follows(), write, firstSentAt);
    }

    private Session.@Nullable Lane followedLane() {
        for (; followsAt < places.size(); followsAt++) {
            KeyQueues.Place earlier = places.get(followsAt).earlier;
            if (earlier != null) {
                return earlier.write.lane;
            }
        }
        return null;
    }

    @Override
    void onSent() {
        if (state != State.ALONE) {
            state = State.LEADING;
            wakeFollowers();
        }
    }

    @Override
    void onRetry() {
        doomFollowers();
        state = state == State.BLOCKED ? state : State.ALONE;
        forgetExpiryIfSettled();
    }

    /** With no attempt unaccounted for, the write is as good as new, and gets the time from its next node. */
    private void forgetExpiryIfSettled() {
        if (!isUnsettled()) {
            issuedAt = NOT_ISSUED;
        }
    }

    @Override
    void onRefused(Response.Failure failure) {
        switch (failure.code()) {
            case OUT_OF_ORDER -> {
                if (state == State.DOOMED) {
                    forgetExpiryIfSettled();
                    state = State.FOLLOWING;
                    wake();
                    return;
                }
                // A transaction may take long without being refused, and until it ends another attempt would fare no
                // better.
                WriteOperation<?> ahead = transactionAhead();
                if (ahead != null && !isHeldBack()) {
                    ahead.block(this);
                }
                retry();
            }
            case FUTURE -> {
                // A timestamp that some node has already given out is not in the future: this node's clock will catch
                // up.
                if (isUnsettled() || write.latestSince() <= dispatcher.highestSeen()) {
                    retry();
                } else {
                    fail(failure.code(), failure.message());
                }
            }
            case ISSUED_TOO_LONG_AGO -> {
                if (isUnsettled()) {
                    giveUp("its outcome is no longer on record");
                } else {
                    retry();
                }
            }
            case DISK_FULL -> {
                if (isUnsettled()) {
                    retry();
                } else {
                    giveUp("the write was refused");
                }
            }
            case OUT_OF_TIME -> {
                // One more attempt would still be unanswered at the timeout, and leave the outcome unknown.
                if (isUnsettled() || lifeNanos() <= lastShareNanos()) {
                    giveUp("the write ran out of time");
                } else {
                    retry();
                }
            }
            // These depend only on the write, or are its recorded outcome, so they hold for every attempt.
            case ERR, CROSSGROUP, EXPIRED -> fail(failure.code(), failure.message());
            default -> {
                if (isUnsettled() && !FailureKind.REPLY_TOO_LARGE.matches(failure)) {
                    retry();
                } else {
                    fail(failure.code(), failure.message());
                }
            }
        }
    }

    @Override
    void onFinished() {
        if (lane != null) {
            session.finish(lane, sequence);
        } else {
            dispatcher.reportDelay(this, this);
        }
        places.forEach(session.queues::leave);
        if (turn != null) {
            turn.end();
        }
        wakeFollowers();
        if (inBacklog) {
            dispatcher.transactionBacklog.remove(startNanos, /* wasSent= */ lane != null);
        }
        if (blocking != null) {
            for (WriteOperation<?> later : blocking) {
                later.state = State.FOLLOWING;
                later.onKeysFree();
            }
        }
    }

    private long[] follows() {
        long[] sequences = NOTHING;
        int count = 0;
        for (KeyQueues.Place place : places) {
            if (place.earlier != null) {
                sequences = count == 0 ? new long[places.size()] : sequences;
                sequences[count++] = place.earlier.write.sequence;
            }
        }
        return count == sequences.length ? sequences : Arrays.copyOf(sequences, count);
    }

    private void wakeFollowers() {
        for (KeyQueues.Place place : places) {
            if (place.later != null && !place.later.write.isInFlight()) {
                WriteOperation<?> later = place.later.write;
                long freeNanos = crossesGroups ? dispatcher.loop.nanoTime() : readyNanos;
                later.readyNanos += Math.max(0, freeNanos - later.readyNanos);
                later.wake();
            }
        }
    }

    /** Without this, new writes would keep being sent behind doomed ones, and each would need two attempts. */
    private void doomFollowers() {
        if (state != State.LEADING) {
            return;
        }
        state = State.DOOMED;
        Queue<WriteOperation<?>> doomed = new ArrayDeque<>(List.of(this));
        while (!doomed.isEmpty()) {
            for (KeyQueues.Place place : doomed.remove().places) {
                if (place.later != null && place.later.write.state == State.LEADING) {
                    place.later.write.state = State.DOOMED;
                    doomed.add(place.later.write);
                }
            }
        }
    }
}
