package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.URI;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby follows a replicated bucket, in which a continuous schedule's files come and go late, and in no order. */
class LaggingReplicaTest extends ClusterFixture {
    private final MemoryDestination replica = new MemoryDestination();

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itKeepsUpAndOpensExactly(int seed) {
        Random random = new Random(seed);
        cluster.load(40, 40);
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, URI, null, "0 */2 * * * *", "0 * * * * *", 0, false, true, Pace.USUAL, false));
        pass(10);
        replicate(random, 1);
        TestCluster standby = new TestCluster(simulator, "b", 1, replica);
        JobInfo job = standby.untilWaitingFor(standby.startStandby(), "next backup");

        for (int second = 0; second < 200; second++) {
            if (second % 100 < 70) {
                cluster.write(List.of(TestCluster.key(random.nextInt(50))), random.nextInt(5) == 0 ? -1 : 30);
            }
            pass(1);
            replicate(random, 0.3);
        }
        assertThat(standby.show(job).lagSeconds()).isLessThan(60);

        boolean atOnce = seed % 2 == 0;
        if (!atOnce) {
            replicate(random, 1);
        }
        JobInfo opened = standby.completed(standby.call(new JobCalls.PromoteJob(job.job(), atOnce)));
        assertThat(standby.contents()).isEqualTo(cluster.acknowledged.contentsAt(opened.asOf()));
        assertThat(atOnce || opened.asOf() == archive.list().getLast().asOf()).isTrue();
    }

    private void replicate(Random random, double share) {
        Set<String> gone = new TreeSet<>(replica.files().keySet());
        destination.files().forEach((name, content) -> {
            gone.remove(name);
            if (random.nextDouble() < share) {
                replica.files().put(name, content);
            }
        });
        gone.stream()
                .filter(name -> !name.startsWith("holds/") && random.nextDouble() < share)
                .forEach(replica.files()::remove);
    }
}
