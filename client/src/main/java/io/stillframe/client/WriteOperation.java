package io.stillframe.client;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FailureKind;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.KeyLines;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.RpcConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
 * <p>A write across groups is in the queues of its anchor's group only. For its other keys see {@link TransactionOrder}.
 */
final class WriteOperation<T> extends Operation<T> implements Supplier<List<Key>> {
    private static final long[] NOTHING = {};
    private static final long NOT_ISSUED = -1;

    /** A write expires early by this share of its time, so that its retry suits a node that seems a little behind. */
    private static final int MARGIN_ONE_IN = 10;

    private static final Duration PAUSE_FOR_A_CLOCK = Duration.ofMillis(100);

    final List<Session.Place> places = new ArrayList<>(1);
    final boolean crossesGroups;
    private final Write write;
    private final Session session;
    private final boolean ordered;
    private @Nullable Map<Key, Boolean> uses;
    private Map<Key, Boolean> unqueuedUses = Map.of();

    /** Until it has no earlier transaction to wait for, or as a transaction no earlier write. */
    private boolean mayBeBlocked;

    private boolean blocked;
    private boolean inBacklog;
    private @Nullable List<WriteOperation<?>> blocking;

    private KeyLines.@Nullable Place placeInLines;
    private boolean waitsInLines;

    /** Its anchor's range when it took that place. */
    private @Nullable Span linedUpIn;

    /** It gets these with its first attempt. */
    private Session.@Nullable Lane lane;

    private long sequence;
    private long issuedAt = NOT_ISSUED;

    /** From then on no attempt may land. It is set together with {@link #issuedAt}. */
    private long lastChanceNanos;

    private long firstSentAt;

    /** The attempt in flight is expected to be applied, so later writes may be sent behind it. */
    private boolean promising;

    private boolean retryingAlone;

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
        this.ordered = ordersTransactions || !crossesGroups;
    }

    /** See {@link TransactionOrder#usesOf}. */
    Map<Key, Boolean> uses() {
        if (uses == null) {
            uses = TransactionOrder.usesOf(write);
        }
        return uses;
    }

    /** Those of a transaction's uses for which it is in no key's queue. */
    Map<Key, Boolean> unqueuedUses() {
        return unqueuedUses;
    }

    @Override
    void onStarted() {
        if (!crossesGroups) {
            write.conditions().forEach(condition -> queueFor(condition.key()));
            write.steps().forEach(step -> queueFor(step.key()));
        } else if (ordered) {
            unqueuedUses = new HashMap<>();
            uses().forEach((used, onlyAdds) -> {
                if (!onlyAdds && write.scans().isEmpty() && used.isInGroupOf(key)) {
                    queueFor(used);
                } else {
                    unqueuedUses.put(used, onlyAdds);
                }
            });
            session.transactions.add(this);
        }
        boolean followsTransaction = transactionAhead() != null;
        if (followsTransaction) {
            joinBacklog();
        }
        mayBeBlocked = followsTransaction || !session.transactions.isEmpty();
    }

    /** An unfinished transaction that is before it in some key's queue. */
    private @Nullable WriteOperation<?> transactionAhead() {
        for (Session.Place place : places) {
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
        return new WriteOperation<>(next, write, ordered, toResult);
    }

    @Override
    boolean isHeldBack() {
        if (asking || isBlocked()) {
            return true;
        }
        // It can name only writes of its own lane, so it waits while those before it are in several.
        Session.Lane followed = followedLane();
        for (Session.Place place : places) {
            if (place.earlier != null && (!place.earlier.write.promising || place.earlier.write.lane != followed)) {
                retryingAlone = false;
                return true;
            }
        }
        return false;
    }

    @Override
    boolean awaitsItsTurn() {
        return !isFinished() && !mayStillLand() && (blocked || transactionAhead() != null);
    }

    @Override
    boolean awaitsKeys() {
        return blocked || waitsInLines || transactionAhead() != null;
    }

    /** A write that may have been applied does not wait, since it must learn its outcome in time. */
    @Override
    boolean takeTurn(CachedRange range) {
        if (!crossesGroups || isUnsettled()) {
            return true;
        }
        if (placeInLines != null && range.span.equals(linedUpIn)) {
            return placeInLines.hasTurn();
        }
        leaveLines();
        linedUpIn = range.span;
        placeInLines = dispatcher.lines.join(serial, KeyLines.heldAlone(write, range.span), this::onKeysFree);
        if (placeInLines.hasTurn()) {
            return true;
        }
        problem = "another transaction held some of its keys";
        waitsInLines = dispatcher.inLines.tryTake(bytes);
        if (!waitsInLines) {
            fail(ErrorCode.OVERLOADED, "too many transactions are waiting for keys; wait for some answers");
        }
        return false;
    }

    /** Each of a proxy's callers sends one at a time on a key, so they need no refusal to slow down. */
    @Override
    List<Step> contendingSteps() {
        return ordered ? List.of() : write.steps();
    }

    @Override
    boolean mayCrossAnUnknownSplit() {
        return crossesGroups && route != null && write.liesIn(route.span);
    }

    @Override
    void endTurn() {
        if (!waitsInLines) {
            leaveLines();
        }
    }

    @Override
    void markStuck() {
        if (placeInLines != null) {
            placeInLines.markStuck();
        }
    }

    private void leaveLines() {
        KeyLines.Place left = placeInLines;
        placeInLines = null;
        endWaitInLines();
        if (left != null) {
            left.leave();
        }
    }

    private void endWaitInLines() {
        if (waitsInLines) {
            waitsInLines = false;
            dispatcher.inLines.release(bytes);
        }
    }

    private void onKeysFree() {
        endWaitInLines();
        readyNanos = dispatcher.loop.nanoTime();
        wake();
    }

    private boolean isBlocked() {
        if (mayBeBlocked && !blocked) {
            WriteOperation<?> blocker = session.transactions.blockerOf(this);
            if (blocker == null) {
                blocker = session.blockerOf(this);
            }
            if (blocker == null) {
                mayBeBlocked = false;
            } else {
                blocker.block(this);
            }
        }
        return blocked;
    }

    private void block(WriteOperation<?> later) {
        blocking = blocking == null ? new ArrayList<>(1) : blocking;
        blocking.add(later);
        later.blocked = true;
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
        for (Session.Place place : places) {
            if (place.earlier != null) {
                return place.earlier.write.lane;
            }
        }
        return null;
    }

    @Override
    void onSent() {
        promising = !retryingAlone;
        if (promising) {
            wakeFollowers();
        }
    }

    @Override
    void onRetry() {
        retryingAlone = true;
        if (promising) {
            doomFollowers();
        }
        // With no attempt unaccounted for, the write is as good as new, and gets the time from its next node.
        if (!isUnsettled()) {
            issuedAt = NOT_ISSUED;
        }
    }

    @Override
    void onRefused(Response.Failure failure) {
        switch (failure.code()) {
            case OUT_OF_ORDER -> {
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
                if (isUnsettled()
                        || lifeNanos()
                                <= 2
                                        * (Math.min(dispatcher.timeout.toNanos(), Limits.RETRY_WINDOW_NANOS)
                                                / MARGIN_ONE_IN)) {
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
        places.forEach(session::leave);
        leaveLines();
        wakeFollowers();
        if (crossesGroups && ordered) {
            session.transactions.remove(this);
        }
        if (inBacklog) {
            dispatcher.transactionBacklog.remove(startNanos, /* wasSent= */ lane != null);
        }
        if (blocking != null) {
            for (WriteOperation<?> later : blocking) {
                later.blocked = false;
                later.retryingAlone = false;
                later.onKeysFree();
            }
        }
    }

    private void queueFor(Key named) {
        Session.Place place = session.enqueue(this, named);
        if (place != null) {
            places.add(place);
        }
    }

    private long[] follows() {
        long[] sequences = NOTHING;
        int count = 0;
        for (Session.Place place : places) {
            if (place.earlier != null) {
                sequences = count == 0 ? new long[places.size()] : sequences;
                sequences[count++] = place.earlier.write.sequence;
            }
        }
        return count == sequences.length ? sequences : Arrays.copyOf(sequences, count);
    }

    private void wakeFollowers() {
        for (Session.Place place : places) {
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
        promising = false;
        Queue<WriteOperation<?>> doomed = new ArrayDeque<>(List.of(this));
        while (!doomed.isEmpty()) {
            for (Session.Place place : doomed.remove().places) {
                if (place.later != null && place.later.write.promising) {
                    place.later.write.promising = false;
                    doomed.add(place.later.write);
                }
            }
        }
    }
}
