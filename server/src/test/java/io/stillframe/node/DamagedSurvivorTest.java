package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.RepairCalls.RepairRanges;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A repair on real files, where a range's only survivor has a bad block that nothing has read. */
class DamagedSurvivorTest {
    private static final Key KEY = Key.of("k");

    @Test
    void itsSpanComesFromTheBackup(@TempDir Path folder) throws IOException {
        try (SavedCluster saved = new SavedCluster(folder, 1, 5)) {
            TestCluster cluster = saved.cluster;
            cluster.call(new Admin.Init());
            cluster.awaitServing();
            cluster.set("placement.balance", "off");
            cluster.nodes.forEach(node -> node.stall("audit", Duration.ofSeconds(170)));
            cluster.place(KEY, List.of(3, 4, 5));
            byte[] value = new byte[1 << 20];
            cluster.simulator.random().nextBytes(value);
            cluster.result(cluster.client().put(KEY, value));
            JobCalls.ShowJob backup = new JobCalls.ShowJob(
                    cluster.call(new JobCalls.CreateBackup(1, "/backups", null, false, JobCalls.NEWEST, false))
                            .job());
            cluster.eventually("the backup", () -> cluster.call(backup).state() == JobState.COMPLETE);
            cluster.runFor(Duration.ofSeconds(150));
            saved.damageValue(cluster.nodes.indexOf(cluster.withId(3)) + 1, value);
            List<Integer> lost = List.of(4, 5);
            lost.forEach(id -> cluster.withId(id).kill());
            cluster.runFor(Duration.ofSeconds(5));

            RepairRanges repair = new RepairRanges(lost, "/backups", null, false, false, true, false);
            for (int second = 0; second < 60 && cluster.call(repair).waitingFor() != null; second++) {
                cluster.runFor(Duration.ofSeconds(1));
            }

            String waitingFor = cluster.call(repair).waitingFor();
            List<String> warnings = cluster.status().warnings();
            KnownIssue.expectedToFail("damaged", () -> {
                assertThat(waitingFor).as("beside %s", warnings).isNull();
                assertThat(cluster.result(cluster.client().get(KEY)).value()).isEqualTo(value);
            });
        }
    }
}
