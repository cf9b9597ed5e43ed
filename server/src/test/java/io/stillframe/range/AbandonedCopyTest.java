package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.range.peer.PeerMessage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Node 4 accepts a copy that node 1 then gives up. It gets another well before 30 s of silence would make room. */
class AbandonedCopyTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void aSenderThatMeetsDamageMakesWayForASoundOne() {
        cluster.put("k", "v");
        cluster.node(1).store.flush();
        assertThat(cluster.node(1).storeDisk.damageSegment(cluster.simulator.random()))
                .isTrue();

        cluster.startChange("k", new RangeChange.AddReplica(4));

        awaitKeyOnNode4();
        assertThat(cluster.node(1).store.hasDamage()).isTrue();
    }

    @Test
    void aSenderThatMeetsDamageAlsoMakesWayForANodeThatIsDraining() {
        cluster.put("k", "v");
        cluster.node(1).store.flush();
        assertThat(cluster.node(1).storeDisk.damageSegment(cluster.simulator.random()))
                .isTrue();
        cluster.node(2).ranges.refuseLeases(true);
        cluster.node(3).ranges.refuseLeases(true);
        cluster.run(2_000);

        cluster.startChange("k", new RangeChange.AddReplica(4));

        awaitKeyOnNode4();
    }

    @Test
    void aSenderWhosePartsWereLostStartsAfresh() {
        cluster.put("k", "v");
        AtomicBoolean sent = new AtomicBoolean();
        cluster.lose((_, message) -> {
            sent.compareAndSet(false, message instanceof PeerMessage.CopyStep);
            return message instanceof PeerMessage.CopyStep;
        });
        cluster.startChange("k", new RangeChange.AddReplica(4));
        cluster.await("a part", sent::get);
        cluster.run(21_000);

        cluster.heal();
        cluster.run(3_000);

        assertThat(cluster.node(4).store.latest(Key.of("k")).isLive()).isTrue();
    }

    private void awaitKeyOnNode4() {
        cluster.await(
                "the key on node 4",
                () -> cluster.node(4).store.latest(Key.of("k")).isLive());
    }
}
