package io.stillframe.backup.work;

import io.stillframe.mvcc.Cursor;
import io.stillframe.runtime.Invariants;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Work that is still to do. Nothing can be added twice or removed twice, so a set that began as the whole keyspace
 * and is now empty proves that what was removed tiles it exactly once.
 */
public final class ExtentSet {
    private final NavigableMap<Cursor, Extent> byStart = new TreeMap<>(Extent.ORDER);

    public boolean overlaps(Extent extent) {
        Map.Entry<Cursor, Extent> before = byStart.floorEntry(extent.start());
        Cursor after = byStart.higherKey(extent.start());
        return (before != null && before.getValue().endsAfter(extent.start()))
                || (after != null && extent.endsAfter(after));
    }

    public void add(Extent extent) {
        Invariants.check(!overlaps(extent), "no work is handed out twice");
        Map.Entry<Cursor, Extent> before = byStart.floorEntry(extent.start());
        Map.Entry<Cursor, Extent> after = byStart.higherEntry(extent.start());
        Extent joined = extent;
        if (before != null && before.getValue().isFollowedBy(extent)) {
            joined = joined.withStart(before.getKey());
        }
        if (after != null && extent.isFollowedBy(after.getValue())) {
            joined = joined.withEnd(after.getValue().end());
            byStart.remove(after.getKey());
        }
        byStart.put(joined.start(), joined);
    }

    public boolean contains(Extent extent) {
        Map.Entry<Cursor, Extent> entry = byStart.floorEntry(extent.start());
        return entry != null
                && entry.getValue().endsAfter(extent.start())
                && !entry.getValue().endsBefore(extent);
    }

    public void remove(Extent extent) {
        if (!contains(extent)) {
            throw Invariants.broken("no work is finished twice: " + extent);
        }
        Extent around = byStart.floorEntry(extent.start()).getValue();
        byStart.remove(around.start());
        if (!around.start().equals(extent.start())) {
            byStart.put(around.start(), around.withEnd(extent.start()));
        }
        if (extent.endsBefore(around)) {
            byStart.put(extent.end(), around.withStart(extent.end()));
        }
    }

    public boolean isEmpty() {
        return byStart.isEmpty();
    }

    /** The extents in key order, with adjacent ones joined. */
    public List<Extent> toList() {
        return List.copyOf(byStart.values());
    }

    Extent last() {
        return byStart.lastEntry().getValue();
    }

    List<Extent> drain() {
        List<Extent> all = toList();
        byStart.clear();
        return all;
    }
}
