package io.stillframe.wal;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The highest durable position seen from each peer. */
final class PeerPositions {
    private final NavigableMap<Integer, Long> positions = new TreeMap<>();
    private final NavigableSet<Integer> unwritten = new TreeSet<>();

    long get(int node) {
        return positions.getOrDefault(node, 0L);
    }

    void note(int node, long position) {
        if (position > get(node)) {
            positions.put(node, position);
            unwritten.add(node);
        }
    }

    void forget(int firstNode, int lastNode) {
        positions.subMap(firstNode, true, lastNode, true).clear();
        unwritten.subSet(firstNode, true, lastNode, true).clear();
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
