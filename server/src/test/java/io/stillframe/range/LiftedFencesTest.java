package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.KnownIssue;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.storage.Store;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class LiftedFencesTest {
    private static final int JOBS = 50;

    private final TestCluster cluster = new TestCluster();

    @Test
    void aRangeForgetsTheJobsWhoseHistoryIsGone() {
        for (int job = 1; job <= JOBS; job++) {
            runJob(job);
        }
        cluster.run(Duration.ofHours(1).toMillis());
        long threshold = cluster.put("other", "v");
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).store.raiseGcThreshold(threshold);
        }
        runJob(JOBS + 1);
        cluster.run(60_000);

        try (Store.Snapshot snapshot = cluster.leader("").store.snapshot()) {
            RangeState state =
                    RangeStore.stateIn(snapshot, cluster.descriptor("").id());
            int kept = state.shape().fences().periods().size();
            KnownIssue.expectedToFail(
                    "lifted fences", () -> assertThat(kept).as("lifted fences").isLessThan(JOBS));
        }
    }

    private void runJob(int job) {
        Span span = Span.ofPrefix(Key.of(job + "/"));
        long fenced = ((Response.Done) cluster.ask(new Request.Fence(job, span))).timestamp();
        assertThat(cluster.ask(new Request.Unfence(job, span, fenced + 1))).isInstanceOf(Response.Done.class);
    }
}
