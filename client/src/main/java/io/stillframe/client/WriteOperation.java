package io.stillframe.client;

import io.stillframe.protocol.Key;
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

/**
 * A write, applied at most once and after the client's earlier writes to its keys.
 *
 * <p>Writes to one key are all in flight together, each naming the one before it, and the leader refuses a write whose
 * predecessor it has not applied. So one refusal dooms everything behind it. To keep that from becoming a storm, the
 * first in line retries alone, and the rest go again, together, once it has finished.
 */
final class WriteOperation<T> extends Operation<T> {
    private static final long[] NOTHING = {};
    private static final long NOT_ISSUED = -1;

    private final Write write;
    private final Session session;
    private final List<Session.Place> places = new ArrayList<>(1);
    private long sequence;
    private long issuedAt = NOT_ISSUED;

    /** The attempt in flight is expected to be applied, so later writes may be sent behind it. */
    private boolean promising;

    private boolean retryingAlone;

    WriteOperation(Dispatcher dispatcher, Write write, Function<Response, T> toResult) {
        super(dispatcher, Validation.check(write), write.routingKey(), toResult);
        this.write = write;
        this.session = dispatcher.session;
    }

    @Override
    void onStarted() {
        sequence = session.begin();
        write.conditions().forEach(condition -> queueFor(condition.key()));
        write.steps().forEach(step -> queueFor(step.key()));
    }

    @Override
    boolean mayWrite() {
        return true;
    }

    @Override
    boolean isHeldBack() {
        for (Session.Place place : places) {
            if (place.earlier != null && !place.earlier.write.promising) {
                retryingAlone = false;
                return true;
            }
        }
        return false;
    }

    @Override
    Request nextAttempt(RpcConnection connection) {
        long after = dispatcher.highestSeen();
        if (issuedAt == NOT_ISSUED) {
            issuedAt = Math.max(connection.clusterTime(), after);
        }
        return new Request.Attempt(session.id, sequence, session.settledBelow(), issuedAt, after, follows(), write);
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
            case OUT_OF_ORDER, FUTURE -> retry();
            case EXPIRED -> {
                if (isUnsettled()) {
                    giveUp("its outcome is no longer on record");
                } else {
                    retry();
                }
            }
            case DISK_FULL -> giveUp("the write was refused");
            // These depend only on the write, or are its recorded outcome, so they hold for every attempt.
            case ERR, CROSSGROUP, NOPERM -> fail(failure.code(), failure.message());
            // The watched keys are read before each attempt, and an earlier one may be what made them too large.
            case TOOLARGE -> {
                if (isUnsettled()) {
                    giveUp("a retry was refused");
                } else {
                    fail(failure.code(), failure.message());
                }
            }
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
        session.finish(sequence);
        places.forEach(session::leave);
        wakeFollowers();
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
