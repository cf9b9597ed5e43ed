package io.stillframe.raft;

import static io.stillframe.protocol.RangeDescriptor.NO_NODE;
import static io.stillframe.runtime.Invariants.check;

import io.stillframe.environment.Knob;
import io.stillframe.raft.Progress.Mode;
import io.stillframe.raft.RaftMessage.AppendReply;
import io.stillframe.raft.RaftMessage.Appended;
import io.stillframe.raft.RaftMessage.NeedsCopy;
import io.stillframe.raft.RaftMessage.Rejected;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One term as leader: proposing, committing, holding the lease and handing over.
 *
 * <p>The lease counts a follower only in the epoch in which it answered this term, so new promises alone never revive a
 * leader that was replaced meanwhile. A leader that stays without a lease resigns, since its node's heartbeats would
 * bind the followers for ever. Members change when their entry is appended, one at a time, and only after this term has
 * committed. See {@code journal/raft-core.md}.
 */
public final class Leadership {
    /** A leader that cannot hear its followers must go, or their promises would bind them to it for ever. */
    private static final Knob NO_LEASE = Knob.time("leading without a lease", Duration.ofSeconds(1));

    /** It goes sooner if their nodes do not answer heartbeats either, which have by then been missed for a second. */
    private static final Knob NO_PROMISES = Knob.time("leading without promises", Duration.ofMillis(400));

    /** A member can be alive and yet take no entries, as when its disk is full. Only the lack of commits shows that. */
    private static final long STALL_NANOS = Duration.ofMillis(500).toNanos();

    private final Raft raft;
    private final RaftLog log;
    private final RaftHost host;
    private final Promises promises;
    private final long term;
    private final long firstIndex;
    private final long startNanos;
    private final Replicator replicator;
    private final List<Progress> others = new ArrayList<>();

    private Lease lease;
    private long leaselessSinceNanos;
    private boolean leaseless;
    private long awaitedIndex;
    private long awaitedSinceNanos;
    private boolean stalled;
    private long durableIndex;
    private long syncRequestedIndex;
    private long membershipIndex;
    private long lastWriteIndex;
    private long heardCommit;
    private long heardCommitNanos;
    private @Nullable Handover handover;
    private int failedHandovers;

    Leadership(Raft raft, RaftLog log, RaftHost host, Promises promises) {
        this.raft = raft;
        this.log = log;
        this.host = host;
        this.promises = promises;
        this.term = log.term();
        this.firstIndex = log.lastIndex() + 1;
        this.lastWriteIndex = log.lastIndex();
        this.startNanos = host.nanoTime();
        this.replicator = new Replicator(raft, log, host, promises);
        trackMembers();
        this.lease = currentLease();
    }

    public long term() {
        return term;
    }

    /** Reads may begin once this index is applied, since every earlier leader's writes then are. */
    public long firstIndex() {
        return firstIndex;
    }

    public Lease lease() {
        return lease;
    }

    /** Whether this term has committed an entry, and has a lease that rests on none of the nodes. */
    public boolean holdsLeaseWithout(List<Integer> nodes) {
        return raft.commit() >= firstIndex && leaseWithout(nodes).isValid();
    }

    /** The same, and that majority has shown that no later leader had been elected by the given time. */
    public boolean isConfirmedWithout(List<Integer> nodes, long steadyNanos) {
        return holdsLeaseWithout(nodes) && leaseWithout(nodes).hasOutlasted(steadyNanos);
    }

    /** False during the last stage of a handover. */
    public boolean acceptsProposals() {
        return handover == null || handover.stage() != Handover.Stage.CLOSED;
    }

    public boolean isHandingOver() {
        return handover != null;
    }

    /** How many handovers have been given up in this term. */
    public int failedHandovers() {
        return failedHandovers;
    }

    /** Appends an entry stamped above every earlier one, and no lower than the host's clock. */
    public Entry propose(Entry.Kind kind, byte[] payload) {
        return propose(kind, payload, LongUnaryOperator.identity());
    }

    /** The function may raise the stamp. */
    public Entry propose(Entry.Kind kind, byte[] payload, LongUnaryOperator stamping) {
        check(acceptsProposals(), "nothing is proposed during a handover");
        long timestamp = stamping.applyAsLong(host.stampAfter(log.lastTimestamp()));
        Entry entry = new Entry(log.lastIndex() + 1, term, timestamp, kind, payload);
        raft.append(entry);
        if (kind == Entry.Kind.DATA) {
            lastWriteIndex = entry.index();
        }
        host.wake();
        return entry;
    }

    /** One change at a time, and none before this term has committed an entry, so that any two majorities meet. */
    public boolean mayChangeMembers() {
        return !isHandingOver() && raft.commit() >= Math.max(firstIndex, membershipIndex);
    }

    /** Proposes members that differ from the present ones by one node, other than this one. */
    public Entry proposeMembers(Membership members) {
        check(mayChangeMembers() && members.isVoter(host.self()), "membership changes one at a time");
        Entry entry = propose(Entry.Kind.MEMBERSHIP, members.encode());
        membershipIndex = entry.index();
        trackMembers();
        publishLease();
        return entry;
    }

    /** Whether a member could serve: it is in touch both ways, has data, is close behind, and is not in doubt. */
    public boolean isCaughtUp(int node) {
        Progress member = progress(node);
        if (member == null) {
            return node == host.self();
        }
        return replicator.takesEntries(member) && replicator.isClose(member);
    }

    /** Whether a majority logs this leader's entries without the node. While nothing commits, no member looks late. */
    public boolean canSpare(int node) {
        long voters = others.stream()
                .filter(member -> member.node != node && raft.members().isVoter(member.node))
                .filter(replicator::takesEntries)
                .count();
        return !stalled
                && voters + (node == host.self() ? 0 : 1) >= raft.members().majority();
    }

    /** A learner that is ready to be made a voter, or {@code NO_NODE}. */
    public int promotableLearner() {
        for (Progress member : others) {
            boolean learner = !raft.members().isVoter(member.node);
            if (learner && isCaughtUp(member.node) && member.applied > member.catchUpIndex) {
                return member.node;
            }
        }
        return NO_NODE;
    }

    /** Whether every other member has this entry on its disk. */
    public boolean allHave(long index) {
        return others.stream().allMatch(member -> member.match >= index);
    }

    /** Whether every other member has durably recorded that this control entry is committed. */
    public boolean allKnowCommitted(long index) {
        return others.stream().allMatch(member -> member.commit >= index);
    }

    /** No later entry that is committed holds data. A member may log such an entry, and yet be unable to apply it. */
    public long lastCommittedWrite() {
        return Math.min(lastWriteIndex, raft.commit());
    }

    /** How many voters are known to have applied this entry. The others are asked at the next tick. */
    public int pollApplied(long index) {
        return pollApplied(index, _ -> true);
    }

    /** Whether the leader and those of these voters that have applied every logged write are a majority. */
    public boolean pollUpToDateMajority(List<Integer> voters) {
        return pollApplied(lastWriteIndex, voters::contains) >= raft.members().majority();
    }

    /** Whether the leader and this other voter have both applied the entry. */
    public boolean pollAppliedBy(int voter, long index) {
        return pollApplied(index, node -> node == voter) == 2;
    }

    private int pollApplied(long index, IntPredicate counts) {
        int voters = host.appliedIndex() >= index ? 1 : 0;
        for (Progress member : others) {
            member.polled |= member.applied < index;
            if (raft.members().isVoter(member.node)
                    && replicator.isStreamingTo(member)
                    && member.applied >= index
                    && counts.test(member.node)) {
                voters++;
            }
        }
        return voters;
    }

    /** Starts to hand over to a voter. Returns false if it is not fit to lead. Gives up by itself if it proves slow. */
    public boolean handOver(int node) {
        Progress heir = heir(node);
        if (heir != null) {
            handover = new Handover(
                    heir,
                    propose(Entry.Kind.EMPTY, new byte[0]).index(),
                    promises.roundTripNanos(node),
                    host.nanoTime());
        }
        return heir != null;
    }

    /** The same for a leader that must go, even if the range then stalls. */
    public boolean handOverRegardless(int node) {
        return handOverAtOnce(heir(node));
    }

    /** The same, however much the heir has yet to apply. The range serves nothing until it has. */
    public boolean handOverEvenIfBehind(int node) {
        Progress member = progress(node);
        boolean fit =
                member != null && !isHandingOver() && raft.members().isVoter(node) && replicator.takesEntries(member);
        return handOverAtOnce(fit ? member : null);
    }

    private boolean handOverAtOnce(@Nullable Progress heir) {
        if (heir != null) {
            handover = Handover.withoutTrial(heir, host.nanoTime());
            host.wake();
        }
        return heir != null;
    }

    private @Nullable Progress heir(int node) {
        return !isHandingOver() && raft.members().isVoter(node) && isCaughtUp(node) ? progress(node) : null;
    }

    /** Copies the applied state to a member without first asking whether it has any. */
    public void copyTo(int node) {
        Progress member = progress(node);
        if (member != null) {
            replicator.startCopy(member);
        }
    }

    /** Whether the member gets no entries until it has had a copy. */
    public boolean isCopyingTo(int node) {
        Progress member = progress(node);
        return member != null && member.mode == Mode.COPYING;
    }

    /** Whether the member lacks entries that this log has dropped, so that only a copy can bring it up to date. */
    public boolean isBeyondLog(int node) {
        Progress member = progress(node);
        return member != null && member.next <= log.baseIndex();
    }

    /** Ends a copy. The member may now have the state at this index; 0 if the copy failed. */
    public void onCopyEnded(int node, long index) {
        Progress member = progress(node);
        if (member != null && member.mode == Mode.COPYING) {
            member.probeAfter(index > 0 ? index : log.lastIndex());
            member.probeDue = index > 0;
            member.waitingSinceNanos = host.nanoTime();
            host.wake();
        }
    }

    /** The index up to which no member that keeps up still needs entries from memory. */
    public long sentThrough() {
        long index = log.lastIndex();
        for (Progress member : others) {
            if (replicator.isStreamingTo(member)) {
                index = Math.min(index, member.next - 1);
            }
        }
        return index;
    }

    void probe(int node) {
        Progress member = progress(node);
        if (member != null) {
            member.probeDue = true;
            host.wake();
        }
    }

    void onReply(int from, AppendReply reply) {
        Progress member = progress(from);
        if (member == null) {
            return;
        }
        if (reply.epoch() != member.epoch && reply.epoch() != Promises.NO_EPOCH) {
            member.epoch = reply.epoch();
            member.sure = false;
            publishLease();
        }
        switch (reply) {
            case Appended appended -> onAppended(member, appended);
            case Rejected rejected -> member.onRejected(rejected);
            case NeedsCopy _ -> replicator.startCopy(member);
        }
        host.wake();
    }

    private void onAppended(Progress member, Appended reply) {
        member.onAppended(reply, host.nanoTime());
        member.sure |= reply.epoch() == member.epoch && showsEndOfDoubt(reply);
        // The member may have heard more from an earlier leader, and may need that much before it can take any entry.
        hearOfCommit(Math.min(reply.commit(), log.lastIndex()));
        advanceCommit();
    }

    /** Believes that another leader has committed this much, once it cannot have been a later one, whose log could differ. */
    void hearOfCommit(long index) {
        if (index > Math.max(raft.commit(), heardCommit)) {
            heardCommit = index;
            heardCommitNanos = host.steadyNanos();
        }
    }

    /** Whether the member has all that the answered append called committed, in this term. See {@link Raft#doubtLog}. */
    private boolean showsEndOfDoubt(Appended reply) {
        return reply.commit() >= firstIndex && (reply.match() > reply.commit() || reply.commit() >= raft.commit());
    }

    /** Sends what is due, and starts this node's own disk write, which so overlaps the followers'. */
    void flush() {
        for (Progress member : others) {
            replicator.replicate(member, isBehind(member) && majorityKeepsUp());
        }
        long index = log.lastIndex();
        if (index > syncRequestedIndex) {
            syncRequestedIndex = index;
            host.whenDurable(() -> onDurable(index));
        }
        if (handover != null) {
            advance(handover);
        }
    }

    private boolean isBehind(Progress member) {
        return member.next <= raft.commit();
    }

    private boolean majorityKeepsUp() {
        int voters = 1;
        for (Progress member : others) {
            if (raft.members().isVoter(member.node) && !isBehind(member) && replicator.isStreamingTo(member)) {
                voters++;
            }
        }
        return !stalled && voters >= raft.members().majority();
    }

    private void watchCommits(long nowNanos) {
        if (raft.commit() >= awaitedIndex) {
            awaitedIndex = Math.min(raft.commit() + 1, log.lastIndex());
            awaitedSinceNanos = nowNanos;
        }
        stalled = nowNanos - awaitedSinceNanos > STALL_NANOS;
    }

    private void advance(Handover attempt) {
        attempt.advance(host.appliedIndex(), host.nanoTime());
        long index = log.lastIndex();
        if (attempt.stage() == Handover.Stage.FAILED) {
            handover = null;
            failedHandovers++;
            host.onLeadershipChanged();
        } else if (!acceptsProposals() && attempt.heir.match == index && raft.commit() == index) {
            raft.yieldTo(attempt.heir.node);
        }
    }

    private void onDurable(long index) {
        if (raft.leadership() == this) {
            durableIndex = index;
            advanceCommit();
        }
    }

    private void advanceCommit() {
        long best = majorityHas(durableIndex) ? durableIndex : 0;
        for (Progress member : others) {
            if (member.match > best && majorityHas(member.match)) {
                best = member.match;
            }
        }
        // An earlier term's entry can still be overwritten while on a majority, until one of this term follows it.
        if (best >= firstIndex && best > raft.commit()) {
            raft.commitThrough(best);
            host.wake();
        }
    }

    private boolean majorityHas(long index) {
        Membership members = raft.members();
        int copies = durableIndex >= index ? 1 : 0;
        for (Progress member : others) {
            if (member.match >= index && members.isVoter(member.node)) {
                copies++;
            }
        }
        return copies >= members.majority();
    }

    /** Returns whether there is still something to wait for. */
    boolean tick() {
        long now = host.nanoTime();
        if (!host.hasData() && (hasPassedLogOn() || now - startNanos > host.valueOf(NO_LEASE))) {
            raft.resign();
            return true;
        }
        if (lease.isValid()) {
            leaseless = false;
        } else if (!leaseless) {
            leaseless = true;
            leaselessSinceNanos = now;
        } else if (now - leaselessSinceNanos
                > (raft.reachesMajority() ? host.valueOf(NO_LEASE) : host.valueOf(NO_PROMISES))) {
            raft.resign();
            return true;
        }
        if (handover != null && handover.awaitsNews(raft.commit())) {
            handover.heir.probeDue = true;
        }
        if (heardCommit > raft.commit() && lease.hasOutlasted(heardCommitNanos)) {
            raft.commitThrough(heardCommit);
        }
        watchCommits(now);
        boolean busy = leaseless || isHandingOver() || raft.commit() < log.lastIndex();
        for (Progress member : others) {
            busy |= replicator.tick(member, now);
        }
        flush();
        return busy;
    }

    /** That is all that a leader without data was elected for. */
    private boolean hasPassedLogOn() {
        return others.stream().anyMatch(member -> raft.members().isVoter(member.node) && member.match >= firstIndex);
    }

    private void trackMembers() {
        Membership members = raft.members();
        others.removeIf(member -> !members.contains(member.node));
        for (int node : members.all()) {
            if (node != host.self() && progress(node) == null) {
                // Either the term's first entry or the change of members comes after this index.
                Progress member = new Progress(node, Math.max(firstIndex, membershipIndex) - 1);
                member.waitingSinceNanos = host.nanoTime();
                others.add(member);
            }
        }
    }

    private void publishLease() {
        lease = currentLease();
        host.onLeadershipChanged();
    }

    private Lease currentLease() {
        return leaseWithout(List.of());
    }

    private Lease leaseWithout(List<Integer> absent) {
        Membership members = raft.members();
        List<Progress> voters = others.stream()
                .filter(member -> members.isVoter(member.node) && !absent.contains(member.node))
                .toList();
        int[] nodes = voters.stream().mapToInt(member -> member.node).toArray();
        long[] epochs = voters.stream().mapToLong(member -> member.epoch).toArray();
        return new Lease(promises, nodes, epochs, members.majority() - 1);
    }

    private @Nullable Progress progress(int node) {
        for (Progress member : others) {
            if (member.node == node) {
                return member;
            }
        }
        return null;
    }
}
