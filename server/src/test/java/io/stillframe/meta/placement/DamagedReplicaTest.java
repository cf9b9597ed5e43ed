package io.stillframe.meta.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedReplicaTest {
    private static final int DAMAGED = 2;

    /** Node 1 has every lease. It is relieved of them if it may keep none, and otherwise they are balanced. */
    @ParameterizedTest
    @ValueSource(longs = {0, Long.MAX_VALUE})
    void aDamagedReplicaIsGivenNoLease(long leasesKept) {
        ModelCluster cluster = new ModelCluster(3, 1, 30);
        List<Topology.Node> nodes = IntStream.rangeClosed(1, 3)
                .mapToObj(id -> new Topology.Node(id, "", true, false, true, id == 1 ? 0 : Long.MAX_VALUE, leasesKept))
                .toList();
        Topology topology =
                new Topology(nodes, range -> NodeTally.without(range.voters(), List.of(DAMAGED)), _ -> false);
        Policy policy = new Policy(3, 1 << 20, 1 << 17, Duration.ofHours(1), true);

        Move move = new Planner(cluster.directory)
                .round(topology, policy, 0)
                .plan(cluster.ranges().getFirst(), false);

        assertThat(move).isEqualTo(new Move.MoveLease(3));
    }
}
