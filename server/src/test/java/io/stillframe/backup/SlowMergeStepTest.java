package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.MergeId;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowMergeStepTest extends ClusterFixture {
    private static final int KEYS = 4;
    private static final int INCREMENTALS = 80;

    private final Archive outside = new Archive(destination.withoutFaults(), null);
    private final List<Integer> stepsAtEachRead = new ArrayList<>();
    private int steps;

    @Test
    void aStepThatReadsForMinutesIsNotBegunAgain() {
        cluster.load(KEYS, 200);
        cluster.splitEvery(KEYS, 1);
        cluster.call(new ScheduleCalls.CreateMergingSchedule(new ScheduleCalls.CreateSchedule(
                99, TestCluster.URI, null, "0 */3 * * * *", "*/10 * * * * *", 0, false, true, Pace.USUAL, false)));
        awaitMerges(1);
        for (int i = 0; i < INCREMENTALS; i++) {
            cluster.write(IntStream.range(0, KEYS).mapToObj(TestCluster::key).toList(), 200);
            cluster.completed(cluster.startIncremental());
        }
        destination.beforeEachCall((operation, name) -> {
            if (operation == MemoryDestination.Operation.READ && name.endsWith(".data") && isMerging()) {
                stepsAtEachRead.add(++steps);
                // The rest of the cluster goes on while this call blocks.
                simulator.runFor(Duration.ofSeconds(steps == 1 && stepsAtEachRead.size() <= INCREMENTALS ? 2 : 0));
                steps--;
            }
        });

        simulator.runFor(Duration.ofMinutes(7));

        assertThat(stepsAtEachRead).hasSizeGreaterThanOrEqualTo(INCREMENTALS).containsOnly(1);
        awaitMerges(2);
    }

    private void awaitMerges(int count) {
        for (int seconds = 0;
                outside.list().stream()
                                .filter(backup -> MergeId.isMerged(backup.id()))
                                .count()
                        < count;
                seconds++) {
            assertThat(seconds).isLessThan(400);
            pass(1);
        }
    }

    /** Of the simulated thread that calls. Those that block lie below it on the stack. */
    private static boolean isMerging() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .takeWhile(name -> !name.endsWith(".SimThread"))
                        .anyMatch(name -> name.endsWith(".MergeSlice")));
    }
}
