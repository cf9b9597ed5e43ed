package io.stillframe.sim.raft;

import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import io.stillframe.raft.RaftMessage;
import io.stillframe.sim.Simulator;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What must hold at every moment, checked with knowledge of all members at once. */
final class Safety {
    private final Simulator simulator;
    private final Consumer<Member> onMilestone;
    private final NavigableMap<Long, Leadership> leaders = new TreeMap<>();
    private final Map<Slot, Content> sent = new HashMap<>();
    private final NavigableMap<Long, Commit> commits = new TreeMap<>();
    private final Map<Integer, Long> revokedNanos = new HashMap<>();

    /** For each leader that has been replaced, the time on its own clock at which that was first seen. */
    private final IdentityHashMap<Leadership, Long> replacedNanos = new IdentityHashMap<>();

    private long newestCommittingTerm;

    private record Slot(long index, long term) {}

    private record Content(long previousTerm, long timestamp, int payloadHash) {}

    private record Commit(long entryTerm, long committedInTerm) {}

    /** The listener hears of each leader at its election and at its first commit. */
    Safety(Simulator simulator, Consumer<Member> onMilestone) {
        this.onMilestone = onMilestone;
        this.simulator = simulator;
    }

    void onLeader(Member member) {
        long term = member.raft.term();
        Leadership earlier = leaders.put(term, member.raft.leadership());
        if (earlier != null) {
            require(earlier == member.raft.leadership(), "a term has one leader", member);
            return;
        }
        simulator.count("elections");
        onMilestone.accept(member);
        simulator.log(() -> member.self() + " leads term " + term + " of " + member.raft.members());
        commits.tailMap(member.log.baseIndex(), true).forEach((index, commit) -> {
            boolean held = index <= member.log.lastIndex() && member.log.termAt(index) == commit.entryTerm();
            require(held || commit.committedInTerm() > term, "a new leader has every committed entry", member);
        });
    }

    /** By induction, logs that share an index and a term are then equal up to there. */
    void onSend(RaftMessage message) {
        if (message instanceof RaftMessage.Append append) {
            long previousTerm = append.previousTerm();
            for (Entry entry : append.entries()) {
                requireSameContent(previousTerm, entry);
                previousTerm = entry.term();
            }
        }
    }

    void onCommit(Member member) {
        if (member.raft.leadership() != null && member.raft.term() > newestCommittingTerm) {
            newestCommittingTerm = member.raft.term();
            onMilestone.accept(member);
        }
        require(member.raft.commit() <= member.log.lastIndex(), "only entries in the log are committed", member);
        for (long index = member.raft.commit(); index > member.appliedIndex(); index--) {
            long term = member.log.termAt(index);
            Commit first = commits.computeIfAbsent(index, _ -> new Commit(term, member.raft.term()));
            require(first.entryTerm() == term, "a committed entry never changes", member);
        }
    }

    void onApply(Applied before, Entry entry) {
        Commit commit = commits.get(entry.index());
        if (commit == null || commit.entryTerm() != entry.term() || entry.timestamp() <= before.timestamp()) {
            throw new AssertionError("Only committed entries are applied, and their timestamps rise: " + entry);
        }
        requireSameContent(before.term(), entry);
    }

    void onRevoked(int holder) {
        revokedNanos.put(holder, simulator.nowNanos());
    }

    /**
     * Stronger than "never two leases": while one is valid, no later leader has even been elected. If a promise has been
     * revoked that may be so, but heartbeats never confirm the lease beyond that election.
     */
    void checkLeases(List<Server> servers) {
        for (Server server : servers) {
            Member member = server.member;
            Leadership leadership = member == null ? null : member.raft.leadership();
            if (leadership != null && leadership.term() < leaders.lastKey()) {
                long replaced = replacedNanos.computeIfAbsent(leadership, _ -> member.steadyNanos());
                require(!leadership.lease().hasOutlasted(replaced), "a replaced leader is never confirmed", member);
                if (leadership.lease().isValid()) {
                    Long revoked = revokedNanos.get(member.self());
                    boolean isExcused = revoked != null && simulator.nowNanos() - revoked < Heartbeats.PROMISE_NANOS;
                    require(isExcused, "no leader is elected during a lease", member);
                }
            }
        }
    }

    private void requireSameContent(long previousTerm, Entry entry) {
        Content content = new Content(previousTerm, entry.timestamp(), Arrays.hashCode(entry.payload()));
        if (!sent.computeIfAbsent(new Slot(entry.index(), entry.term()), _ -> content)
                .equals(content)) {
            throw new AssertionError("Logs differ at or before " + entry);
        }
    }

    private static void require(boolean holds, String invariant, Member member) {
        if (!holds) {
            throw new AssertionError("Member " + member.self() + " broke the rule that " + invariant);
        }
    }
}
