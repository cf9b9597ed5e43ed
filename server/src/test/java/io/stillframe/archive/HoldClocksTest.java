package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.MemoryDestination;
import java.time.Duration;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No command ends a hold, or writes one that has ended, because the clock of its machine is wrong. */
class HoldClocksTest {
    private static final long DAY = Duration.ofDays(1).toNanos();
    private static final long TODAY = 10 * DAY;

    private final Archive archive = new Archive(new MemoryDestination(), null);
    private final History history = History.random(3, 100, 30);
    private final Random random = new Random(1);

    @BeforeEach
    void backUp() {
        archive.ownership().claim(History.CLUSTER, false, random);
        history.backUp(archive, MergeTest.full(50), History.incremental(50, 80), MergeTest.full(TODAY));
    }

    @Test
    void aFastClockDeletesNothingThatARestoreReads() {
        archive.hold("reader", History.CLUSTER, 50, TODAY + DAY);

        assertThat(archive.deletions().holds(TODAY + 3 * DAY)).hasSize(1);
        assertThatThrownBy(() -> deleteAt(TODAY + 3 * DAY))
                .hasMessageContainingAll("is held by a restore", "holds/reader.hold");

        history.backUp(archive, MergeTest.full(TODAY + 2 * DAY));
        deleteAt(TODAY + 3 * DAY);
        assertThat(archive.list()).hasSize(3);
    }

    @Test
    void norDoesItSweepAnotherMachinesMergeAway() {
        String running = beginMerge(70, TODAY);

        beginMerge(60, TODAY + 3 * DAY);

        assertThat(archive.deletions().unfinished()).contains(running);
    }

    @Test
    void theOwnerSparesTheMergeOfAMachineWithASlowClock() {
        String running = beginMerge(70, TODAY - 3 * DAY);

        archive.merges().sweep(TODAY + DAY / 2);

        assertThat(archive.deletions().unfinished()).contains(running);
    }

    private String beginMerge(long asOf, long now) {
        return archive.merges().begin(asOf, 1, now, random).id();
    }

    private void deleteAt(long now) {
        archive.deletions().delete(Set.of("inc-50-80"), now, Runnable::run);
    }
}
