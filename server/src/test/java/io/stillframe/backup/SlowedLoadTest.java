package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.meta.Admin;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The known issues that slow a restore's load. */
class SlowedLoadTest extends OnlineFixture {

    @Test
    void aLongChainLoadsOnASmallHeapWhileClientsWaitForPieces() {
        for (int incremental = 0; incremental < 50; incremental++) {
            cluster.write(List.of(key(0)), 10);
            cluster.completed(cluster.startIncremental());
        }
        cluster.nodes.forEach(node -> node.heapBytes = 512 << 20);
        JobInfo job = servePaused();
        // A simulated task takes no time, so only a piece that hangs is under way for long.
        restored.nodes.forEach(node -> node.hang("piece"));
        for (int number = 0; number < KEYS; number += 2) {
            restored.client.get(key(number));
        }
        pass(1);
        restored.set("restore.rate", "unlimited");
        restored.call(new JobCalls.ResumeJob(job.job()));
        pass(8);

        String waitingFor = restored.show(job).waitingFor();
        KnownIssue.expectedToFail("memory", () -> assertThat(waitingFor).isNull());
    }

    @Test
    void rangesThatLeaveANodeAreNotDownloadedAgainAndAgain() {
        cluster.load(KEYS, 100_000);
        full = cluster.completed(cluster.startFull());

        int undisturbed = readsOfARestore("b", false);
        int disturbed = readsOfARestore("c", true);

        String reason = "reads of data files";
        KnownIssue.expectedToFail(reason, () -> assertThat(disturbed).as(reason).isLessThan(undisturbed * 3 / 2));
    }

    private int readsOfARestore(String name, boolean withDrain) {
        AtomicInteger reads = new AtomicInteger();
        destination.beforeEachCall((operation, file) -> {
            if (operation == MemoryDestination.Operation.READ && file.endsWith(".data")) {
                reads.incrementAndGet();
            }
        });
        restored = anotherCluster(name, 4);
        restored.set("restore.rate", "128KiB");
        JobInfo job = restored.untilWaitingFor(restored.startRestore(JobCalls.NEWEST, ""), "restore.rate");
        if (withDrain) {
            restored.call(new Admin.DrainNode(restored.status().metaLeader() % 4 + 1, false));
        }
        restored.completed(job);
        return reads.get();
    }
}
