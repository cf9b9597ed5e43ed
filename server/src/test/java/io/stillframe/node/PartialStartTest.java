package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.backup.api.Pace;
import io.stillframe.backup.api.ScheduleCalls.CreateSchedule;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.clock.Timelines;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a power cut, the nodes that start first may be the ones whose logs have long been idle. */
class PartialStartTest {
    private static final Key IDLE = Key.of("yonder");

    private final TestCluster cluster = TestCluster.of(12);

    @Test
    void roundsMissNoWriteOfNodesThatStartAloneWithClocksGoneBack() {
        List<TestNode> late = leaveAllWorkToTheMetadataVoters();
        List<TestNode> early =
                cluster.nodes.stream().filter(node -> !late.contains(node)).toList();
        cluster.call(new CreateSchedule(1, "/backups", null, "0 0 29 2 *", null, 0, false, true, Pace.USUAL, false));
        cluster.runFor(Timelines.HOLDOVER.plusMinutes(5));
        long lastBefore = cluster.put("busy", "last");
        for (TestNode node : cluster.nodes) {
            node.kill();
            node.disk.forgetClock();
            node.machine.setWallError(Duration.ofHours(-1));
        }

        early.forEach(TestNode::start);
        cluster.runFor(Duration.ofMinutes(1));
        late.forEach(node -> cluster.send(early.getFirst(), new Admin.DeclareLost(node.id())));
        cluster.runFor(Timelines.HOLDOVER);
        TestNode holder = early.stream()
                .filter(node -> node.node.ranges().route(IDLE) != null)
                .findFirst()
                .orElseThrow();
        long written = cluster.result(cluster.newClient(holder).put(IDLE, new byte[1]));
        late.forEach(TestNode::start);
        cluster.runFor(Duration.ofSeconds(40));

        Archive archive = new Archive(cluster.destination, null);
        long lately = holder.node.now() - Duration.ofSeconds(10).toNanos();
        assertThat(archive.liveKeys(archive.chain(lately), Span.ALL))
                .toIterable()
                .extracting(Version::key)
                .contains(IDLE);
        assertThat(written).isGreaterThan(lastBefore);
    }

    /** Returns them. Two other nodes follow the idle range. */
    private List<TestNode> leaveAllWorkToTheMetadataVoters() {
        cluster.set("placement.balance", "off");
        cluster.set("replication.dead-after", "24h");
        cluster.eventually(
                "five metadata voters", () -> cluster.status().metaVoters().size() == 5);
        List<Integer> voters = cluster.status().metaVoters();
        cluster.call(new Admin.SplitRanges(List.of(IDLE)));
        cluster.place(Key.EMPTY, voters.subList(0, 3));
        cluster.place(
                IDLE,
                cluster.nodes.stream()
                        .map(TestNode::id)
                        .filter(id -> !voters.contains(id))
                        .limit(3)
                        .toList());
        // Comparing replicas logs entries too, so one node leads so many ranges that each seldom has its turn.
        cluster.set("replication.check-rate", "16KiB");
        cluster.fill(30);
        cluster.ranges().forEach(range -> cluster.call(new Admin.MoveLease(range.start(), voters.getFirst())));
        return voters.stream().map(cluster::withId).toList();
    }
}
