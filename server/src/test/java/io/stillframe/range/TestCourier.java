package io.stillframe.range;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.txn.Courier;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends every request of a transaction the same way, even to its own node. */
record TestCourier(Loop loop, Function<Request, CompletableFuture<Response>> carrier) implements Courier {
    @Override
    public void serveHere(Request request, Consumer<Response> reply) {
        reply.accept(new Response.Redirect(null));
    }

    @Override
    public CompletableFuture<Response> send(Request request) {
        return Futures.on(loop, carrier.apply(request));
    }
}
