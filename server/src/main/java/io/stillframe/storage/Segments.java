package io.stillframe.storage;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The segments' files, and as many of their indexes as fit in memory. Blocks are left to the system's page cache. */
final class Segments {
    private final SegmentFolder folder;
    private final long indexBytesMax;

    /** In the order of eviction. One that was used since its last turn gets a second chance. */
    private final SequencedSet<Segment> indexed = new LinkedHashSet<>();

    private long indexBytes;

    Segments(SegmentFolder folder, long indexBytesMax) {
        this.folder = folder;
        this.indexBytesMax = indexBytesMax;
    }

    SegmentFolder folder() {
        return folder;
    }

    synchronized void keepIndex(Segment segment, SegmentIndex index) {
        for (int chances = indexed.size(); indexBytes > indexBytesMax; chances--) {
            Segment oldest = indexed.getFirst();
            if (oldest.takeUsed() && chances > 0) {
                indexed.addLast(oldest);
            } else {
                dropIndex(oldest);
            }
        }
        if (indexed.add(segment)) {
            indexBytes += segment.indexBytes();
            segment.setIndex(index);
        }
    }

    void delete(Segment segment) {
        dropIndex(segment);
        folder.delete(segment.id());
    }

    private synchronized void dropIndex(Segment segment) {
        if (indexed.remove(segment)) {
            indexBytes -= segment.indexBytes();
            segment.setIndex(null);
        }
    }
}
