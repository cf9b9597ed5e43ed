package io.stillframe.range;

import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.raft.Entry;
import io.stillframe.range.state.Command;
import java.util.List;

/**
 * A range's id is proposed once, so that it exists proves its split committed. A new leader may have no other way to
 * learn that: it commits nothing until a follower has a copy, and a follower that has the right half refuses the whole.
 */
record SplitProof(long rightId, long knownSinceTerm) {
    private static final int READ_BYTES_MAX = 1 << 20;

    /** Commits the split that made the other range, if it is in the replica's log. The caller tries again later. */
    static void commitBirthOf(RangeDescriptor other, Replica replica) {
        long next = replica.raft.commit() + 1;
        while (replica.hasData() && next <= replica.log.lastIndex()) {
            List<Entry> entries = replica.log.entries(next, replica.log.lastIndex(), READ_BYTES_MAX, () -> {});
            if (entries.isEmpty()) {
                return;
            }
            entries.stream().filter(entry -> makes(entry, other)).forEach(entry -> commit(entry, other, replica));
            next = entries.getLast().index() + 1;
        }
    }

    private static void commit(Entry split, RangeDescriptor born, Replica replica) {
        SplitProof proof = replica.splitProof;
        if (proof == null || proof.rightId != born.id()) {
            proof = new SplitProof(born.id(), replica.raft.term());
            replica.splitProof = proof;
        }
        replica.raft.onProvenCommitted(split.index(), proof.knownSinceTerm);
    }

    private static boolean makes(Entry entry, RangeDescriptor range) {
        return entry.kind() == Entry.Kind.CONTROL
                && Command.decode(entry.payload()) instanceof Command.Split split
                && split.rightId() == range.id();
    }
}
