package io.stillframe.client;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Validation;
import io.stillframe.rpc.RpcConnection;
import java.util.function.Function;

/**
 * A get of keys in several ranges that one node is thought to lead. It has one attempt. If that does not settle it, as
 * after a lease has moved, its result is a redirect.
 */
final class SpanningGet extends Operation<Response> {
    private final Request.Get get;
    private boolean tried;

    SpanningGet(Dispatcher dispatcher, Request.Get get) {
        super(dispatcher, Validation.check(get), get.routingKey(), Function.identity());
        this.get = get;
    }

    @Override
    Request nextAttempt(RpcConnection connection) {
        tried = true;
        return get;
    }

    @Override
    boolean mayWrite() {
        return false;
    }

    @Override
    boolean fitsIn(CachedRange range) {
        return !tried;
    }

    @Override
    void onRefused(Response.Failure failure) {
        fail(failure.code(), failure.message());
    }
}
