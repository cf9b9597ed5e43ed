package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobState;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Jobs that a stopped cluster of an old release has left unfinished. */
class StoredJobTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final AtomicBoolean rewritten = new AtomicBoolean();

    @Test
    void aFullThatAReleaseBeforeVersion06BeganIsMarkedAsOneThatMayLackKeys() {
        cluster.set("export.rate", "1KiB");
        for (int key = 0; key < 20; key++) {
            cluster.put("key" + key, "v".repeat(10_000));
        }
        long job = cluster.call(
                        new JobCalls.CreateBackup(1, SavedCluster.SCHEDULE_URI, null, false, JobCalls.NEWEST, false))
                .job();
        cluster.runFor(Duration.ofSeconds(3));
        cluster.call(new JobCalls.PauseJob(job));

        cluster.nodes.forEach(node -> node.node
                .cluster()
                .thenAccept(agent -> agent.loop().execute(() -> agent.whenLeading(this::rewriteAsOfOld))));
        for (TestNode node : cluster.nodes) {
            node.freeze(Duration.ofSeconds(10));
            cluster.runFor(Duration.ofSeconds(15));
        }
        assertThat(rewritten).isTrue();
        cluster.runFor(Duration.ofSeconds(1));
        cluster.nodes.forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();
        cluster.set("export.rate", "unlimited");
        cluster.call(new JobCalls.ResumeJob(job));

        JobCalls.ShowJob show = new JobCalls.ShowJob(job);
        cluster.eventually("the job", () -> cluster.call(show).state() == JobState.COMPLETE);
        assertThat(cluster.call(show).mayLackKeys()).isTrue();
    }

    private void rewriteAsOfOld(MetaLeader leader) {
        MetaTable<ObjectNode> jobs = leader.table("jobs.1", ObjectNode.class);
        Map.Entry<String, ObjectNode> job = jobs.rows().lastEntry();
        job.getValue().withObject("/plan").remove(List.of("collection_id", "may_lack_keys"));
        leader.changes().put(jobs, job.getKey(), job.getValue()).commit().thenRun(() -> rewritten.set(true));
    }
}
