package io.stillframe.workload;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Stillframe through its Java client. Each driver is one client, with a socket to each node that it needs. */
public final class NativeDriver implements Driver {
    private final AsyncClient client;

    private NativeDriver(AsyncClient client) {
        this.client = client;
    }

    public static Factory factory(List<String> addresses) {
        ClientOptions options = ClientOptions.of(addresses);
        return (environment, loop, _) -> new NativeDriver(new AsyncClient(environment, loop, options));
    }

    @Override
    public CompletableFuture<Void> prepare() {
        return client.fetchAllRoutes();
    }

    @Override
    public CompletableFuture<Version> get(Key key) {
        return client.get(key);
    }

    @Override
    public CompletableFuture<Long> put(Key key, byte[] value) {
        return client.put(key, value);
    }

    @Override
    public CompletableFuture<List<Version>> multiGet(List<Key> keys) {
        return client.multiGet(keys);
    }

    @Override
    public CompletableFuture<List<Version>> scan(Span span, Direction direction) {
        return Paging.readAll(
                span, Request.LATEST, direction, (rest, asOf) -> client.scan(rest, asOf, Paging.PAGE_ROWS, direction));
    }

    @Override
    public CompletableFuture<Long> now() {
        return client.now();
    }

    @Override
    public CompletableFuture<Version> getAsOf(Key key, long timestamp) {
        return client.getAsOf(key, timestamp);
    }

    @Override
    public CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
        return client.putIfVersion(key, value, timestamp);
    }

    @Override
    public CompletableFuture<OptionalLong> deleteIfVersion(Key key, long timestamp) {
        return client.deleteIfVersion(key, timestamp);
    }

    @Override
    public CompletableFuture<Long> increment(Key key) {
        return client.increment(key, 1);
    }

    @Override
    public CompletableFuture<List<Long>> transfer(Key from, Key to, long amount) {
        List<Step> steps = List.of(new Step.Increment(from, -amount), new Step.Increment(to, amount));
        return client.write(new Write(List.of(), steps, false))
                .thenApply(written -> written.results().stream()
                        .map(result -> Driver.integer(result.value()))
                        .toList());
    }

    @Override
    public CompletableFuture<OptionalLong> pay(Transfer transfer) {
        List<Step> steps = transfer.postings().stream()
                .<Step>map(posting -> new Step.Increment(posting.key(), posting.amount()))
                .toList();
        Condition affordable = new Condition.AtLeast(transfer.payer(), transfer.balanceNeeded());
        return client.write(new Write(List.of(affordable), steps, false))
                .thenApply(written -> written.applied()
                        ? OptionalLong.of(
                                Driver.integer(written.results().getFirst().value()))
                        : OptionalLong.empty());
    }

    @Override
    public void close() {
        client.close();
    }
}
