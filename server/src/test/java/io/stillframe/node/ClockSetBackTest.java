package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.sim.SimProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node runs on while the others reboot with slow clocks, so its own goes back when it meets them again. */
class ClockSetBackTest {
    private static final Key KEY = Key.of("k");
    private static final Duration DELAY = Duration.ofSeconds(30);

    @Test
    void aWriteThatWasDatedByItsFormerClockDoesNotLandAfterUnknown() {
        TestCluster cluster = TestCluster.of(3);
        cluster.put("k", "old");
        TestNode running = cluster.place(KEY, List.of(1, 2, 3));
        List<TestNode> others = List.of(cluster.withId(1), cluster.withId(2));
        SimProcess user = cluster.simulator.newMachine("user").start();
        AsyncClient client = new AsyncClient(user, user.newLoop("user"), ClientOptions.of(running.address));
        cluster.result(client.get(KEY));
        var network = cluster.simulator.network();
        others.forEach(node -> network.block(user.machine(), node.machine));
        network.setExtraDelay(user.machine(), running.machine, DELAY.toNanos());

        var late = client.put(KEY, "late".getBytes(UTF_8));
        for (TestNode node : others) {
            network.block(node.machine, running.machine);
            network.block(running.machine, node.machine);
            node.kill();
            node.disk.forgetClock();
            node.machine.setWallError(Duration.ofSeconds(-16));
        }
        cluster.runFor(Duration.ofSeconds(16));
        others.forEach(TestNode::start);
        assertThatThrownBy(() -> cluster.result(late)).hasFieldOrPropertyWithValue("code", ErrorCode.UNKNOWN);
        cluster.result(cluster.newClient(others.getFirst()).put(KEY, "new".getBytes(UTF_8)));
        network.heal();
        cluster.runFor(Duration.ofSeconds(2));
        cluster.place(KEY, List.of(3));
        cluster.runFor(DELAY);

        assertThat(cluster.get("k")).isEqualTo("new");
        network.clearExtraDelays();
        cluster.runFor(DELAY);
        cluster.result(client.put(KEY, "next".getBytes(UTF_8)));
        assertThat(cluster.get("k")).isEqualTo("next");
    }
}
