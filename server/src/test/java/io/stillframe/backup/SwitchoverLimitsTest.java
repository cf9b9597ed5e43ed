package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.client.AsyncClient;
import io.stillframe.net.Network;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After a switchover one cluster serves, and only that one confirms an application's writes. */
class SwitchoverLimitsTest extends PairFixture {
    private static final Key PAYMENT = Key.of("payment");
    private static final String LOST = "a confirmed write is missing from the successor";

    @BeforeEach
    void pair() {
        a.load(10, 10);
        schedule(a, URI, CONTINUOUS);
        follow(b, a);
    }

    @Test
    void aDrillOnTheFormerSourceTakesNoWriteOfAnApplicationThatRestarts() {
        promote(a, switchOver(a, b));

        AsyncClient application = a.newClient(options -> options);
        boolean confirmed =
                a.await(() -> application.put(PAYMENT, new byte[1]).handle((_, failure) -> failure == null));

        KnownIssue.expectedToFail(LOST, () -> assertIsKeptIf(confirmed));
    }

    @Test
    void norOfARedisClient() {
        String gateway = a.nodes.getFirst().startGateway();
        assertThat(askRedis(gateway, "SET earlier 1")).startsWith("+OK");
        promote(a, switchOver(a, b));
        pass(15);

        boolean confirmed = askRedis(gateway, "SET payment 1").startsWith("+OK");

        KnownIssue.expectedToFail(LOST, () -> assertIsKeptIf(confirmed));
    }

    @Test
    void oneClusterOpensOnceAStandbyThatDiedAfterTheCommitIsBack() {
        TestNode standby = b.nodes.getFirst();
        SimProcess command = desk.start();
        var result = SwitchoverCommand.start(command, a, b, step -> {
            if (step == Step.OPENING) {
                standby.process().kill();
            }
        });
        simulator.await("the command's end", Duration.ofMinutes(10), result::isDone);
        command.kill();
        standby.start();
        pass(120);

        KnownIssue.expectedToFail("the roles", this::assertOneServes);

        switchOver(a, b);
        assertOneServes();
    }

    private void assertOneServes() {
        assertThat(Stream.of(a, b).map(cluster -> cluster.status().role().name()))
                .as("the roles")
                .containsOnlyOnce("serving");
    }

    private void assertIsKeptIf(boolean confirmed) {
        boolean kept = b.await(() -> b.client.get(PAYMENT)).isLive();
        assertThat(confirmed && !kept).as(LOST).isFalse();
    }

    private String askRedis(String gateway, String command) {
        SimProcess program =
                simulator.newMachine("program-" + simulator.nowNanos()).start();
        StringBuilder reply = new StringBuilder();
        Network.Receiver receiver = new Network.Receiver() {
            @Override
            public void onFrame(byte[] frame) {
                reply.append(new String(frame, UTF_8));
            }

            @Override
            public void onClosed(String reason) {}
        };
        program.network().connect(gateway, program.newLoop("link"), receiver).send((command + "\r\n").getBytes(UTF_8));
        simulator.await("the reply", Duration.ofMinutes(1), () -> !reply.isEmpty());
        return reply.toString();
    }
}
