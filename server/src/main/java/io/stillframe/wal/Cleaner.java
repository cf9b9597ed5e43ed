package io.stillframe.wal;

import io.stillframe.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Drops the oldest segment while the log is over its budget. What is still needed is first written again at the end,
 * so that neither an idle range nor a stuck one pins a file.
 */
final class Cleaner {
    /**
     * Each byte carried forward must be followed by this many new ones before the next segment is dropped. Otherwise a
     * log that is full of unreleased entries would copy them round forever.
     */
    private static final int NEW_BYTES_PER_CARRIED_BYTE = 2;

    private final Map<Long, RangeLog> logs;
    private final PeerPositions witnesses;
    private final NodeNote note;
    private final LogSegments segments;
    private final GroupCommit commits;
    private final EntryReader reader;
    private boolean busy;
    private long carriedBytes;
    private long pausedUntilLocation;

    Cleaner(
            Map<Long, RangeLog> logs,
            PeerPositions witnesses,
            NodeNote note,
            LogSegments segments,
            GroupCommit commits,
            EntryReader reader) {
        this.logs = logs;
        this.witnesses = witnesses;
        this.note = note;
        this.segments = segments;
        this.commits = commits;
        this.reader = reader;
    }

    boolean isDue() {
        return !busy
                && segments.isOverBudget()
                && commits.end() >= pausedUntilLocation
                && commits.durableEnd() > segments.oldestEnd();
    }

    void maybeDropOldest() {
        if (!isDue()) {
            return;
        }
        long end = segments.oldestEnd();
        busy = true;
        carriedBytes = 0;
        List<EntryReader.Address> unreleased = new ArrayList<>();
        logs.values().forEach(log -> log.vacate(end, unreleased));
        carryForward(unreleased, end);
    }

    /** A little in each batch, so that no write waits behind a whole segment's copy. */
    private void carryForward(List<EntryReader.Address> addresses, long segmentEnd) {
        if (addresses.isEmpty()) {
            drop(segmentEnd);
            return;
        }
        reader.read(List.copyOf(addresses.subList(0, Math.min(addresses.size(), EntryReader.ENTRIES_MAX))), entries -> {
            long endBefore = commits.end();
            for (int i = 0; i < entries.size(); i++) {
                carryForward(entries.get(i), addresses.get(i));
            }
            carriedBytes += commits.end() - endBefore;
            commits.sync(() -> carryForward(addresses.subList(entries.size(), addresses.size()), segmentEnd));
        });
    }

    private void carryForward(Entry entry, EntryReader.Address address) {
        RangeLog log = logs.get(address.rangeId());
        if (log != null) { // It may have been forgotten while the entry was being read.
            log.carryForward(entry, address.location());
        }
    }

    private void drop(long segmentEnd) {
        witnesses.rewriteAll();
        note.carryForward(commits);
        commits.keepFrom(segmentEnd);
        pausedUntilLocation = commits.end() + NEW_BYTES_PER_CARRIED_BYTE * carriedBytes;
        commits.sync(() -> segments.dropOldest(() -> busy = false));
    }
}
