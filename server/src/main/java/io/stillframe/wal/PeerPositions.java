package io.stillframe.wal;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The highest durable position seen from each peer. */
final class PeerPositions {
    private final Map<Integer, Long> positions = new TreeMap<>();
    private final Set<Integer> unwritten = new TreeSet<>();

    long get(int node) {
        return positions.getOrDefault(node, 0L);
    }

    void note(int node, long position) {
        if (position > get(node)) {
            positions.put(node, position);
            unwritten.add(node);
        }
    }

    void replay(LogRecord.Witness record) {
        positions.put(record.node(), record.position());
    }

    void rewriteAll() {
        unwritten.addAll(positions.keySet());
    }

    void writeChanged(GroupCommit commits) {
        for (int node : unwritten) {
            commits.add(new LogRecord.Witness(node, get(node)));
        }
        unwritten.clear();
    }
}
