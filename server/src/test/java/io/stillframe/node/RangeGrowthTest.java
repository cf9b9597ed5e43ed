package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.meta.Admin;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.placement.RangeFigures;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RangeGrowthTest {
    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void theSizeOfRangesGrowsWithTheReportedDataAndOutlastsTheLeader() {
        assertThat(maxSize()).isEqualTo("512MiB");

        // No test can write 40 TB, so the next leader is told of them in the name of the range's leaseholder.
        TestNode leader = cluster.withId(cluster.status().metaLeader());
        TestNode holder = cluster.withId(leader.id() % 3 + 1);
        cluster.call(new Admin.MoveLease(Key.of("k"), holder.id()));
        cluster.runFor(Duration.ofSeconds(2));
        Route route = holder.node.ranges().route(Key.of("k"));
        RangeFigures huge = new RangeFigures(List.of(), 40_000_000_000_000L, 0, null, false);
        Internal.ReportRanges report = new Internal.ReportRanges(
                leader.id(),
                1,
                new Internal.Stretch(0, 1, 1, 0),
                List.of(new Internal.RangeReport(route, huge, List.of())),
                List.of());
        cluster.nodes.forEach(node -> cluster.result(cluster.send(node, report)));
        cluster.result(leader.node.handOver());
        cluster.eventually("the size to grow", () -> maxSize().equals("4096MiB"));

        cluster.nodes.stream().filter(TestNode::isUp).forEach(TestNode::kill);
        cluster.nodes.forEach(TestNode::start);
        cluster.awaitServing();
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(cluster.ranges().getFirst().bytes()).isLessThan(1 << 20);
        assertThat(maxSize()).isEqualTo("4096MiB");
    }

    private String maxSize() {
        return cluster.call(new Admin.ListSettings()).settings().stream()
                .filter(setting -> setting.name().equals("range.max-size"))
                .findFirst()
                .orElseThrow()
                .value();
    }
}
