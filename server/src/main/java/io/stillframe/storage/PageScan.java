package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from the merged rows of all layers. Whether a version has been folded makes no difference: it is at or
 * below the selection's start, where only a key's newest version counts.
 */
final class PageScan {
    /** After this many unwanted versions of one key, it is cheaper to jump over the rest. */
    private static final int STEPS_BEFORE_JUMP = 32;

    /** A page that may hold more versions than this is bulk work, and must not evict what the foreground uses. */
    private static final int FOREGROUND_VERSIONS_MAX = 1024;

    private final RowSource rows;
    private final Selection selection;
    private final PageLimits limits;
    private final List<Version> versions = new ArrayList<>();
    private long scannedBytes;

    private PageScan(RowSource rows, Selection selection, PageLimits limits) {
        this.rows = rows;
        this.selection = selection;
        this.limits = limits;
    }

    static boolean isForeground(Selection selection, PageLimits limits) {
        return selection.from() == selection.to() && limits.versions() <= FOREGROUND_VERSIONS_MAX;
    }

    static Page read(Layers layers, Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Engine.Caching caching = isForeground(selection, limits) ? Engine.Caching.FILL : Engine.Caching.BYPASS;
        try (RowSource rows = layers.rows(cursor, end, selection, caching)) {
            PageScan scan = new PageScan(rows, selection, limits);
            Cursor resume = scan.readKeys();
            return new Page(scan.versions, resume, scan.scannedBytes);
        }
    }

    /** Returns where the next page starts. */
    private @Nullable Cursor readKeys() {
        while (rows.hasRow()) {
            Key key = rows.key();
            if (isFull()) {
                return Cursor.at(key);
            }
            Cursor resume = readKey(key);
            if (resume != null) {
                return resume;
            }
        }
        return null;
    }

    /** Returns a cursor if the page fills before the key's end. */
    private @Nullable Cursor readKey(Key key) {
        int countBefore = versions.size();
        if (selection.withBase()) {
            addNewest(key, selection.from());
        } else {
            passThrough(key, selection.from());
        }
        while (isAt(key, selection.to())) {
            if (versions.size() > countBefore && isFull()) {
                return new Cursor(key, versions.getLast().timestamp());
            }
            versions.add(rows.version(key));
            step();
        }
        passThrough(key, Long.MAX_VALUE);
        return null;
    }

    /** Moves past the key's versions at or before the bound, and adds the newest of them unless it is a delete. */
    private void addNewest(Key key, long bound) {
        Version newest = null;
        while (isAt(key, bound)) {
            scannedBytes += rows.skipOverwritten(new Cursor(key, bound));
            newest = rows.version(key);
            step();
        }
        if (newest != null && newest.isLive()) {
            versions.add(newest);
        }
    }

    /** Moves past the key's versions at or before the bound. */
    private void passThrough(Key key, long bound) {
        for (int steps = 0; isAt(key, bound); steps++) {
            if (steps == STEPS_BEFORE_JUMP || (steps > 1 && scannedBytes >= limits.scannedBytes())) {
                rows.skipTo(new Cursor(key, bound));
                return;
            }
            step();
        }
    }

    private boolean isAt(Key key, long bound) {
        return rows.hasRow() && rows.timestamp() <= bound && Row.hasKey(rows.data(), rows.at(), key);
    }

    /** A row is charged for whether or not it is returned. */
    private void step() {
        scannedBytes += rows.scannedBytes();
        rows.next();
    }

    /** Never true before something was read, so that every page advances. */
    private boolean isFull() {
        return scannedBytes > 0 && (scannedBytes >= limits.scannedBytes() || versions.size() >= limits.versions());
    }
}
