package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Machines that reboot do not believe wall clocks which a silent node could refute, or which they had seen jump. */
@Execution(ExecutionMode.CONCURRENT)
class CutOffWitnessTest {
    private static final Duration DAYS = Duration.ofDays(3);
    private static final Duration BEYOND_THE_PROBATION = Duration.ofMinutes(11);
    private static final Duration A_MOMENT = Duration.ofSeconds(15);
    private static final Key SESSION = Key.of("session");

    enum TimeService {
        NONE,
        RIGHT,
        WRONG
    }

    @ParameterizedTest
    @CsvSource({"3, WRONG, false", "5, NONE, false", "5, NONE, true"})
    void thoseThatRebootWaitForTheOneThatRunsOn(int size, TimeService service, boolean witnessRestarts) {
        Site site = Site.of(size, service);
        site.cutWitnessOff();
        site.reboot(site.others(), DAYS);
        site.cluster.runFor(BEYOND_THE_PROBATION);
        if (witnessRestarts) {
            site.witness().kill();
            site.witness().start();
        }

        site.healFor(witnessRestarts ? BEYOND_THE_PROBATION : A_MOMENT);

        assertThat(site.hasSession()).isTrue();
        site.setWallErrors(Duration.ZERO);
        assertThat(site.errorOfTime()).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void alsoFourOfFiveWhoseTimeServiceIsWrong() {
        Site site = Site.of(5, TimeService.WRONG);
        site.cutWitnessOff();
        site.reboot(site.others(), DAYS);
        site.cluster.runFor(Duration.ofMinutes(1));

        site.healFor(A_MOMENT);

        boolean hasSession = site.hasSession();
        KnownIssue.expectedToFail(
                "the key", () -> assertThat(hasSession).as("the key").isTrue());
    }

    @ParameterizedTest
    @CsvSource({"60, 0", "60, 8", "1500, 8"})
    void theOneThatRanOnEndsTheLagAsItReturns(int cutSeconds, int secondsBeforeItIsAsked) {
        Site site = Site.of(5, TimeService.NONE);
        site.cutWitnessOff();
        site.reboot(site.others(), Duration.ZERO);
        site.cluster.runFor(Duration.ofSeconds(cutSeconds));

        site.witness().stall("control", Duration.ofSeconds(secondsBeforeItIsAsked));
        site.healFor(A_MOMENT.plusSeconds(secondsBeforeItIsAsked));

        assertThat(site.errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({"40, 0", "3600, 0", "3600, 8"})
    void butItShortensNoLifetimeThatWasGivenMeanwhile(int secondsSlow, int secondsBeforeItIsAsked) {
        Site site = Site.of(5, TimeService.NONE);
        site.cutWitnessOff();
        site.reboot(site.others(), Duration.ofSeconds(-secondsSlow));
        site.cluster.runFor(A_MOMENT);
        site.cluster.result(
                site.cluster.newClient(site.others().getFirst()).put(SESSION, new byte[1], Duration.ofSeconds(35)));

        site.witness().stall("control", Duration.ofSeconds(secondsBeforeItIsAsked));
        site.healFor(A_MOMENT);

        assertThat(site.hasSession()).isTrue();
    }

    @Test
    void anOperatorEndsTheWaitForANodeThatIsGone() {
        Site site = Site.of(5, TimeService.NONE);
        site.witness().cutPower();
        site.reboot(site.others(), Duration.ZERO);
        site.cluster.runFor(BEYOND_THE_PROBATION);
        assertThat(site.others())
                .allMatch(node -> node.node.ranges().timelines().clock().mayLag());

        site.cluster.result(site.cluster.send(
                site.others().getFirst(), new Admin.DeclareLost(site.witness().id())));
        site.cluster.runFor(A_MOMENT);

        assertThat(site.errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    @ParameterizedTest
    @EnumSource(names = {"NONE", "WRONG"})
    void aRebootOfAllDoesNotLetInAJumpThatTheyHadSeen(TimeService service) {
        Site site = Site.of(3, service);
        site.setWallErrors(DAYS);
        site.cluster.runFor(Duration.ofSeconds(3));
        site.reboot(site.cluster.nodes, DAYS);
        site.cluster.runFor(BEYOND_THE_PROBATION);
        assertThat(site.cluster.status().warnings()).anyMatch(warning -> warning.contains("clock accept"));

        site.setWallErrors(Duration.ZERO);
        site.setTimeService(TimeService.RIGHT);
        site.cluster.runFor(A_MOMENT);

        assertThat(site.hasSession()).isTrue();
        assertThat(site.errorOfTime()).isLessThan(Duration.ofSeconds(1));
    }

    /** A cluster that holds a key with two hours to live. */
    private record Site(TestCluster cluster) {
        static Site of(int size, TimeService service) {
            Site site = new Site(TestCluster.of(size));
            site.setTimeService(service);
            site.cluster.result(site.cluster.client().put(SESSION, new byte[1], Duration.ofHours(2)));
            site.cluster.runFor(Duration.ofSeconds(20));
            return site;
        }

        TestNode witness() {
            return cluster.nodes.getLast();
        }

        List<TestNode> others() {
            return cluster.nodes.subList(0, cluster.nodes.size() - 1);
        }

        void setTimeService(TimeService service) {
            for (TestNode node : cluster.nodes) {
                node.machine.setTimeService(service != TimeService.NONE);
                node.machine.setTimeServiceErring(service == TimeService.WRONG);
            }
        }

        void setWallErrors(Duration error) {
            cluster.nodes.forEach(node -> node.machine.setWallError(error));
        }

        void cutWitnessOff() {
            for (TestNode node : others()) {
                cluster.simulator.network().block(node.machine, witness().machine);
                cluster.simulator.network().block(witness().machine, node.machine);
            }
        }

        void healFor(Duration time) {
            cluster.simulator.network().heal();
            cluster.runFor(time);
        }

        void reboot(List<TestNode> nodes, Duration wallError) {
            nodes.forEach(TestNode::cutPower);
            setWallErrors(wallError);
            cluster.runFor(Duration.ofSeconds(40));
            nodes.forEach(TestNode::start);
        }

        boolean hasSession() {
            return cluster.result(cluster.newClient(others().getFirst()).get(SESSION))
                    .isLive();
        }

        /** Only outside a probation does a write with a lifetime get a timestamp. */
        Duration errorOfTime() {
            TestNode first = others().getFirst();
            long stamp =
                    cluster.result(cluster.newClient(first).put(Key.of("probe"), new byte[1], Duration.ofMinutes(1)));
            return Duration.ofNanos(stamp - first.machine.wallNanos()).abs();
        }
    }
}
