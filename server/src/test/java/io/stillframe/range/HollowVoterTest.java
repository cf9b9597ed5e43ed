package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import org.junit.jupiter.api.Test;

/** Node 1 leads and is lost. Node 2 has the longest log but no data, and no majority can be had without its vote. */
class HollowVoterTest {
    private static final long RANGE = 2;

    private final TestCluster cluster = new TestCluster();

    @Test
    void aWriteThatOnlyItsLogHoldsIsKept() {
        sendEntriesOnlyToNode2();
        cluster.put("k", "v");

        loseLeaderAndDataOfNode2();

        assertThat(cluster.get("k")).isEqualTo("v");
        cluster.put("k", "later");
    }

    @Test
    void twoWholeVotersOfFourGetALeader() {
        cluster.addVoter("k", 4);
        cluster.put("k", "v");
        sendEntriesOnlyToNode2();
        cluster.send(cluster.node(1), cluster.attempt(Step.delete(Key.of("other"))));

        loseLeaderAndDataOfNode2();

        assertThat(cluster.get("k")).isEqualTo("v");
        cluster.put("k", "later");
    }

    @Test
    void aChangeOfMembersThatOnlyItsLogHoldsIsKept() {
        cluster.addVoter("k", 4);
        cluster.put("k", "v");
        cluster.lose((to, message) -> hasEntries(message) ? to != 2 : to == 1 && isAcknowledgement(message));
        cluster.startChange("k", new RangeChange.RemoveReplica(4, 3));

        loseLeaderAndDataOfNode2();

        assertThat(cluster.get("k")).isEqualTo("v");
        assertThat(cluster.descriptor("k").voters()).containsExactly(1, 2, 3);
    }

    private void sendEntriesOnlyToNode2() {
        cluster.lose((to, message) -> to != 2 && hasEntries(message));
    }

    private void loseLeaderAndDataOfNode2() {
        cluster.run(100);
        cluster.cutOff(1);
        cluster.node(2).ranges.discardData(RANGE);
        cluster.lose((_, _) -> false);
    }

    private static boolean hasEntries(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft(long _, RaftMessage.Append append)
                && !append.entries().isEmpty();
    }

    private static boolean isAcknowledgement(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft(long _, RaftMessage.Appended _);
    }
}
