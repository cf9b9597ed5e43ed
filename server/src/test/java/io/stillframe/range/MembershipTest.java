package io.stillframe.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Step;
import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftMessage;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.storage.MemoryDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MembershipTest {
    private static final long MIDDLE_RANGE = 3;

    private final TestCluster cluster = new TestCluster();

    /** Otherwise it would need a copy of the right half, which nobody could confirm with the third node gone. */
    @Test
    void aMemberThatHasYetToApplyASplitKeepsTheLeftHalfUntilItHasTheRight() {
        cluster.put("z", "before");
        cluster.addVoter("a", 4);
        cluster.lose((to, message) -> to == 3 && message instanceof PeerMessage.ForRange);
        cluster.change("a", cluster.splitAt("m"));

        CompletableFuture<?> removal = cluster.startChange("a", new RangeChange.RemoveReplica(3, 3));
        cluster.run(200);
        assertThat(removal).isNotDone();
        cluster.heal();
        cluster.await("the removal", removal::isDone);

        assertThat(removal).isCompleted();
        assertThat(cluster.node(3).ranges.route(Key.of("z")).range().span().start())
                .isEqualTo(Key.of("m"));
    }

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

    @Test
    void aNewLeaderLearnsWhatIsCommittedFromAVoterThatNeedsACopy() {
        cluster.addVoter("k", 4);
        cluster.lose((to, message) -> to != 4 && isBareAppend(message));
        cluster.put("k", "applied on nodes 1 and 4 only");
        cluster.run(100);
        cluster.cutOff(1);
        cluster.node(4).store.flush();
        cluster.restart(4);
        cluster.node(4).ranges.discardData(2);
        cluster.lose((_, _) -> false);

        assertThat(cluster.get("k")).isEqualTo("applied on nodes 1 and 4 only");
    }

    @Test
    void aNewLeaderLearnsThatASplitIsCommittedFromAVoterThatHasOnlyItsRightHalf() {
        cluster.put("k", "in the middle range");
        cluster.cutOff(3);
        cluster.change("k", cluster.splitAt("g"));
        cluster.node(3).ranges.discardData(2);
        cluster.heal();
        cluster.lose((to, message) -> to == 3 && isAbout(MIDDLE_RANGE, message));
        cluster.run(2000);

        cluster.lose((to, message) -> isAbout(MIDDLE_RANGE, message) && (to == 3 || isBareAppend(message)));
        cluster.change("k", cluster.splitAt("m"));
        cluster.put("z", "in the right range");
        cluster.cutOff(1);
        cluster.lose((_, _) -> false);

        assertThat(cluster.node(2).ranges.route(Key.of("z")).range().id()).isEqualTo(MIDDLE_RANGE);
        assertThat(cluster.get("k")).isEqualTo("in the middle range");
        assertThat(cluster.get("z")).isEqualTo("in the right range");
    }

    @Test
    void afterAPowerCutAVoterWithTheLongestLogButNoReplicaHoldsNoElectionUp() {
        cluster.put("k", "v");
        cluster.run(500);
        Request unacknowledged = cluster.attempt(Step.delete(Key.of("k")));
        cluster.cutOff(1);
        cluster.send(cluster.node(1), unacknowledged);
        cluster.run(100);
        for (int id = 1; id <= 3; id++) {
            cluster.node(id).store.flush();
            cluster.node(id).losePower();
        }
        cluster.node(1).storeDisk = new MemoryDisk();
        cluster.heal();

        for (int id = 1; id <= 3; id++) {
            cluster.node(id).start(List.of(), true);
        }

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    @Test
    void aReplicaThatCannotCatchUpAfterAPowerCutKeepsNoOtherRangeOffItsNode() {
        cluster.change("k", cluster.splitAt("m"));
        cluster.addVoter("a", 4);
        cluster.run(500);
        cluster.node(4).losePower();
        cluster.lose((to, message) -> to == 4 && isAbout(2, message));
        cluster.node(4).start(List.of(), true);

        cluster.addVoter("z", 4);

        assertThat(cluster.descriptor("z").voters()).contains(4);
    }

    @Test
    void aLearnerThatHeardFromAShortLivedLeaderHoldsNoElectionUp() {
        cluster.put("k", "v");
        cluster.cutOff(4);
        cluster.change("k", new RangeChange.AddReplica(4));
        cluster.run(100);
        cluster.heal();
        // The learner's promotion stays on node 1, which from then on needs its vote.
        cluster.lose((_, message) -> changesMembers(message));
        cluster.run(2000);

        // Node 2 is elected, and can reach only the learner with its first entry.
        cluster.cutOff(1);
        cluster.lose((to, message) -> message instanceof PeerMessage.ForRaft raft
                && switch (raft.message()) {
                    case RaftMessage.VoteRequest _ -> to == 2;
                    case RaftMessage.Append append ->
                        to == 3 && !append.entries().isEmpty();
                    default -> false;
                });
        cluster.run(3000);
        assertThat(cluster.node(2).ranges.route(Key.of("k")).leader()).isEqualTo(2);
        cluster.heal();
        cluster.cutOff(2);

        assertThat(cluster.get("k")).isEqualTo("v");
    }

    private static boolean isAbout(long rangeId, PeerMessage message) {
        return message instanceof PeerMessage.ForRange about && about.rangeId() == rangeId;
    }

    private static boolean isBareAppend(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft raft
                && raft.message() instanceof RaftMessage.Append append
                && append.entries().isEmpty();
    }

    private static boolean changesMembers(PeerMessage message) {
        return message instanceof PeerMessage.ForRaft raft
                && raft.message() instanceof RaftMessage.Append append
                && append.entries().stream().anyMatch(entry -> entry.kind() == Entry.Kind.MEMBERSHIP);
    }
}
