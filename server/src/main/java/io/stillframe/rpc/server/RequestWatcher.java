package io.stillframe.rpc.server;

import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Request;
import io.stillframe.trace.Trace;

/** Hears how a node answers requests for keys, on any thread. */
public interface RequestWatcher {
    RequestWatcher NONE = new RequestWatcher() {};

    /** For a sample of the gets and scans that succeed. */
    default void onRead(Request read, long nanos) {}

    /** For a sample of the writes that succeed. */
    default void onWrite(Trace trace) {}

    default void onFailure(ErrorCode code) {}

    /** For each error reply on the Redis port. */
    default void onRedisError(ErrorCode code) {}
}
