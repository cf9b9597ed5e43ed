package io.stillframe.rpc.server;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.trace.Trace;
import java.util.List;
import java.util.function.Supplier;

/** Hears how a node answers requests for keys, on any thread. */
public interface RequestWatcher extends Trace.Listener {
    /** All samples take the same share, so that their sums can be compared. */
    int SAMPLED_ONE_IN = 16;

    RequestWatcher NONE = new RequestWatcher() {};

    @Override
    default void onAnswered(Request request, boolean relayed, Response response, Trace trace) {}

    /** For a sample of the gets and scans that succeed. */
    default void onRead(Request read, long nanos) {}

    /** For a sample of the writes that succeed. */
    default void onWrite(Trace trace) {}

    default void onFailure(ErrorCode code) {}

    /** For each Redis command that names keys, once it has its reply. It began at that {@link System#nanoTime}. */
    default void onRedisCommand(List<Key> keys, boolean writes, long startNanos) {}

    /** A Redis command has waited in the gateway, so much of that time for others on its keys. It may wait there twice. */
    default void onGatewayWait(boolean writes, long nanos, long forKeysNanos, Supplier<List<Key>> keys) {}

    /** For each error reply on the Redis port. */
    default void onRedisError(ErrorCode code) {}
}
