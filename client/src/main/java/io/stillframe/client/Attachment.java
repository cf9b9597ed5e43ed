package io.stillframe.client;

import io.stillframe.net.ClientEnvironment;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import java.util.concurrent.atomic.AtomicLong;

/**
 * All that a client knows of one cluster: its connections, routes, session and clock. None of it means anything in
 * another cluster, so a client that follows a restore closes this and starts a new one.
 *
 * @param data the connections for requests and lookups
 * @param control the connections for the application's own control calls
 */
record Attachment(ClusterPin pin, RpcCaller data, RpcCaller control, Dispatcher dispatcher, SnapshotClock clock) {
    static Attachment open(
            ClientEnvironment environment,
            Loop loop,
            ClientOptions options,
            Self self,
            AtomicLong highestSeen,
            ClusterPin pin) {
        RpcCaller data = new RpcCaller(environment, loop, self, pin);
        RpcCaller control = data.withCheck(pin.orUnformed());
        Dispatcher dispatcher =
                new Dispatcher(loop, data, pin, environment.newRandom().nextLong(), options, highestSeen);
        return new Attachment(pin, data, control, dispatcher, new SnapshotClock(dispatcher));
    }

    /** Fails what is outstanding: with UNKNOWN if it may have been written. Any thread may call this. */
    void close(String reason) {
        dispatcher.close(reason);
        dispatcher.loop.execute(clock::close);
        data.close();
        control.close();
    }
}
