package io.stillframe.node;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.environment.Environment;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.range.txn.Courier;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** Sends transactions' requests with clients of the node's own, which it opens when they are first needed. */
final class ClientCourier implements Courier, AutoCloseable {
    /** It outlasts a prepare's wait for its keys. */
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    /** What may wait for held keys must not fill the windows of the outcomes and inquiries that free those keys. */
    private enum Lane {
        WAITING,
        OTHERS;

        static Lane of(Request request) {
            boolean mayWait = request instanceof Request.Prepare || !(request instanceof Request.OfTransaction);
            return mayWait ? WAITING : OTHERS;
        }
    }

    private final Loop loop;
    private final Function<Lane, AsyncClient> open;
    private final Map<Lane, AsyncClient> clients = new EnumMap<>(Lane.class);
    private volatile BiConsumer<Request, Consumer<Response>> frontDoor =
            (_, reply) -> reply.accept(new Response.Redirect(null));
    private boolean closed;

    ClientCourier(Environment environment, String address, Self self) {
        loop = environment.newLoop("transactions");
        open = _ -> new AsyncClient(environment, loop, ClientOptions.of(address).withTimeout(TIMEOUT), self);
    }

    void serveHereWith(BiConsumer<Request, Consumer<Response>> door) {
        frontDoor = door;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void serveHere(Request request, Consumer<Response> reply) {
        frontDoor.accept(request, reply);
    }

    @Override
    public CompletableFuture<Response> send(Request request) {
        if (closed) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the node is stopping");
        }
        return client(Lane.of(request)).send(request);
    }

    /** No outcome is sent to a node that answers no prepare, so only one lane would notice that it has failed. */
    private AsyncClient client(Lane lane) {
        AsyncClient client = clients.get(lane);
        if (client == null) {
            client = open.apply(lane);
            for (AsyncClient other : clients.values()) {
                other.tellOfFailovers(client);
                client.tellOfFailovers(other);
            }
            clients.put(lane, client);
        }
        return client;
    }

    @Override
    public void close() {
        loop.execute(() -> {
            closed = true;
            clients.values().forEach(AsyncClient::close);
        });
    }
}
