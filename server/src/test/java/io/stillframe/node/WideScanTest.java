package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.client.AsyncClient;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Direction;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class WideScanTest {
    private final TestCluster cluster = TestCluster.of(9);

    @Test
    void aScanOfManyRangesNeedsOnlyThoseRanges() {
        cluster.fill(90);
        cluster.runFor(Duration.ofMinutes(3));
        cluster.set("placement.balance", "off");
        cluster.runFor(Duration.ofSeconds(20));
        List<Admin.RangeInfo> ranges = cluster.ranges();
        Outage outage = outageBeside(ranges);
        cluster.withId(outage.one()).kill();
        cluster.withId(outage.other()).kill();
        cluster.runFor(Duration.ofSeconds(5));
        AsyncClient client = cluster.newClient(
                cluster.nodes.stream().filter(TestNode::isUp).findFirst().orElseThrow());
        Key start = Key.of("k%03d".formatted(outage.firstKey()));
        Span healthy = new Span(start, Key.of("k%03d".formatted(outage.firstKey() + 12)));
        long written = cluster.put("k%03d".formatted(outage.firstKey() + 11), "last");

        var page = cluster.result(client.scan(healthy, Request.LATEST, 100));

        assertThat(page.rows()).hasSize(12);
        assertThat(page.rows().getLast().timestamp()).isEqualTo(written);
        assertThat(cluster.result(client.scan(Span.ALL.withStart(start), 12)).rows())
                .as("a scan that its limit stops")
                .usingRecursiveComparison()
                .isEqualTo(page.rows());
        assertThat(cluster.result(client.scan(Span.ALL.withEnd(healthy.end()), 12, Direction.REVERSE))
                        .rows())
                .usingRecursiveComparison()
                .isEqualTo(page.rows().reversed());
        assertThatThrownBy(() -> cluster.result(client.scan(new Span(Key.EMPTY, Key.of("z")), Request.LATEST, 100)))
                .satisfies(failure -> assertThat(Futures.codeOf(failure)).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    private record Outage(int one, int other, int firstKey) {}

    /** Two nodes that share some range, but none of twelve in a row, nor the metadata group. */
    private Outage outageBeside(List<Admin.RangeInfo> ranges) {
        List<Integer> meta = cluster.status().metaVoters();
        for (Admin.RangeInfo lost : ranges) {
            List<Integer> pair = lost.replicas().stream()
                    .sorted(Comparator.comparing(meta::contains))
                    .limit(2)
                    .toList();
            for (int first = 1; first + 12 <= ranges.size(); first++) {
                if (ranges.subList(first, first + 12).stream()
                        .noneMatch(range -> range.replicas().containsAll(pair))) {
                    return new Outage(pair.get(0), pair.get(1), first - 1);
                }
            }
        }
        throw new AssertionError("every two nodes share ranges all over the keys");
    }
}
