package io.stillframe.workload;

import io.stillframe.machine.NettyEnvironment;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a store. Every call is made on the driver's loop, must not block, and must complete on that loop
 * within a bounded time.
 *
 * <p>A timestamp is any number that rises with each write to a key. A store that has none returns
 * {@link #NO_TIMESTAMP}, and its answers are then checked for everything but staleness.
 */
public interface Driver {
    long NO_TIMESTAMP = 0;

    /** An absent key gives a version that is not live. */
    CompletableFuture<Version> get(Key key);

    /** Fails if the store cannot be reached. */
    default CompletableFuture<?> ping(Key key) {
        return get(key);
    }

    /** Does what a client that had been running for a while would have done, before any timing starts. */
    default CompletableFuture<Void> prepare() {
        return CompletableFuture.allOf();
    }

    /** Gives the write's timestamp. */
    CompletableFuture<Long> put(Key key, byte[] value);

    /** One version for each key, in order. */
    default CompletableFuture<List<Version>> multiGet(List<Key> keys) {
        return unsupported("multi-gets");
    }

    /** Every live key of the span, in order. */
    default CompletableFuture<List<Version>> scan(Span span, Direction direction) {
        return unsupported("scans");
    }

    /** A timestamp for {@link #getAsOf}, at or after every acknowledged write. */
    default CompletableFuture<Long> now() {
        return unsupported("reads of the past");
    }

    default CompletableFuture<Version> getAsOf(Key key, long timestamp) {
        return unsupported("reads of the past");
    }

    /** Gives the write's timestamp, or nothing if the key's version is another. */
    default CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
        return unsupported("conditional writes");
    }

    /** Gives the delete's timestamp, or nothing if the key's version is another. */
    default CompletableFuture<OptionalLong> deleteIfVersion(Key key, long timestamp) {
        return unsupported("conditional deletes");
    }

    /** Adds one to a counter, and gives its new value. */
    default CompletableFuture<Long> increment(Key key) {
        return unsupported("increments");
    }

    /** Atomically moves an amount between two counters of one group, and gives their new values. */
    default CompletableFuture<List<Long>> transfer(Key from, Key to, long amount) {
        return unsupported("group writes");
    }

    /** Gives the payer's new balance, or nothing if it could not afford the transfer. */
    default CompletableFuture<OptionalLong> pay(Transfer transfer) {
        return unsupported("transactions");
    }

    /** What transfers have left in a key, as of a timestamp or at {@link Request#LATEST}. */
    default CompletableFuture<Long> balance(Key key, long asOf) {
        return (asOf == Request.LATEST ? get(key) : getAsOf(key, asOf)).thenApply(found -> integer(found.value()));
    }

    void close();

    /** A counter's value, which is 0 while it is absent. */
    static long integer(byte @Nullable [] digits) {
        return digits == null ? 0 : Long.parseLong(new String(digits, StandardCharsets.US_ASCII));
    }

    /** Makes drivers. */
    interface Factory {
        /** Called off the loop. The index counts this process's connections from 0. */
        Driver open(NettyEnvironment environment, Loop loop, int index);
    }

    private static <T> CompletableFuture<T> unsupported(String what) {
        return Futures.failed(ErrorCode.ERR, "this driver has no " + what);
    }
}
