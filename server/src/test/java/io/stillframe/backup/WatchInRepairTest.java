package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.net.Connection;
import io.stillframe.net.Network;
import io.stillframe.protocol.Key;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client watches a balance of 100, and then reads 150. A repair brings back the 100, with its old version. */
class WatchInRepairTest extends RepairFixture {
    private static final Key BALANCE = key(0);
    private static final String[] DEBIT = {"MULTI", "DECRBY " + BALANCE + " 120", "EXEC"};

    private String gateway;

    @Test
    void noExecCommitsOnAWatchFromBeforeTheRepair() {
        form(7);
        cluster.await(() -> cluster.client.put(BALANCE, "100".getBytes(UTF_8)));
        cluster.completed(cluster.startFull());
        gateway = node(4).startGateway();
        Link retried = watching();
        Link later = watching();
        Link cut = watching();
        cluster.await(() -> cluster.client.put(BALANCE, "150".getBytes(UTF_8)));
        destroy(5, 6, 7);
        // Otherwise the repair would outlast the EXEC, as it waits for retries of the backup's writes.
        pass(30);

        retried.send(DEBIT);
        repair(new RepairRanges(lost, URI, null, false, false, true, false));
        assertThat(retried.lastReply(DEBIT.length)).matches("\\*-1|-UNAVAILABLE.*|-UNKNOWN.*");

        assertThat(later.ask(DEBIT)).isEqualTo("*-1");

        cut.loop.execute(cut.connection::close);
        pass(1);
        assertThat(new Link().ask(DEBIT)).startsWith("-UNKNOWN");

        assertThat(balance()).isEqualTo("100");
        assertThat(later.ask("WATCH " + BALANCE)).isEqualTo("+OK");
        assertThat(later.ask(DEBIT)).isEqualTo("*1");
    }

    /** Nodes whose addresses empty ones have taken count as lost, so the operator's list stays the same. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOnOneFromBetweenTwoRunsOfTheSameCommand(boolean firstIsCutOff) {
        form(10);
        place(key(100), 8, 9, 10);
        place(BALANCE, 5, 6, 7);
        cluster.await(() -> cluster.client.put(BALANCE, "100".getBytes(UTF_8)));
        cluster.completed(cluster.startFull());
        gateway = node(4).startGateway();
        destroy(8, 9, 10);
        RepairRanges command = new RepairRanges(lost, URI, null, false, false, true, false);
        if (firstIsCutOff) {
            cluster.until(() -> command, report -> "every node to learn of the repair".equals(report.waitingFor()));
            pass(2);
        } else {
            repair(command);
        }

        Link between = watching();
        cluster.await(() -> cluster.client.put(BALANCE, "150".getBytes(UTF_8)));
        List.of(node(5), node(6), node(7)).forEach(TestNode::replaceDisk);
        pass(30);
        repair(command);

        assertThat(balance()).isEqualTo("100");
        assertThat(between.ask(DEBIT)).isEqualTo("*-1");

        Link later = watching();
        repair(command);
        assertThat(later.ask(DEBIT)).as("a run that only reports").isEqualTo("*1");
    }

    private Link watching() {
        Link link = new Link();
        assertThat(link.ask("WATCH " + BALANCE)).isEqualTo("+OK");
        return link;
    }

    private String balance() {
        return new String(cluster.await(() -> cluster.client.get(BALANCE)).value(), UTF_8);
    }

    private final class Link implements Network.Receiver {
        private final SimProcess program = simulator.newMachine("program").start();
        private final Loop loop = program.newLoop("link");
        private final Connection connection = program.network().connect(gateway, loop, this);
        private final StringBuilder replies = new StringBuilder();

        Link() {
            ask("CLIENT SETINFO LIB-NAME ioredis");
        }

        void send(String... commands) {
            replies.setLength(0);
            loop.execute(() -> connection.send((String.join("\r\n", commands) + "\r\n").getBytes(UTF_8)));
        }

        /** Its first line. */
        String lastReply(int commands) {
            simulator.await(
                    "the replies",
                    Duration.ofMinutes(1),
                    () -> replies.toString().lines().count() >= commands);
            return replies.toString().lines().toList().get(commands - 1);
        }

        String ask(String... commands) {
            send(commands);
            return lastReply(commands.length);
        }

        @Override
        public void onFrame(byte[] frame) {
            replies.append(new String(frame, UTF_8));
        }

        @Override
        public void onClosed(String reason) {}
    }
}
