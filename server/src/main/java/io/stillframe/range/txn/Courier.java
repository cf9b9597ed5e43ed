package io.stillframe.range.txn;

import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Takes a node's own requests to the leaders of their ranges. */
public interface Courier {
    /** The coordinator runs on it too. */
    Loop loop();

    /** Hands a request to this node, as if it had come from a client. The answer comes on any thread. */
    void serveHere(Request request, Consumer<Response> reply);

    /**
     * Finds the leader, and retries for a few seconds. A prepare whose keys lie in several ranges is answered with a
     * redirect to one of them. The future completes on the loop.
     */
    CompletableFuture<Response> send(Request request);
}
