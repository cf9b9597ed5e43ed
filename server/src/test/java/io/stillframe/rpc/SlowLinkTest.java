package io.stillframe.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A frame may take far longer to arrive than a node may stay silent. */
class SlowLinkTest {
    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("client").start().newLoop("client");
    private Network.Receiver receiver;

    private static final class Sink implements Connection {
        @Override
        public boolean send(byte[] frame) {
            return true;
        }

        @Override
        public Role peer() {
            return Role.NODE;
        }

        @Override
        public void close() {}
    }

    @Test
    void aConnectionLastsWhileAnAnswerIsArrivingAndNoLonger() {
        Network network = (_, _, inbound) -> {
            receiver = inbound;
            return new Sink();
        };
        RpcConnection connection =
                new RpcConnection(network, loop, Self.CLIENT, ClusterCheck.ANY, "n1:7000", new HeardClock(loop), 0);
        receiver.onFrame(Hello.of(Self.CLIENT, RangeDescriptor.NO_NODE).toFrame());
        connection.send(new Request.Time(Key.of("k")), _ -> {});

        for (int i = 0; i < 100; i++) {
            simulator.runFor(Duration.ofMillis(200));
            receiver.onSlowFrame();
        }
        assertThat(connection.state()).isEqualTo(RpcConnection.State.READY);

        simulator.runFor(Duration.ofSeconds(6));
        assertThat(connection.state()).isEqualTo(RpcConnection.State.CLOSED);
    }
}
