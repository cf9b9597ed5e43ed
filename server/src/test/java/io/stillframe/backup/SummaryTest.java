package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Jobs whose checkpoints are summarised. With keys this long, about 130 pieces fill a summary. */
class SummaryTest extends ClusterFixture {
    private static final int RANGES = 500;

    @BeforeEach
    void load() {
        List<Key> keys = IntStream.range(0, RANGES)
                .mapToObj(number -> Key.of("%05d".formatted(number) + "x".repeat(8000)))
                .toList();
        cluster.write(keys, 100);
        for (int first = 0; first < RANGES; first += 50) {
            cluster.call(new Admin.SplitRanges(keys.subList(first, first + 50)));
        }
        cluster.set("export.rate", "32KiB");
    }

    @Test
    void aBackupGoesOnFromItsSummariesAndLeavesNoListBehind() {
        JobInfo job = cluster.until(cluster.startFull(), _ -> lists().size() >= 2);
        pass(1);
        cluster.nodes.forEach(TestNode::cutPower);
        cluster.nodes.forEach(TestNode::start);
        assertThat(cluster.show(job).doneBytes()).isGreaterThanOrEqualTo(job.doneBytes());

        JobInfo full = cluster.hurry(job);
        pass(40);

        assertExact(full);
        assertThat(lists()).isEmpty();
    }

    @Test
    void aFingerprintAddsUpItsSummaries() {
        JobInfo job = cluster.call(new JobCalls.StartFingerprint(cluster.newRequestId(), JobCalls.NEWEST));
        JobInfo hashed = cluster.completed(job);
        cluster.hurry(cluster.startFull());

        assertThat(hashed.fingerprint())
                .isEqualTo(archive.fingerprint(archive.chain(null), Span.ALL, Runnable::run)
                        .hex());
    }

    private List<String> lists() {
        return destination.list("data").stream()
                .flatMap(id -> destination.list("data/" + id).stream())
                .filter(name -> name.endsWith(".pieces"))
                .toList();
    }
}
