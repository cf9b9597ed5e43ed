package io.stillframe.node;

import io.stillframe.environment.ServerNetwork;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection;
import io.stillframe.runtime.Loop;
import java.util.function.Function;

/** Stands in for a user's certificate: its connections go to a port of their own, where each is taken for that user's. */
public record UserNetwork(ServerNetwork network, String user, boolean connectsAsUser) implements ServerNetwork {
    @Override
    public Connection connect(String address, Loop loop, Receiver receiver) {
        return network.connect(connectsAsUser ? usersPortAt(address) : address, loop, receiver);
    }

    @Override
    public AutoCloseable listen(String address, Function<Connection, Receiver> acceptor) {
        AutoCloseable usual = network.listen(address, acceptor);
        AutoCloseable own = network.listen(
                usersPortAt(address), connection -> acceptor.apply(new Named(connection, new Bearer.NamedUser(user))));
        return () -> {
            usual.close();
            own.close();
        };
    }

    private static String usersPortAt(String address) {
        return address.replace(":", ":1");
    }

    private record Named(Connection connection, Bearer peer) implements Connection {
        @Override
        public boolean send(byte[] frame) {
            return connection.send(frame);
        }

        @Override
        public void close() {
            connection.close();
        }
    }
}
