package io.stillframe.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryTest {
    private final Directory directory = new Directory();

    private void offer(long id, long generation, String start, String end, Integer... voters) {
        Span span = new Span(Key.of(start), Key.of(end));
        RangeDescriptor range = new RangeDescriptor(id, generation, span, List.of(voters), List.of(), false);
        directory.offer(new Route(range, voters[0], 1), 0);
    }

    private List<String> spans() {
        return directory.routes(Span.ALL).stream()
                .map(route -> route.range().span().toString())
                .toList();
    }

    @Test
    void hintsTileTheKeyspaceWhileHalfOfASplitIsUnreported() {
        offer(2, 1, "", "", 1, 2, 3);
        offer(3, 3, "g", "m", 1, 2, 3);
        assertThat(spans()).containsExactly("[, g)", "[g, m)", "[m, )");
        assertThat(directory.route(Key.of("a")).range().voters()).containsExactly(1, 2, 3);
    }

    @Test
    void theUnreportedHalvesOfSplitsAreGaps() {
        offer(2, 1, "", "", 1, 2, 3);
        assertThat(directory.gaps()).isEmpty();

        offer(3, 3, "g", "m", 1, 2, 3);
        assertThat(directory.gaps()).containsExactly(Key.EMPTY, Key.of("m"));

        offer(2, 3, "", "c", 1, 2, 3);
        offer(4, 3, "m", "", 1, 2, 3);
        assertThat(directory.gaps()).containsExactly(Key.of("c"));
    }

    @Test
    void stretchesOfASizeMapAddUpToTheTotalAndAreCloseToTheirOwnSizes() {
        ModelCluster cluster = new ModelCluster(3, 1, 10_000);
        List<DirectoryEntry> ranges = cluster.ranges();
        ranges.subList(0, 1_000)
                .forEach(range ->
                        cluster.directory.measure(range.route(), new RangeFigures(List.of(), 100, 0, null, false), 0));
        Key cut = ranges.get(555).span().start();

        SizeMap sizes = new SizeMap(cluster.directory);

        assertThat(sizes.totalBytes()).isEqualTo(1_000 * 100 + 9_000);
        assertThat(sizes.bytesBetween(Key.EMPTY, cut)).isBetween(54_500L, 55_500L);
        assertThat(sizes.bytesBetween(Key.EMPTY, cut) + sizes.bytesBetween(cut, Key.EMPTY))
                .isEqualTo(sizes.totalBytes());
    }

    @Test
    void newsOfTheMetadataGroupLeavesTheRangesOfKeysAlone() {
        offer(RangeDescriptor.META_ID, 1, "", "", 1, 2, 3);
        offer(2, 1, "", "", 1, 2, 3);

        directory.offer(new Route(directory.metaGroup().range(), 2, 5), 0);

        assertThat(directory.at(Key.EMPTY).id()).isEqualTo(2);
    }

    @Test
    void lateNewsOfAMergedRangeIsIgnored() {
        offer(2, 2, "", "m", 1, 2, 3);
        offer(3, 2, "m", "", 4, 5, 6);
        offer(2, 9, "", "", 1, 2, 3);

        offer(3, 8, "m", "", 4, 5, 6);

        assertThat(spans()).containsExactly("[, )");
        assertThat(directory.get(3)).isNull();
        assertThat(directory.holdings(4).rangeIds()).isEmpty();
        assertThat(directory.holdings(4).digest()).isZero();
        assertThat(directory.holdings(1).digest()).isEqualTo(Holdings.digestOf(2));
    }

    @Test
    void aDeposedLeadersReportDoesNotTakeTheLeaseBack() {
        offer(2, 1, "", "", 1, 2, 3);
        Route old = directory.route(Key.EMPTY);
        directory.offer(new Route(old.range(), 2, 5), 0);

        directory.offer(old, 0);

        assertThat(directory.route(Key.EMPTY).leader()).isEqualTo(2);
        assertThat(directory.holdings(1).leases()).isZero();
    }
}
