package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A Redis transaction begins at a source, and its library goes on at the cluster that has taken that one's place. */
class CutBySuccessionTest extends ClusterFixture {
    private static final String[] DEBIT = {"MULTI", "SET balance 90", "EXEC"};

    private final TestCluster standby = anotherCluster("b", 3);
    private final SimProcess program = simulator.newMachine("program").start();
    private long job;
    private String source;
    private String successor;

    @BeforeEach
    void follow() {
        cluster.load(10, 20);
        cluster.completed(cluster.startFull());
        job = standby.untilWaitingFor(standby.startStandby(), "next backup").job();
        source = cluster.nodes.getFirst().startGateway();
        successor = standby.nodes.getFirst().startGateway();
    }

    @Test
    void aSwitchoverCastsDoubtOnlyOnTheLibrariesThatHadTransactions() {
        new Link(source, "ioredis").ask("WATCH balance");
        new Link(source, "Lettuce").ask("MULTI", "DECRBY ann 60");
        Link early = new Link(successor, "ioredis");
        Link eager = new Link(successor, "node-redis");
        assertThat(eager.ask("SET plain 1")).startsWith("-UNAVAILABLE").contains("standby");

        new SwitchoverCommand(simulator).run(cluster, standby);

        assertThat(eager.ask("SET plain 1")).isEqualTo("+OK");
        assertThat(early.ask(DEBIT)).startsWith("-UNKNOWN");
        assertThat(new Link(successor, "ioredis").ask(DEBIT)).startsWith("-UNKNOWN");
        assertThat(new Link(successor, "Lettuce").ask("INCRBY bob 60")).startsWith("-UNAVAILABLE");
        for (int round = 0; round < 33; round++) {
            assertThat(new Link(successor, "ioredis").ask("SET plain 1")).isEqualTo("+OK");
            assertThat(new Link(successor, "node-redis").ask(DEBIT)).isEqualTo("*1");
            pass(2);
        }
        assertThat(new Link(successor, "ioredis").ask(DEBIT)).isEqualTo("*1");
    }

    @Test
    void noTransactionBeginsAtTheFormerSource() {
        Link link = new Link(source, "Lettuce");

        new SwitchoverCommand(simulator).run(cluster, standby);

        assertThat(link.ask("MULTI")).startsWith("-UNAVAILABLE").contains("Connect to");
    }

    @Test
    void aPromotionCastsDoubtOnAllForAMinute() {
        new Link(source, "ioredis").ask("WATCH balance");

        standby.completed(standby.call(new JobCalls.PromoteJob(job, true)));

        assertThat(new Link(successor, "ioredis").ask(DEBIT)).startsWith("-UNKNOWN");
        Link lettuce = new Link(successor, "Lettuce");
        assertThat(lettuce.ask("INCRBY bob 60")).startsWith("-UNAVAILABLE");
        assertThat(new Link(successor, "jedis").ask(DEBIT)).isEqualTo("*1");
        pass(6);
        assertThat(lettuce.ask("SET plain 1")).isEqualTo("+OK");
        pass(55);
        assertThat(new Link(successor, "ioredis").ask(DEBIT)).isEqualTo("*1");
    }

    private final class Link implements Network.Receiver {
        private final Loop loop = program.newLoop("link");
        private final Connection connection;
        private final StringBuilder replies = new StringBuilder();

        Link(String gateway, String library) {
            connection = program.network().connect(gateway, loop, this);
            ask("CLIENT SETINFO LIB-NAME " + library);
        }

        /** The first line of the last command's reply. */
        String ask(String... commands) {
            replies.setLength(0);
            loop.execute(() -> connection.send((String.join("\r\n", commands) + "\r\n").getBytes(UTF_8)));
            simulator.await(
                    "the replies",
                    Duration.ofMinutes(1),
                    () -> replies.toString().lines().count() >= commands.length);
            return replies.toString().lines().toList().get(commands.length - 1);
        }

        @Override
        public void onFrame(byte[] frame) {
            replies.append(new String(frame, UTF_8));
        }

        @Override
        public void onClosed(String reason) {}
    }
}
