package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.state.LogCommand;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node 1 commits a change with node 2, which never hears that it did. It then begins to copy the changed range to node 3,
 * and is lost. Node 2 is elected, needs node 3 to commit anything, and can offer it only the state before the change.
 */
class CommitProofTest {
    private static final long RANGE = 2;

    private final TestCluster cluster = new TestCluster();
    private long changeIndex = Long.MAX_VALUE;

    @BeforeEach
    void write() {
        cluster.put("a", "left");
        cluster.put("z", "right");
        // Until these are compared, a copy would be of the state before them.
        cluster.run(2000);
    }

    @Test
    void aHalfCopiedVoterProvesASplit() {
        loseLeaderDuringCopyAfter(cluster.splitAt("m"), entry -> entry.kind() == Entry.Kind.CONTROL);
        assertEveryKeyIsServed();
    }

    @Test
    void aHalfCopiedVoterProvesAMerge() {
        cluster.change("a", cluster.splitAt("m"));
        cluster.run(5000);
        loseLeaderDuringCopyAfter(
                new RangeChange.Merge(Key.of("m")),
                entry -> entry.kind() == Entry.Kind.CONTROL
                        && LogCommand.decode(entry.payload()) instanceof LogCommand.Merge);
        assertEveryKeyIsServed();
    }

    @Test
    void aHalfCopiedVoterProvesAChangeOfMembers() {
        cluster.cutOff(4);
        loseLeaderDuringCopyAfter(new RangeChange.AddReplica(4), entry -> entry.kind() == Entry.Kind.MEMBERSHIP);
        assertEveryKeyIsServed();
    }

    private void loseLeaderDuringCopyAfter(RangeChange change, Predicate<Entry> isChange) {
        cluster.lose((to, message) -> isLost(to, message, isChange));
        cluster.change("a", change);
        cluster.run(100);
        // While node 2 is in reach, node 1 would wait to compare its state with it.
        cluster.separate(1, 2);
        // Beside any older keys, the copy would only be staged.
        cluster.node(3).ranges.discardData(RANGE);
        cluster.node(3).ranges.discardData(RANGE + 1);
        cluster.await("the copy to begin", () -> generationOn(3) == generationOn(1));
        assertThat(generationOn(2)).isLessThan(generationOn(3));

        cluster.cutOff(1);
        cluster.lose((_, _) -> false);
    }

    private boolean isLost(int to, PeerMessage message, Predicate<Entry> isChange) {
        if (message instanceof PeerMessage.ForRaft(long range, RaftMessage.Append append) && range == RANGE) {
            append.entries().stream().filter(isChange).forEach(entry -> changeIndex = entry.index());
            boolean hasChange = append.entries().stream().anyMatch(isChange);
            return to == 2 ? append.commit() >= changeIndex : hasChange;
        }
        boolean offersAnother = message instanceof PeerMessage.CopyOffer offer && offer.rangeId() != RANGE;
        return offersAnother || message instanceof PeerMessage.CopyStep;
    }

    private long generationOn(int node) {
        return cluster.node(node).ranges.route(Key.of("a")).range().generation();
    }

    private void assertEveryKeyIsServed() {
        assertThat(cluster.get("a")).isEqualTo("left");
        assertThat(cluster.get("z")).isEqualTo("right");
    }
}
