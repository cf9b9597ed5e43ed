package io.stillframe.gateway;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster, through the Java client. */
record ClientBackend(AsyncClient client) implements Backend {
    @Override
    public CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
        return keys.size() == 1
                ? client.getAsOf(keys.getFirst(), asOf).thenApply(List::of)
                : client.multiGet(keys, asOf);
    }

    @Override
    public CompletableFuture<ScanPage> scan(Span span, long asOf, int limit) {
        return client.scan(span, asOf, limit);
    }

    @Override
    public CompletableFuture<Response.Written> write(Write write) {
        return client.write(write);
    }

    @Override
    public CompletableFuture<Long> now() {
        return client.now();
    }

    @Override
    public void warmUp() {
        client.prefetchRoutes();
    }

    @Override
    public void close() {
        client.close();
    }
}
