package io.stillframe.sim.raft;

import io.stillframe.raft.Entry;
import io.stillframe.raft.Membership;
import java.util.List;

/** A member's whole state machine: the last entry applied, and the members as of then. */
record Applied(long index, long term, long timestamp, Membership members) {
    static final Applied NOTHING = new Applied(0, 0, 0, new Membership(List.of(), List.of()));

    Applied after(Entry entry) {
        Membership next = entry.kind() == Entry.Kind.MEMBERSHIP ? Membership.decode(entry.payload()) : members;
        return new Applied(entry.index(), entry.term(), entry.timestamp(), next);
    }
}
