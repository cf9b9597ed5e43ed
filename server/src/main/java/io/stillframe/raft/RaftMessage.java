package io.stillframe.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the members of a group say to each other. Any message may be lost, repeated or late. */
public sealed interface RaftMessage {
    long term();

    /** Entries that follow {@code previousIndex}. With none, it probes the follower and tells it the commit index. */
    record Append(long term, long previousIndex, long previousTerm, long commit, List<Entry> entries)
            implements RaftMessage {}

    /** A follower's answer to an {@link Append}. */
    sealed interface AppendReply extends RaftMessage {
        /** The epoch of the follower's promise to the leader when it answered, or {@link Promises#NO_EPOCH}. */
        long epoch();
    }

    /** The follower's log durably equals the leader's up to {@code match}. */
    record Appended(long term, long epoch, long match, long commit, long applied) implements AppendReply {}

    /** The follower's log differs at {@code previousIndex}. The leader should go on after {@code hint}. */
    record Rejected(long term, long epoch, long previousIndex, long hint) implements AppendReply {}

    /** The follower has no data to apply entries to. */
    record NeedsCopy(long term, long epoch) implements AppendReply {}

    record VoteRequest(long term, Ballot ballot, long lastIndex, long lastTerm) implements RaftMessage {}

    /** What a voter's answer is worth. The order is part of the protocol. */
    enum Weight {
        SURE,
        /** The voter's log may lack entries that it once acknowledged. */
        IN_DOUBT,
        /** The voter refuses only because its log is further on, but it has no data and so cannot serve. */
        HOLLOW
    }

    /**
     * A granted pre-vote carries the term asked for; any other reply carries the voter's own.
     *
     * @param alibi may come with a vote in doubt
     */
    record VoteReply(
            long term,
            Ballot ballot,
            boolean granted,
            Weight weight,
            @Nullable Alibi alibi) implements RaftMessage {
        public VoteReply(long term, Ballot ballot, boolean granted) {
            this(term, ballot, granted, Weight.SURE, null);
        }

        public VoteReply withWeight(Weight other) {
            return new VoteReply(term, ballot, granted, other, alibi);
        }

        public VoteReply withAlibi(@Nullable Alibi other) {
            return new VoteReply(term, ballot, granted, weight, weight == Weight.IN_DOUBT ? other : null);
        }
    }

    /** The leader has given up its lease for good, and asks the receiver to stand at once. */
    record TakeOver(long term) implements RaftMessage {}

    /** Asks a node that was the leader in this term whether it still is. */
    record LeaderCheck(long term) implements RaftMessage {}

    /** The sender does not lead in this term or an earlier one, and never will. */
    record Resigned(long term) implements RaftMessage {}

    enum Ballot {
        /** Asks whether a vote would be given, and changes no term. */
        PRE_VOTE,
        VOTE,
        /** A vote that the last leader asked for, so promises to that leader do not stand in its way. */
        HANDOVER
    }
}
