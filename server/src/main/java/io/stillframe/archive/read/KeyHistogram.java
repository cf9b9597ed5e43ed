package io.stillframe.archive.read;

import io.stillframe.protocol.Key;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** About how many bytes start at which keys. It takes them in any order, and joins small neighbours to stay small. */
public final class KeyHistogram {
    private static final int CELLS_MIN = 2048;

    private final NavigableMap<Key, Long> cells = new TreeMap<>();
    private final long cellBytes;
    private long totalBytes;
    private int cellsMax = CELLS_MIN;

    public KeyHistogram(long cellBytes) {
        this.cellBytes = cellBytes;
    }

    public void add(Key key, long bytes) {
        cells.merge(key, bytes, Long::sum);
        totalBytes += bytes;
        if (cells.size() > cellsMax) {
            joinNeighbours();
            cellsMax = CELLS_MIN + 2 * cells.size();
        }
    }

    /** In key order. */
    public void forEach(ObjLongConsumer<Key> action) {
        cells.forEach(action::accept);
    }

    private void joinNeighbours() {
        // Later bytes gather at the starts of the first cells, so those must be narrow too.
        long bytesMax = Math.min(cellBytes, 4 * totalBytes / CELLS_MIN);
        NavigableMap<Key, Long> joined = new TreeMap<>();
        cells.forEach((key, bytes) -> {
            Map.Entry<Key, Long> last = joined.lastEntry();
            joined.merge(last != null && last.getValue() + bytes <= bytesMax ? last.getKey() : key, bytes, Long::sum);
        });
        cells.clear();
        cells.putAll(joined);
    }
}
