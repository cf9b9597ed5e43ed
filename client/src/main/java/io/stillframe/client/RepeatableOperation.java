package io.stillframe.client;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Validation;
import io.stillframe.rpc.RpcConnection;
import java.util.List;
import java.util.function.Function;

/** A request that is safe to send any number of times just as it is: a read, or a step of a restore. */
final class RepeatableOperation<T> extends Operation<T> {
    private final Request request;
    private boolean delayReported;
    private final long usersTimestamp;
    private final OnPause onPause;

    /** {@code usersTimestamp} is the request's read timestamp if it came from outside the cluster, and otherwise 0. */
    RepeatableOperation(Dispatcher dispatcher, Request request, long usersTimestamp, Function<Response, T> toResult) {
        this(dispatcher, request, usersTimestamp, toResult, OnPause.WAIT);
    }

    RepeatableOperation(
            Dispatcher dispatcher,
            Request request,
            long usersTimestamp,
            Function<Response, T> toResult,
            OnPause onPause) {
        super(dispatcher, Validation.check(request), request.routingKey(), toResult);
        this.request = request;
        this.usersTimestamp = usersTimestamp;
        this.onPause = onPause;
    }

    @Override
    OnPause onPause() {
        return onPause;
    }

    @Override
    Operation<T> copyFor(Dispatcher next) {
        return new RepeatableOperation<>(next, request, usersTimestamp, toResult, onPause);
    }

    /** A scan's first key may be no valid key, or one that its user may not read. */
    @Override
    Request probe() {
        return request instanceof Request.Scan scan
                ? Request.Scan.of(scan.span(), Request.LATEST, 1, scan.direction())
                : super.probe();
    }

    @Override
    Request nextAttempt(RpcConnection connection) {
        return request;
    }

    @Override
    void onSent() {
        reportDelayOnce();
    }

    @Override
    void onFinished() {
        reportDelayOnce();
    }

    private void reportDelayOnce() {
        if (!delayReported) {
            delayReported = true;
            dispatcher.reportDelay(this, List::of);
        }
    }

    @Override
    boolean mayWrite() {
        return !(request instanceof Request.Get
                || request instanceof Request.Scan
                || request instanceof Request.Time
                || request instanceof Request.Inquire);
    }

    @Override
    List<Step> contendingSteps() {
        return request instanceof Request.Prepare prepare ? prepare.part().steps() : List.of();
    }

    /** The prepares in flight may be waiting for other keys that this one's transaction holds. */
    @Override
    boolean isUrgent() {
        return hasBusyKey || super.isUrgent();
    }

    @Override
    boolean fitsIn(CachedRange range) {
        if (request instanceof Request.Get get && get.keys().size() > 1) {
            for (Key other : get.keys()) {
                if (!range.span.contains(other)) {
                    return false;
                }
            }
        }
        return !(request instanceof Request.Prepare prepare) || prepare.part().liesIn(range.span);
    }

    /** A timestamp that some node has already given out is not in the future: this node's clock will catch up. */
    @Override
    void onRefused(Response.Failure failure) {
        if (failure.code() == ErrorCode.FUTURE && usersTimestamp <= dispatcher.highestSeen()) {
            retry();
        } else {
            fail(failure.code(), failure.message());
        }
    }
}
