package io.stillframe.client;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Write;
import io.stillframe.rpc.RpcConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write, applied at most once and after the client's earlier writes to its keys.
 *
 * <p>Writes to one key are all in flight together, each naming the one before it, and the leader refuses a write whose
 * predecessor it has not applied. So one refusal dooms everything behind it. To keep that from becoming a storm, the
 * first in line retries alone, and the rest go again, together, once it has finished.
 *
 * <p>An attempt that went unanswered may still be on its way. So every attempt expires by the write's deadline, and the
 * write is not given up before that: nothing can land after its caller has been told UNKNOWN.
 */
final class WriteOperation<T> extends Operation<T> {
    private static final long[] NOTHING = {};
    private static final long NOT_ISSUED = -1;

    /** If the client's idea of cluster time may lag by this share of the timeout, a write first asks for the time. */
    private static final int LAG_SHARE_MAX = 10;

    private final Write write;
    private final Session session;
    private final List<Session.Place> places = new ArrayList<>(1);

    /** It gets these with its first attempt. */
    private Session.@Nullable Lane lane;

    private long sequence;
    private long issuedAt = NOT_ISSUED;

    /** The attempt in flight is expected to be applied, so later writes may be sent behind it. */
    private boolean promising;

    private boolean retryingAlone;
    private boolean awaitingTime;
    private @Nullable RpcConnection askedForTime;

    /** Nobody may change the write's arrays, even after its future has completed. */
    WriteOperation(Dispatcher dispatcher, Write write, Function<Response, T> toResult) {
        super(dispatcher, Validation.check(write), write.routingKey(), toResult);
        this.write = write;
        this.session = dispatcher.session;
    }

    @Override
    void onStarted() {
        write.conditions().forEach(condition -> queueFor(condition.key()));
        write.steps().forEach(step -> queueFor(step.key()));
        if (isTooMuchLag(dispatcher.caller.clockLagNanos())) {
            askForTime();
        }
    }

    @Override
    boolean prepareFor(RpcConnection connection) {
        if (issuedAt != NOT_ISSUED || connection == askedForTime || !isTooMuchLag(connection.clockDoubtNanos())) {
            return true;
        }
        askedForTime = connection;
        askForTime();
        return false;
    }

    private boolean isTooMuchLag(long lagNanos) {
        return lagNanos > dispatcher.timeout.toNanos() / LAG_SHARE_MAX;
    }

    @Override
    boolean mayWrite() {
        return true;
    }

    @Override
    boolean isHeldBack() {
        if (awaitingTime) {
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
    Request nextAttempt(RpcConnection connection) {
        long elapsedNanos = dispatcher.loop.nanoTime() - startNanos;
        if (issuedAt == NOT_ISSUED) {
            long leftNanos = dispatcher.timeout.toNanos() - Math.max(elapsedNanos, goneNanos.getAsLong());
            long expiry = connection.clusterTimeIn(Math.min(leftNanos, Limits.RETRY_WINDOW_NANOS)) - 1;
            issuedAt = Math.max(0, expiry - Limits.RETRY_WINDOW_NANOS);
        } else {
            // Cluster time may have lost an outage since. A retry must keep its expiry, so the deadline gives way.
            long atDeadline = connection.clusterTimeIn(dispatcher.timeout.toNanos() - elapsedNanos);
            long lateNanos = issuedAt + Limits.RETRY_WINDOW_NANOS - atDeadline;
            graceNanos = Math.clamp(lateNanos, graceNanos, Limits.RETRY_WINDOW_NANOS);
        }
        if (lane == null) {
            Session.Lane followed = followedLane();
            CachedRange range = requireNonNull(dispatcher.routes.find(key));
            lane = followed != null ? followed : session.laneFor(range.descriptor.id());
            sequence = session.begin(lane);
        }
        long after = dispatcher.highestSeen();
        return new Request.Attempt(lane.id, sequence, lane.settledBelow(), issuedAt, after, follows(), write);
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
            graceNanos = 0;
        }
    }

    @Override
    void onRefused(Response.Failure failure) {
        switch (failure.code()) {
            case OUT_OF_ORDER, FUTURE -> retry();
            case EXPIRED -> {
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
            // These depend only on the write, or are its recorded outcome, so they hold for every attempt.
            case ERR, CROSSGROUP, NOPERM -> fail(failure.code(), failure.message());
            default -> {
                if (isUnsettled()) {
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
        }
        places.forEach(session::leave);
        wakeFollowers();
    }

    /** After a long silence the write would expire early, and a failover could not be ridden out. */
    private void askForTime() {
        awaitingTime = true;
        dispatcher
                .submit(new RepeatableOperation<>(dispatcher, new Request.Time(key), 0, Function.identity()))
                .whenComplete((unused, unusedFailure) -> {
                    awaitingTime = false;
                    wake();
                });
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
                place.later.write.wake();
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
