package io.stillframe.raft;

import static io.stillframe.protocol.RangeDescriptor.NO_NODE;
import static io.stillframe.runtime.Invariants.check;

import io.stillframe.raft.RaftMessage.Append;
import io.stillframe.raft.RaftMessage.AppendReply;
import io.stillframe.raft.RaftMessage.Appended;
import io.stillframe.raft.RaftMessage.LeaderCheck;
import io.stillframe.raft.RaftMessage.NeedsCopy;
import io.stillframe.raft.RaftMessage.Rejected;
import io.stillframe.raft.RaftMessage.Resigned;
import io.stillframe.raft.RaftMessage.TakeOver;
import io.stillframe.raft.RaftMessage.VoteReply;
import io.stillframe.raft.RaftMessage.VoteRequest;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group: its term, its log and whom it follows. Voting and standing are in {@link Elections}, and
 * leading is in {@link Leadership}.
 *
 * <p>A group has no heartbeat. A follower trusts its leader for as long as its node's promise to the leader's node
 * lasts, so the host must call {@link #tick()} again whenever a promise to or from a member begins or ends. See
 * {@code journal/raft-core.md}.
 */
public final class Raft {
    /** The term of a new group. Elections start above it, so only {@link #leadFirstTerm()} can lead in it. */
    public static final long FIRST_TERM = 1;

    /** No vote is counted later than this after it was asked for, so a node can outwait those that it has forgotten. */
    public static final Duration CAMPAIGN_MAX = Duration.ofSeconds(2);

    private final RaftLog log;
    private final RaftHost host;
    private final Promises promises;
    private final StickyLeader stickyLeader;
    private final Elections elections;

    private Membership members;
    private long commit;
    private int leader = NO_NODE;
    private @Nullable Leadership leadership;
    private boolean logInDoubt;

    /** The newest entry that is not plain data. Followers hear at once that it is committed, and save that. */
    private long urgentIndex;

    /** If the host has data, the log must hold the applied entry, at least as its base. */
    public Raft(RaftLog log, RaftHost host, Promises promises) {
        this.log = log;
        this.host = host;
        this.promises = promises;
        this.stickyLeader = new StickyLeader(host, promises);
        this.members = latestMembers();
        this.commit = Math.max(host.appliedIndex(), log.savedCommit());
        this.urgentIndex = log.lastIndex();
        this.elections = new Elections(this, log, host, promises, stickyLeader);
    }

    public long term() {
        return log.term();
    }

    public long commit() {
        return commit;
    }

    /** The node believed to lead, or {@code NO_NODE}. */
    public int leader() {
        return leader;
    }

    /** The members in the newest entry, committed or not. */
    public Membership members() {
        return members;
    }

    /** Null unless this node leads. */
    public @Nullable Leadership leadership() {
        return leadership;
    }

    /** The leader that handed this term over although this node did not want to lead, or {@code NO_NODE}. */
    public int imposedBy() {
        return elections.imposedBy();
    }

    /** Leads a new group without an election. The host must ensure that only one node ever does this, once. */
    public void leadFirstTerm() {
        check(log.term() == FIRST_TERM, "only a new group is led without an election");
        lead();
    }

    /** Says that the log may be an old copy. That lasts until it has caught up with a leader, or is elected. */
    public void doubtLog() {
        logInDoubt = true;
    }

    public boolean isLogInDoubt() {
        return logInDoubt;
    }

    /** Gives a leader that is about to appear time to do so. */
    public void expectLeader() {
        elections.expectLeader();
    }

    /** Makes a follower find out whether its leader still leads, as after that node's restart. */
    public void doubtLeader() {
        stickyLeader.doubt();
        host.wake();
    }

    /** Asks the leader for a copy, though this follower has data and goes on taking entries. */
    public void askForCopy() {
        if (leader != NO_NODE && leadership == null) {
            host.sendWhenDurable(leader, new NeedsCopy(log.term(), Promises.NO_EPOCH));
        }
    }

    /** The host has replaced its state with a copy, and has made the log agree with it. */
    public void onCopyInstalled() {
        // A deposed leader may not have heard of its successor yet, and its log is no longer the one that it led.
        if (leadership != null) {
            resign();
        }
        elections.endCampaign();
        commit = Math.max(commit, host.appliedIndex());
        members = latestMembers();
        expectLeader();
        host.wake();
    }

    /**
     * The host has known by other means, since the given term, that the entry at this index is committed. A leader
     * takes that in once it is sure that no later term committed it, since a leader between the two could lack it.
     */
    public void onProvenCommitted(long index, long knownSinceTerm) {
        if (leadership == null) {
            return;
        }
        if (leadership.term() > knownSinceTerm) {
            commitThrough(index);
        } else {
            leadership.hearOfCommit(index);
        }
        host.wake();
    }

    /** Tells the leader how much is committed, when its copy is too old to replace what was applied here. */
    public void reportCommit() {
        if (leader != NO_NODE && leadership == null) {
            long known = Math.max(commit, log.baseIndex());
            host.sendWhenDurable(leader, new Appended(log.term(), Promises.NO_EPOCH, 0, known, host.appliedIndex()));
        }
    }

    /** Stops leading or standing, and frees the followers to elect another. */
    public void resign() {
        follow(NO_NODE);
        expectLeader();
        sendToVoters(new Resigned(log.term()));
    }

    /** Resigns, and lets that much more time pass before it stands again. */
    public void standAside(Duration time) {
        resign();
        elections.delay(time);
    }

    /** Sends what proposals and replies since the last call have made due. */
    public void flush() {
        if (leadership != null) {
            leadership.flush();
        }
    }

    /** Acts on the passing of time. Returns false if the group is idle, and needs no tick until it is woken. */
    public boolean tick() {
        if (leadership != null) {
            return leadership.tick();
        }
        if (stickyLeader.binds()) {
            return stickyLeader.tick();
        }
        if (leader != NO_NODE) {
            follow(NO_NODE);
            elections.standSoon();
        }
        elections.tick();
        return true;
    }

    public void receive(int from, RaftMessage message) {
        switch (message) {
            case Append append -> onAppend(from, append);
            case AppendReply reply -> onAppendReply(from, reply);
            case VoteRequest request -> elections.onVoteRequest(from, request);
            case VoteReply reply -> elections.onVoteReply(from, reply);
            case TakeOver(long term) -> elections.onTakeOver(from, term);
            case LeaderCheck(long term) -> onLeaderCheck(from, term);
            case Resigned(long term) -> {
                stickyLeader.onResigned(from, term);
                host.wake();
            }
        }
    }

    private void onAppend(int from, Append append) {
        if (append.term() < log.term()) {
            host.send(from, new Rejected(log.term(), Promises.NO_EPOCH, 0, 0));
            return;
        }
        adoptTerm(append.term());
        check(leadership == null, "a term has one leader");
        follow(from);
        elections.resetBackoff();
        long epoch = stickyLeader.pledge(from, append.term());
        if (epoch == Promises.NO_EPOCH) {
            host.wake();
        }
        host.sendWhenDurable(from, host.hasData() ? accept(append, epoch) : new NeedsCopy(log.term(), epoch));
    }

    private AppendReply accept(Append append, long epoch) {
        long previous = append.previousIndex();
        if (previous > log.lastIndex()) {
            return new Rejected(log.term(), epoch, previous, log.lastIndex());
        }
        if (previous > commit && log.termAt(previous) != append.previousTerm()) {
            return new Rejected(log.term(), epoch, previous, commit);
        }
        for (int i = 0; i < append.entries().size(); i++) {
            Entry entry = append.entries().get(i);
            long index = entry.index();
            if (index > commit && (index > log.lastIndex() || log.termAt(index) != entry.term())) {
                if (removesSelf(entry)) {
                    // Only a member that was later added again is sent its own removal. It must start afresh.
                    return new NeedsCopy(log.term(), epoch);
                }
                append(entry);
            }
        }
        long match = Math.max(commit, previous + append.entries().size());
        commitThrough(Math.min(append.commit(), match));
        if (logInDoubt && commit >= append.commit() && log.termAt(commit) == append.term()) {
            // Not before the entries are on disk, since the host may then record that this disk is sound.
            host.whenDurable(() -> logInDoubt = false);
        }
        return new Appended(log.term(), epoch, match, commit, host.appliedIndex());
    }

    private boolean removesSelf(Entry entry) {
        return entry.kind() == Entry.Kind.MEMBERSHIP
                && !Membership.decode(entry.payload()).contains(host.self());
    }

    private void onAppendReply(int from, AppendReply reply) {
        adoptTerm(reply.term());
        if (leadership != null && reply.term() == log.term()) {
            leadership.onReply(from, reply);
        }
    }

    private void onLeaderCheck(int from, long term) {
        if (leadership == null) {
            host.send(from, new Resigned(term));
        } else if (members.contains(from)) {
            leadership.probe(from);
        }
    }

    void lead() {
        check(log.term() == FIRST_TERM || log.votedFor() == host.self(), "a leader has voted for itself in its term");
        elections.endCampaign();
        logInDoubt = false;
        elections.resetBackoff();
        leader = host.self();
        leadership = new Leadership(this, log, host, promises);
        leadership.propose(Entry.Kind.EMPTY, new byte[0]);
        host.onLeadershipChanged();
    }

    /** Moves on to a term that is known to have begun. */
    public void adoptTerm(long term) {
        if (term > log.term()) {
            boolean led = leadership != null;
            follow(NO_NODE);
            log.saveVote(term, NO_NODE);
            if (led) {
                resign();
            }
            doubtLeader();
        }
    }

    void follow(int node) {
        boolean changed = leader != node;
        leader = node;
        leadership = null;
        elections.endCampaign();
        if (changed) {
            host.onLeadershipChanged();
        }
    }

    void sendToVoters(RaftMessage message) {
        for (int voter : members.voters()) {
            if (voter != host.self()) {
                host.send(voter, message);
            }
        }
    }

    /** Ends the lease first, for good: the request to take over may arrive at any later time. */
    void yieldTo(int successor) {
        follow(NO_NODE);
        expectLeader();
        host.send(successor, new TakeOver(log.term()));
        host.wake();
    }

    void append(Entry entry) {
        boolean truncates = entry.index() <= log.lastIndex();
        check(entry.index() > commit, "a committed entry is never replaced");
        check(!truncates || leadership == null, "a leader only adds to its log");
        check(truncates || entry.timestamp() > log.lastTimestamp(), "timestamps rise with indexes");
        check(entry.term() <= log.term(), "no entry is of a later term than its member");
        log.append(entry);
        if (entry.kind() != Entry.Kind.DATA) {
            urgentIndex = Math.max(urgentIndex, entry.index());
        }
        if (truncates || entry.kind() == Entry.Kind.MEMBERSHIP) {
            members = latestMembers();
        }
    }

    void commitThrough(long index) {
        if (index > commit) {
            check(index <= log.lastIndex(), "only logged entries are committed");
            if (commit < urgentIndex) {
                log.saveCommit(index);
            }
            commit = index;
            host.onCommit();
        }
    }

    boolean reachesMajority() {
        long reached = members.voters().stream()
                .filter(node -> node == host.self() || promises.heldFrom(node) != Promises.NO_EPOCH)
                .count();
        return reached >= members.majority();
    }

    long urgentIndex() {
        return urgentIndex;
    }

    /** A member without data otherwise goes by its host's word, but every candidate must go by its log. */
    void adoptLoggedMembers() {
        members = loggedMembers();
    }

    private Membership latestMembers() {
        return host.hasData() ? loggedMembers() : host.appliedMembership();
    }

    Membership loggedMembers() {
        List<Entry> changes = log.membershipEntries();
        if (changes.isEmpty() || changes.getLast().index() <= host.appliedIndex()) {
            return host.appliedMembership();
        }
        return Membership.decode(changes.getLast().payload());
    }
}
