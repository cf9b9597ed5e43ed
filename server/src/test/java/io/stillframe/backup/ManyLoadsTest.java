package io.stillframe.backup;

import static io.stillframe.backup.TestCluster.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.History;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More restores have run since the last backup than one manifest can name. */
class ManyLoadsTest extends ClusterFixture {
    private final Map<Long, List<Version>> states = new TreeMap<>();

    @BeforeEach
    void restoreIntoLongPrefixes() {
        cluster.load(1, 1);
        long full = cluster.completed(cluster.startFull()).asOf();
        for (int i = 0; i < 110; i++) {
            JobInfo restore = cluster.call(new JobCalls.RestoreInto(
                    new JobCalls.StartRestore(cluster.newRequestId(), TestCluster.URI, null, full, Key.of("key/")),
                    Key.of(i + "/" + "x".repeat(8000))));
            cluster.completed(restore);
            if (i % 10 == 9) {
                cluster.write(List.of(key(0)), i);
                states.put(cluster.await(cluster.client::now), cluster.contents());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aScheduleSavesEveryMomentInShorterSteps(boolean continuous) {
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "0 0 29 2 *", "0 */5 * * * *", 0, false, continuous, Pace.USUAL, false));

        pass(330);

        assertThat(archive.list().getLast().asOf()).isGreaterThan(Collections.max(states.keySet()));
        states.forEach((time, state) -> assertThat(Acknowledged.withoutTimestamps(History.restore(archive, time)))
                .isEqualTo(state));
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(cluster.status().warnings()).noneMatch(warning -> warning.contains("schedule"));
    }

    @Test
    void anIncrementalByHandFailsAndSaysWhatToDo() {
        JobInfo job = cluster.startIncremental();

        pass(60);

        assertThat(cluster.show(job).state()).isEqualTo(JobState.FAILED);
        assertThat(cluster.show(job).error()).contains("--as-of");
    }
}
