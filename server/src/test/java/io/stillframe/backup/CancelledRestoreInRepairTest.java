package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The survivor, node 3, has some of a restore's rows, and has missed their undoing. */
class CancelledRestoreInRepairTest {

    private static final int KEYS = 120;
    private static final int VALUE_BYTES = 10_000;

    private final Simulator simulator = new Simulator(Long.getLong("sim.seed", 1));
    private TestCluster cluster;
    private long full;

    @BeforeEach
    void form() {
        cluster = new TestCluster(simulator, "a", 5, new MemoryDestination());
        cluster.set("placement.balance", "off");
        cluster.until(
                () -> {
                    Stream.of(3, 4, 5).forEach(id -> cluster.call(new Admin.MoveLease(key(0), id)));
                    return new Admin.ListRanges(key(0));
                },
                list -> list.ranges().getFirst().replicas().equals(List.of(3, 4, 5)));
        cluster.load(KEYS, VALUE_BYTES);
        full = cluster.completed(cluster.startFull()).asOf();
        cluster.set("restore.rate", "16KiB");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutABackupACancelledRollbackLeavesTheNewerValues(boolean survivorRestarts) {
        cluster.load(KEYS, 10);
        cluster.write(List.of(key(0), key(1)), -1);
        List<Version> before = cluster.contents();
        List<Version> versions = liveVersions();
        cancelUnseen(cluster.startReplace(full, "key/"));
        if (survivorRestarts) {
            node(3).cutPower();
            node(3).start();
        }

        loseAndRepair(null);

        assertThat(cluster.contents()).isEqualTo(before);
        assertThat(liveVersions()).isEqualTo(versions);
        cluster.write(List.of(key(0)), 10);
    }

    private List<Version> liveVersions() {
        return cluster.await(() -> cluster.client.scan(Span.ALL, KEYS)).rows();
    }

    @Test
    void rowsThatWereClearedAndNeverBackedUpStayAway() {
        List<Version> before = cluster.contents();
        cancelUnseen(cluster.call(new JobCalls.RestoreInto(
                new JobCalls.StartRestore(cluster.newRequestId(), TestCluster.URI, null, full, Key.of("key/")),
                Key.of("past/"))));
        cluster.completed(cluster.startIncremental());

        loseAndRepair(TestCluster.URI);

        assertThat(cluster.contents()).hasSize(KEYS).isEqualTo(before);
    }

    private void cancelUnseen(JobInfo job) {
        cluster.until(job, shown -> shown.doneBytes() > 0);
        simulator.runFor(Duration.ofSeconds(1));
        Stream.of(1, 2, 4, 5).forEach(id -> {
            simulator
                    .network()
                    .block(node(id).process().machine(), node(3).process().machine());
            simulator
                    .network()
                    .block(node(3).process().machine(), node(id).process().machine());
        });
        simulator.runFor(Duration.ofSeconds(3));
        cluster.call(new JobCalls.CancelJob(job.job()));
        assertThat(cluster.ended(job).state()).isEqualTo(JobState.CANCELLED);
    }

    private void loseAndRepair(@Nullable String from) {
        Stream.of(4, 5).forEach(id -> node(id).cutPower());
        simulator.network().heal();
        RepairRanges request = new RepairRanges(List.of(4, 5), from, null, false, false, true, false);
        cluster.until(() -> request, report -> report.waitingFor() == null);
    }

    private TestNode node(int id) {
        return cluster.nodes.stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }
}
