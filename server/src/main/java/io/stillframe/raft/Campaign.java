package io.stillframe.raft;

import io.stillframe.raft.RaftMessage.Ballot;
import io.stillframe.raft.RaftMessage.VoteReply;
import java.util.HashSet;
import java.util.Set;

/** One round of asking for votes. */
final class Campaign {
    final long term;
    final Ballot ballot;

    private final Membership members;
    private final Set<Integer> votes = new HashSet<>();
    private final Set<Integer> sureVotes = new HashSet<>();

    Campaign(long term, Ballot ballot, Membership members) {
        this.term = term;
        this.ballot = ballot;
        this.members = members;
    }

    /**
     * Counts a reply, and returns whether the round is won. A vote from a log in doubt proves nothing by itself, so it
     * helps only if everyone agrees: then so does whoever else has the entries that it lost.
     */
    boolean count(int voter, VoteReply reply) {
        if (reply.granted() && reply.term() == term && reply.ballot() == ballot && members.isVoter(voter)) {
            votes.add(voter);
            if (!reply.logInDoubt()) {
                sureVotes.add(voter);
            }
        }
        return sureVotes.size() >= members.majority()
                || votes.size() == members.voters().size();
    }
}
