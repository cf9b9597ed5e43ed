package io.stillframe.archive;

import io.stillframe.protocol.Span;
import io.stillframe.storage.VersionView;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Merges a chain into each key's newest version at the chain's time, leaving out deleted keys. Overlaps do no harm:
 * every incremental reaches further than the backups before it, so it also holds any delete of what it repeats.
 */
final class LiveKeys implements VersionSource {
    /** Shared among the backups by their sizes. Besides, each holds a block of data and one of its catalog. */
    private static final int READ_AHEAD_BYTES = 4 << 20;

    private record Head(VersionView key, VersionSource backup) {}

    private final PriorityQueue<Head> heads =
            new PriorityQueue<>((a, b) -> a.key().compareKey(b.key()));
    private final long asOf;
    private final VersionView newest = new VersionView();
    private boolean peeked;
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
    public @Nullable VersionView peek() {
        // A backup that failed has left the queue, and going on without it would lose keys.
        if (failure != null) {
            throw failure;
        }
        try {
            while (!peeked && !heads.isEmpty()) {
                mergeNextKey();
                peeked = newest.isLive();
            }
        } catch (ArchiveException e) {
            failure = e;
            throw e;
        }
        return peeked ? newest : null;
    }

    @Override
    public VersionView take() {
        requireNext();
        peeked = false;
        return newest;
    }

    private void mergeNextKey() {
        newest.copyKey(heads.element().key());
        do {
            VersionSource backup = heads.remove().backup();
            VersionView version = backup.take();
            if (version.timestamp() <= asOf && version.timestamp() > newest.timestamp()) {
                newest.copy(version);
            }
            enqueue(backup);
        } while (!heads.isEmpty() && heads.element().key().compareKey(newest) == 0);
    }

    private void enqueue(VersionSource backup) {
        VersionView key = backup.peek();
        if (key != null) {
            heads.add(new Head(key, backup));
        }
    }
}
