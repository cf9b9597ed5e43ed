package io.stillframe.sim.log;

import io.stillframe.raft.Entry;
import java.util.ArrayList;
import java.util.List;

/** What one range's log should hold if it never dropped a released entry. Changes return a new model. */
record ModelLog(Entry base, List<Entry> entries, long term, int votedFor, long commit) {
    static final ModelLog EMPTY = new ModelLog(marker(0, 0, 0), List.of(), 0, 0, 0);

    Entry at(long index) {
        return index == base.index() ? base : entries.get((int) (index - base.index() - 1));
    }

    Entry last() {
        return entries.isEmpty() ? base : entries.getLast();
    }

    ModelLog append(Entry entry) {
        List<Entry> longer = new ArrayList<>(entries.subList(0, (int) (entry.index() - base.index() - 1)));
        longer.add(entry);
        return new ModelLog(base, longer, term, votedFor, commit);
    }

    ModelLog reset(long index, long baseTerm, long timestamp) {
        return new ModelLog(marker(index, baseTerm, timestamp), List.of(), term, votedFor, index);
    }

    ModelLog vote(long newTerm, int node) {
        return new ModelLog(base, entries, newTerm, node, commit);
    }

    ModelLog commit(long index) {
        return new ModelLog(base, entries, term, votedFor, index);
    }

    private static Entry marker(long index, long term, long timestamp) {
        return new Entry(index, term, timestamp, Entry.Kind.EMPTY, new byte[0]);
    }
}
