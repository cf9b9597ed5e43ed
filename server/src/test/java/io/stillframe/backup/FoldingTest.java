package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.RoundId;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.environment.NodeMemory.Share;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How soon the rounds that a fold has replaced are deleted. */
class FoldingTest extends ClusterFixture {
    private final Archive outside = new Archive(destination.withoutFaults(), null);

    @Test
    void theyStayForTheirReadersButNotUntilTheNextFold() {
        schedule("0 * * * * *");
        writeFor(70);
        long seen = newestIncremental();
        while (newestIncremental() == seen) {
            writeFor(1);
        }
        long folded = newestIncremental();

        writeFor(8);
        assertThat(rounds()).anyMatch(round -> round.asOf() <= folded && round.asOf() > folded - 5_000_000_000L);
        writeFor(10);
        assertThat(rounds()).noneMatch(round -> round.asOf() <= folded);
    }

    @Test
    void roundsDoNotPileUpWhileTheNodesCompareAFull() {
        cluster = anotherCluster("b", 1);
        TestNode node = cluster.nodes.getFirst();
        cluster.load(20, 200);
        schedule("*/5 * * * * *");
        simulator.await(
                "a comparison",
                Duration.ofMinutes(2),
                () -> node.memory().budget(Share.RESTORES).heldBytes() >= 16 << 20);
        node.hang(TestNode.DESTINATION_THREADS);
        simulator.runFor(Duration.ofMillis(50));
        node.hangNoMore();

        writeFor(50);

        assertThat(node.memory().budget(Share.RESTORES).heldBytes()).isGreaterThanOrEqualTo(16 << 20);
        assertThat(rounds()).hasSizeBetween(1, 7);
    }

    @Test
    void roundsDoNotPileUpWhenTheyAreFoldedFasterThanAWorkerAnswers() {
        schedule("*/5 * * * * *");
        SimWorker worker = new SimWorker(simulator, outside);

        for (int second = 0; second < 300; second++) {
            if (second % 5 == 0) {
                worker.freeze(Duration.ofSeconds(4));
            }
            cluster.write(List.of(TestCluster.key(second)), 20);
            pass(1);
            assertThat(rounds()).hasSizeLessThan(20);
        }

        ScheduleCalls.ScheduleInfo schedule =
                cluster.call(new ScheduleCalls.ListSchedules()).schedules().getFirst();
        assertThat(worker.done).hasSizeGreaterThan(20);
        assertThat(schedule.lagSeconds()).isLessThan(10);
    }

    private void schedule(String incremental) {
        cluster.call(new ScheduleCalls.CreateMergingSchedule(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "@yearly", incremental, 0, false, true, Pace.USUAL, false)));
    }

    private void writeFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.write(List.of(TestCluster.key(second)), 20);
            pass(1);
        }
    }

    private List<BackupSummary> rounds() {
        return outside.list().stream()
                .filter(backup -> RoundId.isRound(backup.id()))
                .toList();
    }

    private long newestIncremental() {
        return outside.list().stream()
                .filter(backup -> !RoundId.isRound(backup.id()))
                .toList()
                .getLast()
                .asOf();
    }
}
