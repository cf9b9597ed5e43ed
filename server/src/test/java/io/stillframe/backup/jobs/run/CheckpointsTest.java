package io.stillframe.backup.jobs.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
    private final Simulator simulator = new Simulator(1);
    private final List<Integer> commits = new ArrayList<>();
    private final Checkpoints checkpoints = new Checkpoints(
            simulator.newMachine("leader").start().newLoop("control"), outputs -> commits.add(outputs.size()));

    @Test
    void aThousandOutputsInASecondMakeAboutTenCommits() {
        for (int i = 0; i < 1_000; i++) {
            checkpoints.add(outputFrom("a"));
            simulator.runFor(Duration.ofMillis(1));
        }
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(commits).hasSizeLessThanOrEqualTo(11);
        assertThat(commits.stream().mapToInt(count -> count).sum()).isEqualTo(1_000);
    }

    @Test
    void aBurstWithLongKeysIsCutIntoSmallCommits() {
        for (int i = 0; i < 1_000; i++) {
            checkpoints.add(outputFrom("a".repeat(4_000)));
        }

        assertThat(commits).hasSizeGreaterThan(10).allMatch(count -> count < 70);
    }

    @Test
    void nothingIsCommittedAfterARunHasStopped() {
        checkpoints.add(outputFrom("a"));
        checkpoints.discard();
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(commits).isEmpty();
    }

    private static Output outputFrom(String key) {
        return Output.of(List.of(Extent.of(Span.ALL.withStart(Key.of(key)))), Totals.NONE, null);
    }
}
