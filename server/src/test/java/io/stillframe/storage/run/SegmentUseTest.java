package io.stillframe.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentUseTest {
    /** A compaction makes thousands of states between two deletions of files, and each has arrays as long as its runs. */
    @Test
    void aPastStateIsNotKeptUntilItsFilesGo() {
        SegmentUse use = new SegmentUse();
        Run run = Run.empty(1, new Run.Origin(0, false));
        WeakReference<Run> past = new WeakReference<>(run);

        use.remove(List.of(), new Stored(List.of(run), new RecentKeys(0).view(), null, 0));
        run = null;
        System.gc();

        assertThat(past.get()).isNull();
        assertThat(use.takeUnreachable()).isEmpty();
    }
}
