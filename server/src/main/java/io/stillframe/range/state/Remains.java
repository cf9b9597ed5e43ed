package io.stillframe.range.state;

import static java.util.Objects.requireNonNull;

import io.stillframe.protocol.Span;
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
    private final List<Span> bare;

    /** The writer must have nothing of the replica's in hand, now or later. */
    public Remains(Store store, long rangeId) {
        tail = new TailBatch(store);
        try (Store.Snapshot snapshot = store.snapshot()) {
            stored = requireNonNull(Journal.read(snapshot, rangeId));
            Tail saved = Tail.read(snapshot, rangeId);
            ahead = saved == null ? requireNonNull(Journal.read(snapshot, rangeId)) : saved.ahead();
            if (saved != null) {
                saved.versions().forEach(tail::put);
            }
        }
        stored.publishHolds();
        bare = RepairedStates.bareIn(stored.shape);
    }

    /**
     * Applies the first of the log's next entries, about a batch's worth of versions. Returns false at one that needs more
     * than this replica.
     */
    public boolean replay(List<Entry> entries) {
        List<Entry> usable = entries.stream().takeWhile(Remains::standsAlone).toList();
        if (!usable.isEmpty()) {
            JournalPage unsaved = new JournalPage(1 << 10);
            new EntryApplier(new ApplyTask(ahead, usable, null), tail, unsaved, new ReplyRoom(1), _ -> true).run();
        }
        return !usable.isEmpty();
    }

    public LogPosition replayed() {
        return ahead.applied;
    }

    private static boolean standsAlone(Entry entry) {
        return switch (entry.kind()) {
            case EMPTY, MEMBERSHIP -> true;
            case CONTROL -> false;
            case DATA -> !LogCommand.Ingest.isIn(entry) && !clears(LogCommand.decode(entry.payload()));
        };
    }

    private static boolean clears(LogCommand command) {
        return command instanceof LogCommand.Discard || command instanceof LogCommand.TakeBack;
    }

    /** What the replayed entries wrote, in order. */
    public List<Version> tailVersions() {
        return tail.versions;
    }

    public Tail tail() {
        return new Tail(ahead, tail.versions);
    }

    /** About how much of the heap the versions take. */
    public long tailBytes() {
        return tail.heapBytes();
    }

    /** Forgets them. They must be in the store before any more is replayed. */
    public List<Version> takeTailVersions() {
        return tail.take();
    }

    /** The replica has no version of its own above this. */
    public long appliedAt() {
        return stored.shape.sealedAt(stored.applied);
    }

    /** The store has every version up to this. */
    public long sealedAt() {
        return Math.min(appliedAt(), stored.heldKeys().floor());
    }

    /** Whether the version, which was committed, is one that the replica had yet to apply. */
    public boolean lacks(Version version) {
        return version.timestamp() > appliedAt()
                || stored.heldKeys().mayWrite(version.key(), version.timestamp())
                || stored.shape.fences().unloaded().contains(version.key())
                || (!bare.isEmpty() && bare.stream().anyMatch(span -> span.contains(version.key())));
    }

    public RangeState state(boolean withTail) {
        return withTail ? ahead : stored;
    }
}
