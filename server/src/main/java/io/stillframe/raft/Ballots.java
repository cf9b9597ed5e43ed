package io.stillframe.raft;

import static io.stillframe.protocol.RangeDescriptor.NO_NODE;

import io.stillframe.raft.RaftMessage.Ballot;
import io.stillframe.raft.RaftMessage.VoteReply;
import io.stillframe.raft.RaftMessage.VoteRequest;
import io.stillframe.raft.RaftMessage.Weight;

/** The rules for giving a vote, which need only a log. A node that has no replica yet can follow them too. */
public final class Ballots {
    private Ballots() {}

    /** Decides a request and saves the vote. The reply may be sent once the log is durable. */
    public static VoteReply cast(RaftLog log, int candidate, VoteRequest request) {
        boolean preVote = request.ballot() == Ballot.PRE_VOTE;
        if (!preVote && request.term() > log.term()) {
            log.saveVote(request.term(), NO_NODE);
        }
        boolean granted = compareLogs(request, log) >= 0 && isFree(log, candidate, request);
        if (granted && !preVote) {
            log.saveVote(request.term(), candidate);
        }
        return new VoteReply(granted ? request.term() : log.term(), request.ballot(), granted);
    }

    /** The same for a voter without data, which cannot serve however long its log is, and says so if it refuses. */
    public static VoteReply castWithoutData(RaftLog log, int candidate, VoteRequest request, Weight weight) {
        VoteReply reply = cast(log, candidate, request);
        return reply.withWeight(!reply.granted() && isFree(log, candidate, request) ? Weight.HOLLOW : weight);
    }

    /** Whether the vote that is asked for has not gone to anyone else, and is not for a term that is over. */
    private static boolean isFree(RaftLog log, int candidate, VoteRequest request) {
        if (request.ballot() == Ballot.PRE_VOTE) {
            return request.term() > log.term();
        }
        return request.term() == log.term() && (log.votedFor() == NO_NODE || log.votedFor() == candidate);
    }

    /** Positive if the candidate's log is further on than this one, and 0 if they end alike. */
    static int compareLogs(VoteRequest request, RaftLog log) {
        int byTerm = Long.compare(request.lastTerm(), log.termAt(log.lastIndex()));
        return byTerm != 0 ? byTerm : Long.compare(request.lastIndex(), log.lastIndex());
    }
}
