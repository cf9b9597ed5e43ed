package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.wal.WalOptions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only node 1 has applied a split. Node 3 has logged it without hearing that it is committed, and node 2 needs a copy. */
class UnappliedSplitTest {
    private static final long LEFT = 2;
    private static final long RIGHT = 3;

    private final TestCluster cluster = new TestCluster();

    @BeforeEach
    void split() {
        cluster.node(2).logOptions = new WalOptions(128 << 10, 16 << 10, 32 << 10, 1 << 20);
        cluster.restart(2);
        cluster.put("a", "left");
        cluster.put("z", "right");
        cluster.run(2_000);
        cluster.cutOff(2);
        cluster.node(2).ranges.discardData(LEFT);
        cluster.lose((_, message) -> {
            if (message instanceof PeerMessage.ForRaft(long _, RaftMessage.Append append)
                    && append.entries().stream().map(Entry::kind).anyMatch(Entry.Kind::changesGroup)) {
                cluster.lose((to, later) -> to == 3);
            }
            return false;
        });
        cluster.change("a", cluster.splitAt("m"));
        cluster.cutOff(3);
        cluster.run(10);
        cluster.heal();
        cluster.cutOff(3);
    }

    @Test
    void theRightHalfSurvivesTheLossOfItsOnlyReplica() {
        List<Request.Attempt> later = Stream.generate(() -> cluster.attempt(Step.put(Key.of("b"), new byte[32 << 10])))
                .limit(10)
                .toList();
        cluster.lose((_, message) -> message instanceof PeerMessage.CopyOffer offer && offer.rangeId() == RIGHT);
        cluster.run(5_000);
        // If the left half has gone on, node 2 now drops the split from its log.
        for (Request write : later) {
            cluster.send(cluster.node(1), write);
            cluster.run(1_500);
            cluster.node(2).store.flush();
            cluster.restart(2);
        }

        cluster.heal();
        cluster.cutOff(1);

        assertThat(cluster.get("a")).isEqualTo("left");
        assertThat(cluster.get("z")).isEqualTo("right");
    }

    @Test
    void bothHalvesAreCopiedIfTheAbsentNodeNeverReturns() {
        cluster.run(5_000);

        cluster.put("b", "more");
        cluster.put("y", "more");

        assertThat(cluster.get("a")).isEqualTo("left");
        assertThat(cluster.get("z")).isEqualTo("right");
    }
}
