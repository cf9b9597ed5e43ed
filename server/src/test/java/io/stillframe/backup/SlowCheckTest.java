package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobState;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore's first checks pass every deleted key of its span, which can take longer than a round of continuous backup. */
class SlowCheckTest extends ClusterFixture {
    private static final int SECONDS_PER_SCAN = 4;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreBeginsThoughRoundsOvertakeEachOfItsChecks(boolean replace) {
        cluster.load(200, 20);
        List<Version> whole = cluster.contents();
        cluster.call(new ScheduleCalls.CreateSchedule(
                1, TestCluster.URI, null, "@yearly", null, 0, false, true, Pace.USUAL, false));
        pass(10);
        long beforeMistake = cluster.await(cluster.client::now);
        cluster.write(IntStream.range(100, 200).mapToObj(TestCluster::key).toList(), -1);
        pass(10);

        cluster.nodes.forEach(node -> node.hang("read"));
        JobInfo restore = replace
                ? cluster.startReplace(beforeMistake, "key/001")
                : cluster.startRestore(beforeMistake, "key/001");
        for (int scan = 0; scan < 30; scan++) {
            cluster.nodes.forEach(node -> node.hang("read"));
            pass(SECONDS_PER_SCAN);
            cluster.nodes.forEach(TestNode::release);
        }

        assertThat(cluster.show(restore).state())
                .as("%s", cluster.show(restore))
                .isEqualTo(JobState.COMPLETE);
        assertThat(cluster.contents()).isEqualTo(whole);
        pass(10);
        List<Version> saved = new ArrayList<>();
        archive.liveKeys(archive.chain(null), Span.ALL).forEachRemaining(saved::add);
        assertThat(Acknowledged.withoutTimestamps(saved)).isEqualTo(whole);
    }
}
