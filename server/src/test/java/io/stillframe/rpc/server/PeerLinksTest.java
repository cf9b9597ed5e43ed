package io.stillframe.rpc.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.rpc.Self;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimMachine;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerLinksTest {
    private record Identity(String clusterId, int nodeId, long now) implements Self {}

    private final Simulator simulator = new Simulator(1);
    private final SimMachine receiver = simulator.newMachine("n2");
    private final List<byte[]> received = new ArrayList<>();
    private String addressOfNode2 = "n2:7000";

    @Test
    void aLinkComesBackAfterItsPeerLosesPower() {
        SimProcess first = receiveAs(new Identity("blue", 2, 0));
        sendToNode2();
        simulator.await("a frame", Duration.ofSeconds(1), () -> !received.isEmpty());
        first.cutPower();
        received.clear();
        receiveAs(new Identity("blue", 2, 0));

        assertThat(simulator.runUntil(() -> !received.isEmpty(), Duration.ofSeconds(3)))
                .isTrue();
    }

    @Test
    void framesReachNoOtherNodeAtThatAddress() {
        sendToNode2();
        for (Self other : List.of(new Identity("blue", 7, 0), new Identity("green", 2, 0), Self.CLIENT)) {
            SimProcess process = receiveAs(other);
            simulator.runFor(Duration.ofSeconds(5));
            process.kill();
        }

        assertThat(received).isEmpty();
    }

    @Test
    void anOpenLinkEndsWhenItsNodeLeavesTheCluster() {
        receiveAs(new Identity("blue", 2, 0));
        sendToNode2();
        simulator.await("a frame", Duration.ofSeconds(1), () -> !received.isEmpty());

        addressOfNode2 = null;
        simulator.runFor(Duration.ofSeconds(1));
        received.clear();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(received).isEmpty();
    }

    private SimProcess receiveAs(Self self) {
        SimProcess process = receiver.start();
        Loop loop = process.newLoop("peers");
        new RpcServer(process, self)
                .onPeerFrame(frame -> {
                    received.add(frame);
                    return loop;
                })
                .listen("n2:7000");
        return process;
    }

    private void sendToNode2() {
        SimProcess sender = simulator.newMachine("n1").start();
        Loop loop = sender.newLoop("links");
        PeerLinks links = new PeerLinks(sender, loop, new Identity("blue", 1, 0), _ -> addressOfNode2);
        loop.repeat(Duration.ofMillis(50), () -> links.send(2, 0, new byte[] {42}));
    }
}
