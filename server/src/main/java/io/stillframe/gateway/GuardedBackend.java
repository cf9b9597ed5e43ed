package io.stillframe.gateway;

import io.stillframe.access.Pass;
import io.stillframe.client.ScanPage;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Now;
import io.stillframe.protocol.ReadChanges;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The store for a named user. The gateway reaches the cluster as a node, so the user's rights are checked here, beneath
 * all commands.
 */
record GuardedBackend(Backend store, Pass pass) implements Backend {
    @Override
    public CompletableFuture<List<Version>> get(List<Key> keys, long asOf) {
        return read(new Request.Get(keys, asOf), () -> store.get(keys, asOf));
    }

    @Override
    public CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction) {
        return read(Request.Scan.of(span, asOf, limit, direction), () -> store.scan(span, asOf, limit, direction));
    }

    private <T> CompletableFuture<T> read(Request request, Supplier<CompletableFuture<T>> reading) {
        return pass.readFor(
                request,
                Pass.asksNoFollower(request)
                        ? () -> store.now(List.of(request.routingKey())).thenCompose(_ -> reading.get())
                        : reading);
    }

    @Override
    public CompletableFuture<Response.Written> write(Write write) {
        return pass.writeFor(write, store::write);
    }

    @Override
    public boolean mayWrite(Write write) {
        return pass.mayWrite(write);
    }

    @Override
    public CompletableFuture<Void> requireRightTo(Write write) {
        return pass.requireRightTo(write);
    }

    @Override
    public CompletableFuture<ChangePage> changes(ReadChanges call, Duration wait, BooleanSupplier abandoned) {
        return pass.readFor(call, () -> store.changes(call, wait, abandoned));
    }

    @Override
    public CompletableFuture<ChangePage> startOfChanges(ReadChanges call) {
        return pass.readFor(call, () -> store.startOfChanges(call));
    }

    @Override
    public CompletableFuture<Long> now() {
        return pass.readFor(new Now(), store::now);
    }

    @Override
    public CompletableFuture<Long> now(List<Key> keys) {
        return pass.readFor(new Now(), () -> store.now(keys));
    }

    @Override
    public boolean timeMayLag() {
        return store.timeMayLag();
    }

    @Override
    public <T> CompletableFuture<T> aside(Function<Backend, CompletableFuture<T>> work) {
        return store.aside(other -> work.apply(new GuardedBackend(other, pass)));
    }

    /** A revoked user counts as gone, which ends its waits. */
    @Override
    public Backend forConnection(LongSupplier goneNanos) {
        return new GuardedBackend(
                store.forConnection(() -> pass.isVoid() ? Long.MAX_VALUE : goneNanos.getAsLong()), pass);
    }

    @Override
    public void shedLarge() {
        store.shedLarge();
    }

    @Override
    public WatchedWrites watchedWrites() {
        return store.watchedWrites();
    }

    /** The store belongs to the loop, not to the connection. */
    @Override
    public void close() {}
}
