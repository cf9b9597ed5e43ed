package io.stillframe.range.olddisk;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Alibi;
import io.stillframe.raft.Membership;
import io.stillframe.raft.Raft;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one restarted replica out of its group until it is safe to let it in. If the machine shows the disk to be
 * current, a majority's word that it saw no more is enough. On a disk in doubt, any voter may be the only other holder
 * of a write that this replica has forgotten, so it takes one of two things ({@code journal/reboots.md}):
 *
 * <ul>
 *   <li>The word of every voter, but for those that are lost or that this node had shut out.
 *   <li>A leader that holds its lease without this replica, once every election that could count a forgotten vote is
 *       over. That leader has every write, and no later one exists.
 * </ul>
 *
 * <p>A replica that is its range's only voter may stem from the days when the cluster had one node. It needs the word of
 * every other node that can be found.
 *
 * <p>A peer that crashed may have forgotten, so either way the log stays in doubt until it has caught up.
 */
public final class Probation {
    private final Vouching node;
    private final long rangeId;
    private final Raft raft;
    private final boolean inDoubt;
    private final boolean blankLog;
    private @Nullable RangeDescriptor newer;
    private boolean leaderConfirmed;
    private boolean over;

    Probation(Vouching node, long rangeId, Raft raft, boolean inDoubt, boolean blankLog) {
        this.node = node;
        this.rangeId = rangeId;
        this.raft = raft;
        this.inDoubt = inDoubt;
        this.blankLog = blankLog;
    }

    /** Whether the replica may take part. Once true, it stays so. */
    public boolean isOver() {
        return over;
    }

    /** The same, after a fresh look at what the peers have said. */
    public boolean review() {
        if (!over) {
            over = inDoubt ? (hasEveryWord() || mayRejoin()) && node.leapOnce() : isVouchedForByMajority();
        }
        return over;
    }

    /** Stops a waiting replica from waiting for voters that have since been replaced. */
    public void onDescriptor(RangeDescriptor own, RangeDescriptor heard) {
        RangeDescriptor known = newer == null ? own : newer;
        if (!over && heard.id() == rangeId && heard.generation() > known.generation()) {
            newer = heard;
            heard.voters().forEach(node::track);
        }
    }

    /** Whether to ask a leader to confirm that it holds its lease without this replica. */
    public boolean wantsLeadersWord() {
        return inDoubt && !leaderConfirmed && node.mayAskLeaders();
    }

    public void onLeaderConfirmed(long term) {
        if (!over) {
            raft.adoptTerm(term);
            leaderConfirmed = true;
        }
    }

    public @Nullable Alibi alibi() {
        return node.lockouts.alibi(rangeId, blankLog);
    }

    boolean isSettled() {
        return review() && !raft.isLogInDoubt();
    }

    /** Whether it holds all that it ever acknowledged, even if the disk was old. */
    boolean isBeyondDoubt() {
        return !inDoubt || isSettled();
    }

    /** Whether the range has a majority among these nodes, without this one. */
    boolean canBeSparedBy(List<Integer> present) {
        return isMajority(voters(), voter -> voter != node.self && present.contains(voter));
    }

    /** The voters without whose word this replica stays out, or else without whose votes it cannot help elect. */
    List<Integer> blockers() {
        if (!isOver()) {
            return inDoubt ? awaited() : List.of();
        }
        boolean stuck = raft.isLogInDoubt() && raft.leader() == RangeDescriptor.NO_NODE;
        return stuck ? neededToElect(raft.members().voters()) : List.of();
    }

    /**
     * The candidate counts the votes, and may not know who is lost. So while all the others are there and still elect
     * nobody, the lost are asked for again.
     */
    private List<Integer> neededToElect(List<Integer> voters) {
        List<Integer> needed = needed(voters, node::isLost);
        boolean allAreThere = node.lockouts.present().containsAll(needed)
                && isMajority(voters, voter -> voter == node.self || needed.contains(voter));
        return allAreThere ? needed(voters, _ -> false) : needed;
    }

    /** The voters that it still needs to hear from, of which its own log may not know. */
    List<Integer> wantedPeers() {
        return over ? List.of() : voters();
    }

    private boolean hasEveryWord() {
        if (standsAlone()) {
            if (node.allNodes().isEmpty()) {
                return false;
            }
            node.allNodes().forEach(node::track);
        }
        return awaited().isEmpty();
    }

    boolean standsAlone() {
        return voters().equals(List.of(node.self));
    }

    private List<Integer> awaited() {
        return needed(standsAlone() ? node.allNodes() : voters(), node::isLost).stream()
                .filter(voter -> !node.check.isFollowedBy(voter))
                .toList();
    }

    private List<Integer> needed(List<Integer> voters, IntPredicate isLost) {
        List<Integer> others = voters.stream()
                .filter(voter -> voter != node.self && !isLost.test(voter))
                .toList();
        Alibi alibi = alibi();
        List<Integer> insiders = alibi == null
                ? others
                : others.stream().filter(alibi.insiders()::contains).toList();
        return alibi != null && alibi.confirmed().containsAll(insiders) ? insiders : others;
    }

    /** A majority besides this node must know of this run, or a twin of its directory could find one that does not. */
    private boolean mayRejoin() {
        return leaderConfirmed && isMajority(voters(), voter -> voter != node.self && node.check.isFollowedBy(voter));
    }

    private boolean isVouchedForByMajority() {
        return isMajority(voters(), voter -> voter == node.self || node.check.hasSeenNoMore(voter));
    }

    private List<Integer> voters() {
        return newer == null ? raft.members().voters() : newer.voters();
    }

    private static boolean isMajority(List<Integer> voters, IntPredicate agrees) {
        return voters.stream().filter(agrees::test).count() >= new Membership(voters, List.of()).majority();
    }
}
