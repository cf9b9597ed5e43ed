package io.stillframe.raft;

import static io.stillframe.protocol.RangeDescriptor.NO_NODE;

import io.stillframe.environment.Knob;
import io.stillframe.raft.RaftMessage.Ballot;
import io.stillframe.raft.RaftMessage.VoteReply;
import io.stillframe.raft.RaftMessage.VoteRequest;
import io.stillframe.raft.RaftMessage.Weight;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one member of a group votes, and when it stands.
 *
 * <p>A pre-vote comes first, so that a member which was cut off disturbs no leader. Nobody votes while bound to a
 * {@link StickyLeader}, which is what makes leases safe. A member without data still votes. It stands only if its log
 * is the longest and so keeps the others from being elected, and then leads just until one of them has that log. When a
 * node dies, thousands of groups elect at once and the slowest sets the outage, so equal candidates settle a tie by id
 * and not by another random wait. See {@code journal/raft-core.md}.
 */
final class Elections {
    private static final Knob FIRST_STAND = Knob.time("first stand", Duration.ofMillis(30));
    private static final Knob ELECTION = Knob.time("election", Duration.ofMillis(100));
    private static final Knob EXPECT_LEADER = Knob.time("wait for a leader", Duration.ofMillis(400));
    private static final int BACKOFF_DOUBLINGS_MAX = 3;

    /** A member without data takes this many refusals, with no leader in between, to mean that its log is needed. */
    private static final int HOLLOW_REFUSALS_MAX = 8;

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private final Promises promises;
    private final StickyLeader stickyLeader;

    private @Nullable Campaign campaign;
    private long standAtNanos;
    private int lostElections;
    private int hollowRefusals;
    private int imposer = NO_NODE;
    private long imposedTerm;

    Elections(Raft raft, RaftLog log, RaftHost host, Promises promises, StickyLeader stickyLeader) {
        this.raft = raft;
        this.log = log;
        this.host = host;
        this.promises = promises;
        this.stickyLeader = stickyLeader;
        this.standAtNanos = host.nanoTime() + host.valueOf(ELECTION) + host.random(host.valueOf(EXPECT_LEADER));
    }

    void expectLeader() {
        standAtNanos = host.nanoTime() + host.valueOf(EXPECT_LEADER) + host.random(host.valueOf(ELECTION));
    }

    /** The leader is gone, and the wait for its promise has already taken long enough. */
    void standSoon() {
        standAtNanos = host.nanoTime() + host.random(host.valueOf(FIRST_STAND));
    }

    void delay(Duration time) {
        standAtNanos += time.toNanos();
    }

    void endCampaign() {
        campaign = null;
    }

    void resetBackoff() {
        lostElections = 0;
        hollowRefusals = 0;
    }

    void tick() {
        if (host.nanoTime() - standAtNanos >= 0 && host.mayCampaign()) {
            onElectionTimeout();
        }
    }

    void onVoteRequest(int from, VoteRequest request) {
        Leadership leadership = raft.leadership();
        if (leadership != null) {
            leadership.probe(from);
            return;
        }
        if (request.ballot() == Ballot.HANDOVER) {
            stickyLeader.onHandover(request.term());
        }
        if (stickyLeader.binds()) {
            raft.doubtLeader();
            return;
        }
        // A learner without a log may be a returning member whose earlier log is gone. One that has a log must vote,
        // even while it is copied again: it may have been promoted without hearing of it.
        boolean mayHaveLostLog =
                log.lastIndex() == 0 && !host.appliedMembership().isVoter(host.self());
        if (!promises.mayVote() || mayHaveLostLog) {
            return;
        }
        boolean winsTie = winsTieWith(from, request);
        if (isRival(request) && (winsTie || Ballots.compareLogs(request, log) < 0)) {
            // The rival may still have been bound when it was asked, and now shows that it is free.
            host.send(from, requestFor(request.term(), Ballot.PRE_VOTE));
        }
        if (winsTie) {
            return;
        }
        if (request.ballot() != Ballot.PRE_VOTE) {
            raft.adoptTerm(request.term());
        }
        VoteReply reply = host.hasData()
                ? Ballots.cast(log, from, request).withWeight(weight())
                : Ballots.castWithoutData(log, from, request, weight());
        if (reply.granted()) {
            raft.follow(NO_NODE);
            standAtNanos = host.nanoTime() + host.valueOf(ELECTION) + electionTimeout();
        } else if (reply.weight() == Weight.HOLLOW) {
            hollowRefusals++;
        }
        host.sendWhenDurable(from, withAlibi(reply));
        host.wake();
    }

    private Weight weight() {
        return raft.isLogInDoubt() ? Weight.IN_DOUBT : Weight.SURE;
    }

    private VoteReply withAlibi(VoteReply reply) {
        return raft.isLogInDoubt() ? reply.withAlibi(host.alibi()) : reply;
    }

    /** Of two that stand at once with equal logs, the lower id goes on, so that they do not split the vote. */
    private boolean winsTieWith(int rival, VoteRequest request) {
        return isRival(request)
                && Ballots.compareLogs(request, log) == 0
                && host.self() < rival
                && lostElections < BACKOFF_DOUBLINGS_MAX;
    }

    private boolean isRival(VoteRequest request) {
        return campaign != null
                && campaign.ballot == Ballot.PRE_VOTE
                && request.ballot() == Ballot.PRE_VOTE
                && request.term() == campaign.term;
    }

    void onVoteReply(int from, VoteReply reply) {
        if (!reply.granted()) {
            raft.adoptTerm(reply.term());
        }
        if (campaign != null && host.steadyNanos() - campaign.startNanos > Raft.CAMPAIGN_MAX.toNanos()) {
            endCampaign();
        }
        if (campaign != null && campaign.count(from, reply)) {
            if (campaign.ballot == Ballot.PRE_VOTE) {
                stand(Ballot.VOTE);
            } else {
                raft.lead();
            }
        }
    }

    void onTakeOver(int from, long term) {
        if (term == log.term() && raft.leadership() == null && mayStand()) {
            stickyLeader.release();
            stand(Ballot.HANDOVER);
            imposer = host.wantsToLead() && !host.prefersAnotherLeader() ? NO_NODE : from;
            imposedTerm = log.term();
        }
    }

    int imposedBy() {
        return imposedTerm == log.term() ? imposer : NO_NODE;
    }

    private void onElectionTimeout() {
        // A node that would rather not lead still stands in the end, since its log may be the only complete one.
        boolean willing = host.wantsToLead() || lostElections >= BACKOFF_DOUBLINGS_MAX;
        if (!mayStand() || !raft.reachesMajority()) {
            raft.follow(NO_NODE);
            expectLeader();
        } else if (willing) {
            stand(Ballot.PRE_VOTE);
            lostElections++;
        } else {
            raft.resign();
            lostElections++;
        }
    }

    private boolean mayStand() {
        boolean fit = host.hasData() || hollowRefusals >= HOLLOW_REFUSALS_MAX;
        return fit && raft.loggedMembers().isVoter(host.self()) && promises.mayVote();
    }

    private void stand(Ballot ballot) {
        raft.follow(NO_NODE);
        raft.adoptLoggedMembers();
        long term = log.term() + 1;
        Campaign round = new Campaign(term, ballot, host.steadyNanos(), raft.members(), host::isLost);
        campaign = round;
        standAtNanos = host.nanoTime() + electionTimeout();
        if (ballot != Ballot.PRE_VOTE) {
            log.saveVote(term, host.self());
            standAtNanos += host.valueOf(EXPECT_LEADER);
        }
        VoteRequest request = requestFor(term, ballot);
        host.whenDurable(() -> {
            if (campaign == round) {
                raft.sendToVoters(request);
                onVoteReply(host.self(), withAlibi(new VoteReply(term, ballot, true).withWeight(weight())));
            }
        });
        host.wake();
    }

    private VoteRequest requestFor(long term, Ballot ballot) {
        return new VoteRequest(term, ballot, log.lastIndex(), log.termAt(log.lastIndex()));
    }

    private long electionTimeout() {
        long timeout = host.valueOf(ELECTION) << Math.min(lostElections, BACKOFF_DOUBLINGS_MAX);
        return timeout + host.random(timeout);
    }
}
