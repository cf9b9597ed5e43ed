package io.stillframe.storage.read;

import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.ReversePage;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.run.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/** Reads one page of a span's last live keys. See journal/reverse-scans.md. */
public final class ReverseReader {
    private ReverseReader() {}

    public static ReversePage read(Layers layers, Span span, long asOf, PageLimits limits) {
        Selection state = Selection.stateAt(asOf);
        Access access = PageReader.isForeground(state, limits) ? Access.REQUEST : Access.PEEK;
        Queue<FallingKeys> queue = new PriorityQueue<>(ReverseReader::lastFirst);
        layers.fallingKeys(span, state, access).stream()
                .filter(FallingKeys::hasKey)
                .forEach(queue::add);
        List<Version> live = new ArrayList<>();
        Key key = Key.EMPTY;
        long scannedBytes = 0;
        for (FallingKeys leader = queue.poll(); leader != null; ) {
            if (!leader.key().equals(key)) {
                if (!key.isEmpty() && (scannedBytes >= limits.scannedBytes() || live.size() >= limits.versions())) {
                    return new ReversePage(live, key);
                }
                key = leader.key();
                Version newest = leader.version();
                if (newest.seenAt(asOf).isLive()) {
                    live.add(newest);
                }
            }
            scannedBytes += leader.scannedBytes();
            leader.next();
            if (!leader.hasKey()) {
                leader = queue.poll();
            } else if (!queue.isEmpty() && lastFirst(leader, queue.element()) > 0) {
                queue.add(leader);
                leader = queue.poll();
            }
        }
        return new ReversePage(live, null);
    }

    private static int lastFirst(FallingKeys one, FallingKeys other) {
        int byKey = other.key().compareTo(one.key());
        return byKey != 0 ? byKey : Long.compare(other.timestamp(), one.timestamp());
    }
}
