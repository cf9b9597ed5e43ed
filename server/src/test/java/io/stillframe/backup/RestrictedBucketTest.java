package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MockS3;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.sim.Simulator;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RestrictedBucketTest {
    private final Simulator simulator = new Simulator(1);

    @Test
    void roundsGoOnWithAKeyThatMayNotDeleteAndStatusNamesTheBucketsRules() throws IOException {
        try (MockS3 store = new MockS3();
                Archive archive = new Archive(store.open(), null)) {
            store.rule = request ->
                    request.query().containsKey("lifecycle") ? request.answer(200, """
                            <LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/>
                            <Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>""") : MockS3.refuseDeletes(request);
            TestCluster cluster = new TestCluster(simulator, "a", 1, _ -> store.open());
            cluster.load(10, 10);

            cluster.call(new CreateSchedule(
                    1, TestCluster.URI, null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
            for (int second = 0; second < 20; second++) {
                cluster.load(1, 10);
                simulator.runFor(Duration.ofSeconds(1));
            }

            assertThat(archive.list())
                    .filteredOn(backup -> backup.id().contains("-round0-"))
                    .extracting(BackupSummary::from)
                    .hasSizeGreaterThan(4)
                    .doesNotHaveDuplicates();
            assertThat(cluster.status().warnings())
                    .anyMatch(warning -> warning.contains("s3:DeleteObject"))
                    .anyMatch(warning -> warning.contains("deletes the collection's files after 9 days"));
        }
    }
}
