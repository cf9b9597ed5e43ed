package io.stillframe.range.replica;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Entry;
import io.stillframe.raft.Leadership;
import java.util.List;

/**
 * Lets a new leader learn that a change to its range is committed from a descriptor that could not exist otherwise.
 *
 * <p>Raft's own way is to commit an entry of the new term. That fails if the leader needs a follower that needs a copy,
 * and the follower has seen the range after the change: it may hold a right half, or part of a newer copy. It refuses
 * the older state, which is the only one that the leader can offer.
 *
 * <p>Only an applied change raises the generation of a key's range. So any later generation over the leader's keys
 * proves that the next change in its log is committed, whether that is a split, a step of a merge or a change of members.
 * See {@code journal/bugs-found-by-simulation.md}.
 */
final class CommitProof {
    private static final int READ_BYTES_MAX = 1 << 20;

    /** The replica's generation when it last heard of a later one, and its term when it first did. */
    private long passedGeneration = -1;

    private long knownSinceTerm;

    /** Commits at most one change of a quiet replica. The follower tells again each time that it refuses a copy. */
    void onDescriptor(Replica replica, RangeDescriptor other) {
        RangeDescriptor own = replica.descriptor();
        if (!replica.hasData() || !succeeds(other, own)) {
            return;
        }
        if (passedGeneration != own.generation()) {
            passedGeneration = own.generation();
            knownSinceTerm = replica.raft.term();
        }
        Leadership leadership = replica.raft.leadership();
        if (leadership != null) {
            commitNextChange(replica, leadership.firstIndex() - 1);
        }
    }

    private static boolean succeeds(RangeDescriptor other, RangeDescriptor own) {
        boolean sharesKeys =
                other.holdsKeys() && own.holdsKeys() && other.span().overlaps(own.span());
        return other.generation() > own.generation() && (other.id() == own.id() || sharesKeys);
    }

    private void commitNextChange(Replica replica, long lastInherited) {
        long next = replica.appliedIndex() + 1;
        while (next <= lastInherited) {
            List<Entry> entries = replica.log.entries(next, lastInherited, READ_BYTES_MAX, () -> {});
            if (entries.isEmpty()) {
                return;
            }
            for (Entry entry : entries) {
                if (entry.kind().changesGroup()) {
                    replica.raft.onProvenCommitted(entry.index(), knownSinceTerm);
                    return;
                }
            }
            next = entries.getLast().index() + 1;
        }
    }
}
