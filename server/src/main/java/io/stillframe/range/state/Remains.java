package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import io.stillframe.storage.Store;
import java.util.List;

/**
 * A replica whose majority is lost, in two states: as it is stored, and as it would be if the rest of its log had been
 * committed. The second exists only in memory, so that it can be dropped if a backup contradicts it. One thread at a
 * time uses it, and may wait for the disk.
 */
public final class Remains {

    private final RangeState stored;
    private final RangeState ahead;
    private final TailBatch tail;
    private boolean ended;

    /** The writer must have nothing of the replica's in hand, now or later. */
    public Remains(Store store, long rangeId) {
        tail = new TailBatch(store);
        try (Store.Snapshot snapshot = store.snapshot()) {
            stored = requireNonNull(Journal.read(snapshot, rangeId));
            ahead = requireNonNull(Journal.read(snapshot, rangeId));
        }
        stored.publishHolds();
    }

    /** Applies the log's next entries, up to the first that needs more than this replica. Returns whether to go on. */
    public boolean replay(List<Entry> entries) {
        List<Entry> usable = entries.stream()
                .takeWhile(entry -> !ended && standsAlone(entry))
                .toList();
        // An applier stops once it has written a batch's worth of versions, but never before its first entry.
        for (List<Entry> rest = usable; !rest.isEmpty(); ) {
            JournalPage unsaved = new JournalPage(1 << 10);
            Applied applied = new EntryApplier(new ApplyTask(ahead, rest, null), tail, unsaved, new ReplyRoom(1)).run();
            rest = rest.subList(applied.outcomes().size(), rest.size());
        }
        ended = usable.size() < entries.size();
        return !ended;
    }

    private static boolean standsAlone(Entry entry) {
        return switch (entry.kind()) {
            case EMPTY, MEMBERSHIP -> true;
            case CONTROL -> false;
            case DATA ->
                !LogCommand.Ingest.isIn(entry) && !(LogCommand.decode(entry.payload()) instanceof LogCommand.Discard);
        };
    }

    /** What the replayed entries wrote, in order. */
    public List<Version> tailVersions() {
        return tail.versions;
    }

    /** The store has no version above this. */
    public long appliedAt() {
        return stored.shape.sealedAt(stored.applied);
    }

    /** The store has every version up to this. */
    public long sealedAt() {
        return Math.min(appliedAt(), stored.heldKeys().floor());
    }

    /** Whether the version, which was committed, is one that the replica had yet to apply. */
    public boolean lacks(Version version) {
        return version.timestamp() > appliedAt() || stored.heldKeys().mayWrite(version.key(), version.timestamp());
    }

    public RangeState state(boolean withTail) {
        return withTail ? ahead : stored;
    }
}
