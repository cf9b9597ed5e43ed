package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A continuous schedule is dropped while it has an unfinished round. */
class DroppedRoundsTest extends ClusterFixture {
    private Set<String> earlierFiles = Set.of();
    private List<String> unfinished = List.of();

    @BeforeEach
    void beginASlowRound() {
        cluster.load(10, 1);
        schedule(1);
        pass(15);
        earlierFiles = Set.copyOf(destination.files().keySet());
        cluster.load(10, 2);
        pass(6);
        cluster.set("export.rate", "4KiB");
        cluster.load(400, 2_000);
        pass(10);
        unfinished = archive.deletions().unfinished();
        assertThat(unfinished).anyMatch(id -> id.contains("-round"));
    }

    @Test
    void itsFilesGoAndTheBackupsStay() {
        cluster.call(new ScheduleCalls.DropSchedule(1));
        List<BackupSummary> listed = archive.list();
        pass(15);

        assertThat(archive.deletions().unfinished()).isEmpty();
        assertThat(archive.list()).isEqualTo(listed);
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
    }

    @Test
    void alsoIfItWasPaused() {
        cluster.call(new ScheduleCalls.PauseSchedule(1));
        pass(5);
        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(15);

        assertThat(archive.deletions().unfinished()).isEmpty();
    }

    @Test
    void theFilesOfRoundsThatTheCollectionHasLostStay() {
        cluster.call(new ScheduleCalls.DropSchedule(1));
        pass(2);
        destination.files().keySet().removeIf(name -> !earlierFiles.contains(name) && !name.startsWith(Layout.DATA));
        List<String> lost = archive.deletions().unfinished();
        pass(15);

        assertThat(lost).hasSizeGreaterThan(unfinished.size());
        assertThat(archive.deletions().unfinished()).isEqualTo(lost);
    }

    @Test
    void aSuccessorsRoundIsLeftAlone() {
        cluster.call(new ScheduleCalls.DropSchedule(1));
        schedule(2);
        pass(8);
        List<String> underWay = archive.deletions().unfinished();
        pass(5);

        assertThat(archive.deletions().unfinished()).containsAll(underWay);
    }

    private void schedule(long requestId) {
        cluster.call(new ScheduleCalls.CreateSchedule(
                requestId, TestCluster.URI, null, "@yearly", "@monthly", 0, false, true, Pace.USUAL, false));
    }
}
