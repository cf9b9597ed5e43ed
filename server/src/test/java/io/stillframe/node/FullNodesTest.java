package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.client.AsyncClient;
import io.stillframe.environment.NodeMemory;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that a node has admitted is not kept from its end by those that other nodes have admitted. */
class FullNodesTest {
    private final TestCluster cluster = TestCluster.of(3);

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void transactionsThatFillTheirCoordinatorsDoNotTurnEachOtherAway(int valueBytes) {
        List<Key> starts = cluster.fill(3).stream().map(Key::of).toList();
        cluster.set("placement.balance", "off");
        leaveRoomForOneWrite();
        IntStream.range(0, 3).forEach(i -> cluster.call(new Admin.MoveLease(starts.get(i), i + 1)));
        cluster.nodes.forEach(node -> cluster.moveAway(node, Duration.ofMillis(2)));
        List<AsyncClient> clients =
                cluster.nodes.stream().map(cluster::newClient).toList();
        IntStream.range(0, 3).forEach(i -> cluster.result(clients.get(i).write(toNextRange(starts, i, 1))));

        List<CompletableFuture<Response.Written>> writes = IntStream.range(0, 3)
                .mapToObj(i -> clients.get(i).write(toNextRange(starts, i, valueBytes)))
                .toList();
        cluster.runFor(Duration.ofMillis(300));

        assertThat(writes).allSatisfy(write -> assertThat(write).isCompleted());
    }

    private void leaveRoomForOneWrite() {
        for (TestNode node : cluster.nodes) {
            node.limitMemory =
                    memory -> memory.budget(NodeMemory.Share.REQUESTS).setLimitBytes(1);
            node.kill();
            node.start();
        }
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(10));
    }

    /** No two of them share a key. */
    private static Write toNextRange(List<Key> starts, int from, int valueBytes) {
        Key anchor = Key.of(starts.get(from) + "/from");
        Key other = Key.of(starts.get((from + 1) % starts.size()) + "/to");
        List<Step> steps = List.of(Step.put(anchor, new byte[1]), Step.put(other, new byte[valueBytes]));
        return new Write(List.of(), steps, false).withAnchor(anchor);
    }
}
