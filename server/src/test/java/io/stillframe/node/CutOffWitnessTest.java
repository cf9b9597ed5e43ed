package io.stillframe.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that reboot do not believe wall clocks which a silent node could refute, or which they had seen jump. */
@Execution(ExecutionMode.CONCURRENT)
class CutOffWitnessTest {
    private static final Duration DAYS = Duration.ofDays(3);
    private static final Duration BEYOND_THE_PROBATION = Duration.ofMinutes(11);
    private static final Key SESSION = Key.of("session");

    private final TestCluster cluster = TestCluster.of(5);
    private final List<TestNode> others = cluster.nodes.subList(0, 4);
    private final TestNode witness = cluster.nodes.getLast();

    @BeforeEach
    void write() {
        cluster.result(cluster.client().put(SESSION, "1".getBytes(UTF_8), Duration.ofHours(2)));
        cluster.runFor(Duration.ofSeconds(20));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void thoseThatRebootWaitForTheOneThatRunsOn(boolean timeServiceErrs, boolean witnessRestarts) {
        cutWitnessOff();
        reboot(others, () -> jump(timeServiceErrs));
        cluster.runFor(BEYOND_THE_PROBATION);
        if (witnessRestarts) {
            witness.kill();
            witness.start();
        }

        cluster.simulator.network().heal();
        cluster.runFor(witnessRestarts ? BEYOND_THE_PROBATION : Duration.ofSeconds(15));

        assertThat(cluster.get("session")).isEqualTo("1");
        setWallErrors(Duration.ZERO);
        assertThat(errorOfTime()).isLessThan(Duration.ofSeconds(3));
    }

    @ParameterizedTest
    @CsvSource({"5, true", "60, true", "60, false", "1500, true"})
    void thatOnePutsTheTimeRightAsItReturns(int cutSeconds, boolean hasTimeService) {
        cluster.nodes.forEach(node -> node.machine.setTimeService(hasTimeService));
        cutWitnessOff();
        reboot(others, () -> {});
        cluster.runFor(Duration.ofSeconds(cutSeconds));

        cluster.simulator.network().heal();
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void anOperatorEndsTheWaitForANodeThatIsGone() {
        witness.cutPower();
        reboot(others, () -> {});
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(others).allMatch(node -> node.node.ranges().timelines().clock().mayLag());

        cluster.result(cluster.send(others.getFirst(), new Admin.DeclareLost(witness.id())));
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRebootOfAllDoesNotLetInAJumpThatTheyHadSeen(boolean timeServiceErrs) {
        jump(timeServiceErrs);
        cluster.runFor(Duration.ofSeconds(3));
        reboot(cluster.nodes, () -> {});
        cluster.runFor(BEYOND_THE_PROBATION);
        assertThat(cluster.status().warnings()).anyMatch(warning -> warning.contains("clock accept"));

        setWallErrors(Duration.ZERO);
        cluster.nodes.forEach(node -> node.machine.setTimeService(true));
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(cluster.get("session")).isEqualTo("1");
        assertThat(errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    private void cutWitnessOff() {
        for (TestNode node : others) {
            cluster.simulator.network().block(node.machine, witness.machine);
            cluster.simulator.network().block(witness.machine, node.machine);
        }
    }

    private void reboot(List<TestNode> nodes, Runnable meanwhile) {
        nodes.forEach(TestNode::cutPower);
        meanwhile.run();
        cluster.runFor(Duration.ofSeconds(40));
        nodes.forEach(TestNode::start);
    }

    private void jump(boolean timeServiceErrs) {
        setWallErrors(DAYS);
        cluster.nodes.forEach(node -> node.machine.setTimeServiceErring(timeServiceErrs));
    }

    private void setWallErrors(Duration error) {
        cluster.nodes.forEach(node -> node.machine.setWallError(error));
    }

    /** Only outside a probation does a write with a lifetime get a timestamp. */
    private Duration errorOfTime() {
        TestNode first = others.getFirst();
        long stamp = cluster.result(cluster.newClient(first).put(Key.of("probe"), new byte[1], Duration.ofMinutes(1)));
        return Duration.ofNanos(stamp - first.machine.wallNanos()).abs();
    }
}
