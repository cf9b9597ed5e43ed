package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void twoRemovalsOfTheOneSurplusVoterRemoveOnlyOne() {
        cluster.addVoter("k", 4);

        cluster.change("k", new RangeChange.RemoveReplica(2, 3));
        assertThatThrownBy(() -> cluster.change("k", new RangeChange.RemoveReplica(3, 3)))
                .hasMessageContaining("too few voters");

        assertThat(cluster.descriptor("k").voters()).containsExactly(1, 3, 4);
    }

    @Test
    void theFloorOnVotersLetsALearnerGoButNotOneThatHasTakenAVotersPlace() {
        cluster.cutOff(5);
        cluster.change("k", new RangeChange.AddReplica(5));
        cluster.change("k", new RangeChange.RemoveReplica(5, 5));
        assertThat(cluster.descriptor("k").learners()).isEmpty();

        cluster.addVoter("k", 4);
        cluster.change("k", new RangeChange.RemoveReplica(2, 3));
        assertThatThrownBy(() -> cluster.change("k", new RangeChange.RemoveReplica(4, 3)))
                .hasMessageContaining("too few voters");
    }

    @Test
    void aVoterThatMissedItsPromotionAndIsBeingCopiedAgainStillVotes() {
        cluster.put("k", "v");
        cluster.lose((to, message) -> to == 4 && changesMembers(message));
        cluster.addVoter("k", 4);
        cluster.run(100);
        cluster.cutOff(1);
        cluster.node(4).ranges.discardData(2);

        assertThat(cluster.node(4).ranges.route(Key.of("k")).range().learners()).containsExactly(4);
        assertThat(cluster.get("k")).isEqualTo("v");
    }

    private static boolean changesMembers(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft raft
                && raft.message() instanceof RaftMessage.Append append
                && append.entries().stream().anyMatch(entry -> entry.kind() == Entry.Kind.MEMBERSHIP);
    }
}
