package io.stillframe.wal;

import static java.util.Objects.requireNonNull;

import io.stillframe.raft.Entry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What memory knows of one range's log. It changes only by applying records, in the same way while running and while
 * recovering. Recovery starts in the middle of history, so the index can have gaps until it ends.
 */
final class LogIndex {
    private static final long NEVER = Long.MAX_VALUE;
    private static final int RECORD_OVERHEAD_BYTES = 32;

    private final Locations locations = new Locations();

    /** The term that starts at each index. */
    private final NavigableMap<Long, Long> terms = new TreeMap<>();

    private final NavigableMap<Long, Entry> memberships = new TreeMap<>();
    private LogRecord.State state;
    private long stateLocation = NEVER;
    private long lastTimestamp;
    private long lastTerm;
    private long lastTermStart;
    private long loggedBytes;

    /** Above this index, locations rise with indexes. */
    private long carriedThrough;

    LogIndex(long rangeId) {
        state = new LogRecord.State(rangeId, 0, 0, 0, 0, 0, 0, false);
        terms.put(0L, 0L);
    }

    void apply(LogRecord.Stored record, long location) {
        Entry entry = record.entry();
        if (locations.get(entry.index()) == Locations.UNKNOWN) {
            loggedBytes += entry.payload().length + RECORD_OVERHEAD_BYTES;
        }
        if (record.carried()) {
            carriedThrough = Math.max(carriedThrough, entry.index());
        } else {
            if (entry.index() <= lastIndex()) {
                dropFrom(entry.index());
            }
            lastTimestamp = entry.timestamp();
        }
        locations.put(entry.index(), location);
        if (termAt(entry.index()) != entry.term()) {
            terms.put(entry.index(), entry.term());
            noteLastTerm();
        }
        if (entry.kind() == Entry.Kind.MEMBERSHIP) {
            memberships.put(entry.index(), entry);
        }
    }

    void apply(LogRecord.State record, long location) {
        if (record.reset()) {
            dropFrom(1);
            carriedThrough = 0;
        }
        if (record.reset() || record.baseIndex() != state.baseIndex()) {
            locations.dropThrough(record.baseIndex());
            memberships.headMap(record.baseIndex(), true).clear();
            terms.headMap(record.baseIndex(), true).clear();
            terms.put(record.baseIndex(), record.baseTerm());
            noteLastTerm();
        }
        state = record;
        stateLocation = location;
        lastTimestamp = record.lastTimestamp();
    }

    LogRecord.State state() {
        return state;
    }

    /** About how much all its entries have taken, dropped ones included. */
    long loggedBytes() {
        return loggedBytes;
    }

    boolean wasWritten() {
        return stateLocation != NEVER || !locations.isEmpty();
    }

    long lastIndex() {
        return locations.isEmpty() ? state.baseIndex() : locations.last();
    }

    long lastTimestamp() {
        return lastTimestamp;
    }

    long termAt(long index) {
        return index >= lastTermStart
                ? lastTerm
                : requireNonNull(terms.floorEntry(index)).getValue();
    }

    long locationOf(long index) {
        return locations.get(index);
    }

    List<Entry> memberships() {
        return List.copyOf(memberships.values());
    }

    boolean hasStateBefore(long location) {
        return stateLocation < location;
    }

    /** The highest index, up to a limit, of an entry that is stored before a location; or the base. */
    long lastStoredBefore(long location, long indexMax) {
        long found = state.baseIndex();
        long last = Math.min(indexMax, lastIndex());
        for (long index = found + 1; index <= last; index++) {
            if (locations.get(index) < location) {
                found = index;
            } else if (index > carriedThrough) {
                break;
            }
        }
        return found;
    }

    /** The lowest location of an entry above this index, or {@code Long.MAX_VALUE}. */
    long firstLocationAbove(long floor) {
        long first = Long.MAX_VALUE;
        long last = Math.min(Math.max(floor, carriedThrough) + 1, lastIndex());
        for (long index = floor + 1; index <= last; index++) {
            first = Math.min(first, locations.get(index));
        }
        return first;
    }

    void requireNoGaps() throws DamagedLogException {
        for (long index = state.baseIndex() + 1; index <= lastIndex(); index++) {
            if (locations.get(index) == Locations.UNKNOWN) {
                throw new DamagedLogException("entry " + index + " of range " + state.rangeId() + " is missing");
            }
        }
    }

    private void dropFrom(long index) {
        locations.dropFrom(index);
        memberships.tailMap(index, true).clear();
        terms.tailMap(index, true).clear();
        terms.putIfAbsent(0L, 0L);
        noteLastTerm();
    }

    private void noteLastTerm() {
        lastTermStart = terms.lastKey();
        lastTerm = terms.lastEntry().getValue();
    }
}
