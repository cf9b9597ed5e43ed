package io.stillframe.meta.placement;

import io.stillframe.protocol.Key;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Roughly where the cluster's bytes lay at one moment. It keeps a bounded number of marks, so making it is one walk
 * through the directory, and asking it costs the same however many ranges there are.
 */
public final class SizeMap {
    public static final SizeMap EMPTY = new SizeMap(new Directory());

    private static final int MARKS_MAX = 1_024;

    /** For some ranges' starts, the bytes in all the ranges before. */
    private final NavigableMap<Key, Long> bytesBefore = new TreeMap<>();

    private final long totalBytes;

    /** An empty or unmeasured range counts as one byte. */
    public SizeMap(Directory directory) {
        int rangesPerMark = Math.ceilDiv(directory.size(), MARKS_MAX);
        long bytes = 0;
        List<DirectoryEntry> page = directory.page(Key.EMPTY, rangesPerMark);
        while (!page.isEmpty()) {
            bytesBefore.put(page.getFirst().span().start(), bytes);
            bytes += page.stream()
                    .mapToLong(state -> Math.max(1, state.figures().bytes()))
                    .sum();
            Key end = page.getLast().span().end();
            page = end.isEmpty() ? List.of() : directory.page(end, rangesPerMark);
        }
        totalBytes = bytes;
    }

    public long totalBytes() {
        return totalBytes;
    }

    /** Stretches that tile the keyspace add up to the total. An empty end is open. */
    public long bytesBetween(Key start, Key end) {
        return (end.isEmpty() ? totalBytes : bytesBefore(end)) - bytesBefore(start);
    }

    private long bytesBefore(Key key) {
        Map.Entry<Key, Long> mark = bytesBefore.floorEntry(key);
        return mark == null ? 0 : mark.getValue();
    }
}
