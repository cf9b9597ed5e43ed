package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges a chain into each key's newest version at the chain's time, leaving out deleted keys. Overlaps do no harm:
 * every incremental reaches further than the backups before it, so it also holds any delete of what it repeats.
 */
final class LiveKeys implements Iterator<Version> {
    /** Shared among the backups by their sizes. Besides, each holds a block of data and one of its catalog. */
    private static final int READ_AHEAD_BYTES = 4 << 20;

    private record Head(Key key, VersionSource backup) {}

    private final PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::key));
    private final long asOf;
    private @Nullable Version upcoming;
    private @Nullable ArchiveException failure;

    LiveKeys(DataFiles files, Chain chain, Span span) {
        asOf = chain.asOf();
        for (Manifest backup : chain.backups()) {
            int readAheadBytes =
                    (int) Math.min(DataFiles.READ_AHEAD_BYTES_MAX, READ_AHEAD_BYTES * chain.shareOf(backup));
            enqueue(new BackupReader(files, backup, span, readAheadBytes));
        }
    }

    @Override
    public boolean hasNext() {
        // A backup that failed has left the queue, and going on without it would lose keys.
        if (failure != null) {
            throw failure;
        }
        try {
            while (upcoming == null && !heads.isEmpty()) {
                upcoming = mergeNextKey();
            }
        } catch (ArchiveException e) {
            failure = e;
            throw e;
        }
        return upcoming != null;
    }

    @Override
    public Version next() {
        Version version = hasNext() ? upcoming : null;
        if (version == null) {
            throw new NoSuchElementException();
        }
        upcoming = null;
        return version;
    }

    private @Nullable Version mergeNextKey() {
        Key key = heads.element().key();
        Version newest = Version.absent(key);
        while (!heads.isEmpty() && heads.element().key().equals(key)) {
            VersionSource backup = heads.remove().backup();
            Version version = backup.next();
            if (version.timestamp() <= asOf && version.timestamp() > newest.timestamp()) {
                newest = version;
            }
            enqueue(backup);
        }
        return newest.isLive() ? newest : null;
    }

    private void enqueue(VersionSource backup) {
        Key key = backup.peekKey();
        if (key != null) {
            heads.add(new Head(key, backup));
        }
    }
}
