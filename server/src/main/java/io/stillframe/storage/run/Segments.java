package io.stillframe.storage.run;

import java.util.concurrent.Semaphore;

/** What a store's segments share: their folder, the cache of their indexes, and what has been read ahead. */
public final class Segments {
    private static final int LARGE_LOOKUPS_MAX = 4;

    private final SegmentFolder folder;
    private final IndexCache indexCache;
    private final ReadAhead readAhead;
    private final DamagedSegments damaged = new DamagedSegments();

    /** A lookup of a large value holds it three times over for a moment, and there may be dozens of threads. */
    private final Semaphore largeLookups = new Semaphore(LARGE_LOOKUPS_MAX, true);

    public Segments(SegmentFolder folder, StoreSizes sizes) {
        this.folder = folder;
        this.indexCache = new IndexCache(sizes.indexBytes() - sizes.recentKeysBytes());
        this.readAhead = new ReadAhead(sizes.readAheadBytes());
    }

    public long cachedIndexBytes() {
        return indexCache.bytes();
    }

    public DamagedSegments damaged() {
        return damaged;
    }

    SegmentFolder folder() {
        return folder;
    }

    IndexCache indexCache() {
        return indexCache;
    }

    ReadAhead readAhead() {
        return readAhead;
    }

    Semaphore largeLookups() {
        return largeLookups;
    }

    /** Nobody may be reading it. */
    void delete(Segment segment) {
        SegmentIndex root = segment.indexIfLoaded();
        if (root != null) {
            indexCache.removeAll(root);
        }
        damaged.forget(segment);
        folder.delete(segment.id());
    }
}
