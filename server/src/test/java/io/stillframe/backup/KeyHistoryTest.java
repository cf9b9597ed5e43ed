package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.Layout;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A cluster and its backups list the same versions of a key: those that a read could have seen. */
class KeyHistoryTest extends ClusterFixture {
    private static final Key KEY = TestCluster.key(0);
    private final List<Version> seen = new ArrayList<>();

    @Test
    void theHistoryReachesThroughEveryChainAndStopsAtTheTime() {
        change(10);
        cluster.completed(cluster.startFull());
        for (int valueBytes : new int[] {0, -1, 400_000, 400_000, 400_000, 400_000, -1, 5}) {
            change(valueBytes);
        }
        cluster.completed(cluster.startIncremental());
        cluster.completed(cluster.startFull());
        change(7);
        change(-1);
        long end = cluster.completed(cluster.startIncremental()).asOf();

        assertBothList(end, seen);
        assertBothList(seen.get(4).timestamp(), seen.subList(0, 5));
    }

    @Test
    void whatARestoreWroteCountsOnlyIfItWasThereWhenTheKeysOpened() {
        cluster.load(100, 400);
        see();
        JobInfo full = cluster.completed(cluster.startFull());
        cluster.load(100, 300);
        see();
        cluster.set("restore.rate", "1KiB");
        JobInfo job = cluster.until(cluster.startReplace(full.asOf(), "key/"), shown -> shown.doneBytes() > 0);
        long during = cluster.completed(cluster.startIncremental()).asOf();
        assertThatThrownBy(() -> inCluster(during)).hasMessageContaining("being restored");
        cluster.call(new JobCalls.CancelJob(job.job()));
        cluster.ended(job);
        see();
        assertThat(seen.removeLast()).as("the version after a cancel").isEqualTo(seen.getLast());
        cluster.completed(cluster.startReplace(full.asOf(), "key/"));
        see();

        assertBothList(cluster.completed(cluster.startIncremental()).asOf(), seen);
        assertThat(inBackups(during)).isEqualTo(seen.subList(0, 2));
    }

    @Test
    void aBackupThatCannotBeReadFailsTheHistoryInsteadOfLeavingAGap() {
        cluster.completed(cluster.startFull());
        change(10);
        String lost = cluster.completed(cluster.startIncremental()).id();
        change(20);
        long end = cluster.completed(cluster.startFull()).asOf();
        destination.files().remove(Layout.manifestOf(lost));

        assertThatThrownBy(() -> inBackups(end)).hasMessageContaining(lost);
    }

    private void change(int valueBytes) {
        cluster.write(List.of(KEY, KEY.next()), valueBytes);
        see();
    }

    private void see() {
        seen.add(cluster.await(() -> cluster.client.get(KEY)));
    }

    private void assertBothList(long asOf, List<Version> expected) {
        assertThat(inCluster(asOf)).isEqualTo(expected);
        assertThat(inBackups(asOf)).isEqualTo(expected);
    }

    private List<Version> inBackups(long asOf) {
        Set<Version> found = new TreeSet<>(Comparator.comparingLong(Version::timestamp));
        archive.forEachVersion(archive.chain(asOf), KEY, found::add);
        return List.copyOf(found);
    }

    private List<Version> inCluster(long asOf) {
        List<Version> found = new ArrayList<>();
        Response.Rows page;
        do {
            Request next = Request.Scan.versionsOf(
                    KEY, found.isEmpty() ? 0 : found.getLast().timestamp(), asOf, 1);
            page = (Response.Rows) cluster.await(() -> cluster.client.send(next));
            found.addAll(page.versions());
        } while (page.resume() != null);
        return found;
    }
}
