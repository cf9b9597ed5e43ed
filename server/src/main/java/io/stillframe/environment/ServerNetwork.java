package io.stillframe.environment;

import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import java.util.function.Function;

/** A network on which connections can also be accepted. */
public interface ServerNetwork extends Network {
    /** Accepts connections until closed. Each receiver runs on one of the network's loops, until it prefers another. */
    AutoCloseable listen(String address, Function<Connection, Receiver> acceptor);
}
