package io.stillframe.gateway;

import io.stillframe.client.ScanPage;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.ReadChanges;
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

/** The store, as one network loop sees it. Calls are made on that loop, and complete on it. */
interface Backend {
    /** The newest version of each key, deletes included, from one snapshot. */
    CompletableFuture<List<Version>> get(List<Key> keys, long asOf);

    CompletableFuture<ScanPage> scan(Span span, long asOf, int limit, Direction direction);

    /** Writes that name a common key take effect in the order of their calls, above every timestamp returned so far. */
    CompletableFuture<Response.Written> write(Write write);

    /** Whether the caller has the right to it just now. */
    default boolean mayWrite(Write write) {
        return true;
    }

    /** Fails as {@link #write} would if the caller lacks the right to it. Nothing is written. */
    default CompletableFuture<Void> requireRightTo(Write write) {
        return CompletableFuture.allOf();
    }

    /** The wait ends early once the call has been abandoned, which any thread may ask. */
    CompletableFuture<ChangePage> changes(ReadChanges call, Duration wait, BooleanSupplier abandoned);

    /** An empty page whose cursor is where the call starts. It waits for no export. */
    CompletableFuture<ChangePage> startOfChanges(ReadChanges call);

    CompletableFuture<Long> now();

    /** A timestamp at or after every write of these keys that has been acknowledged. */
    default CompletableFuture<Long> now(List<Key> keys) {
        return now();
    }

    /** Whether cluster time may have yet to take up an outage, so that no key's remaining lifetime is known. */
    default boolean timeMayLag() {
        return false;
    }

    /**
     * Does work that would hold up this loop's other connections on another loop, with that loop's backend. It is not
     * ordered with calls that are under way here.
     */
    default <T> CompletableFuture<T> aside(Function<Backend, CompletableFuture<T>> work) {
        return work.apply(this);
    }

    /** The same for one connection, whose writes expire once its client may have been gone for a timeout. See {@link Presence}. */
    default Backend forConnection(LongSupplier goneNanos) {
        return this;
    }

    /** Says that large commands are being refused, so that those that only wait for their nodes give up soon. */
    default void shedLarge() {}

    default WatchedWrites watchedWrites() {
        return WatchedWrites.UNTAGGED;
    }

    /** Gets ready for the first request, in the background. */
    default void warmUp() {}

    void close();
}
