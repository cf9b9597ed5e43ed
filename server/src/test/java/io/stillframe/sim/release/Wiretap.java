package io.stillframe.sim.release;

import io.stillframe.environment.ServerNetwork;
import io.stillframe.net.Bearer;
import io.stillframe.net.Connection;
import io.stillframe.rpc.FrameKind;
import io.stillframe.rpc.Hello;
import io.stillframe.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The network of a node that reports the previous release. It fails the run at a frame which that release cannot read. */
public record Wiretap(
        ServerNetwork network, PreviousRelease release, String nodeAddress, Predicate<Hello> mustUnderstand)
        implements ServerNetwork {

    @Override
    public Connection connect(String address, Loop loop, Receiver receiver) {
        return network.connect(address, loop, receiver);
    }

    @Override
    public CompletableFuture<List<String>> addressesOf(String address, Loop loop) {
        return network.addressesOf(address, loop);
    }

    @Override
    public AutoCloseable listen(String address, Function<Connection, Receiver> acceptor) {
        return network.listen(
                address,
                address.equals(nodeAddress)
                        ? connection -> new Tapped(this, acceptor.apply(new OldGreeter(connection, release)))
                        : acceptor);
    }

    /** States the previous release's format in its hello, by which clients know what not to send. */
    private static final class OldGreeter implements Connection {
        private final Connection connection;
        private final PreviousRelease release;
        private boolean greeted;

        OldGreeter(Connection connection, PreviousRelease release) {
            this.release = release;
            this.connection = connection;
        }

        @Override
        public boolean send(byte[] frame) {
            if (greeted || frame.length == 0 || frame[0] != FrameKind.HELLO.ordinal()) {
                return connection.send(frame);
            }
            greeted = true;
            Hello own = Hello.read(frame);
            return connection.send(new Hello(
                            release.protocol,
                            release.format,
                            own.clusterId(),
                            own.nodeId(),
                            own.linkTo(),
                            own.clock(),
                            own.application())
                    .toFrame());
        }

        @Override
        public Bearer peer() {
            return connection.peer();
        }

        @Override
        public void preferLoop(Loop loop) {
            connection.preferLoop(loop);
        }

        @Override
        public void close() {
            connection.close();
        }
    }

    private static final class Tapped implements Receiver {
        private final Wiretap tap;
        private final Receiver receiver;
        private @Nullable Hello hello;

        Tapped(Wiretap tap, Receiver receiver) {
            this.tap = tap;
            this.receiver = receiver;
        }

        @Override
        public void onFrame(byte[] frame) {
            if (hello == null) {
                hello = Hello.read(frame);

            } else if (frame.length > 0 && tap.mustUnderstand.test(hello)) {
                tap.release.requireKnownFrame(tap.nodeAddress, hello.opensLink(), frame);
            }
            receiver.onFrame(frame);
        }

        @Override
        public void onClosed(String reason) {
            receiver.onClosed(reason);
        }
    }
}
