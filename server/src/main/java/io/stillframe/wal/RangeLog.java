package io.stillframe.wal;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.raft.Entry;
import io.stillframe.raft.RaftLog;
import java.util.Collection;
import java.util.List;

/** One range's share of the node's log. */
final class RangeLog implements RaftLog {
    private final long rangeId;
    private final LogIndex index;
    private final GroupCommit commits;
    private final RecentEntries recent;
    private final OldEntries old;
    private long released;
    private long releasedBytes;
    private long rewrites;

    RangeLog(LogIndex index, GroupCommit commits, RecentEntries recent, OldEntries old) {
        this.rangeId = index.state().rangeId();
        this.index = index;
        this.commits = commits;
        this.recent = recent;
        this.old = old;
    }

    @Override
    public long baseIndex() {
        return index.state().baseIndex();
    }

    @Override
    public long lastIndex() {
        return index.lastIndex();
    }

    @Override
    public long lastTimestamp() {
        return index.lastTimestamp();
    }

    @Override
    public long termAt(long entryIndex) {
        check(entryIndex >= baseIndex() && entryIndex <= lastIndex(), "a term is asked for only within the log");
        return index.termAt(entryIndex);
    }

    @Override
    public void append(Entry entry) {
        check(entry.index() > baseIndex() && entry.index() <= lastIndex() + 1, "a log has no gaps");
        check(entry.index() > released, "a released entry is never replaced");
        check(entry.term() >= index.termAt(entry.index() - 1), "terms never fall along a log");
        if (entry.index() <= lastIndex()) {
            forgetFrom(entry.index());
        }
        LogRecord.Stored record = new LogRecord.Stored(rangeId, entry, false);
        index.apply(record, commits.addChange(record));
        recent.add(entry);
    }

    @Override
    public void reset(long baseIndex, long baseTerm, long timestamp) {
        forgetFrom(0);
        released = baseIndex;
        releasedBytes = index.loggedBytes();
        change(new LogRecord.State(rangeId, term(), votedFor(), baseIndex, baseIndex, baseTerm, timestamp, true));
    }

    @Override
    public List<Entry> entries(long from, long to, int bytesMax, Runnable whenLoaded) {
        check(from > baseIndex(), "only entries above the base are asked for");
        if (from > Math.min(to, lastIndex())) {
            return List.of();
        }
        List<Entry> entries = recent.select(from, to, bytesMax);
        return entries.isEmpty() ? old.select(this, from, to, bytesMax, whenLoaded) : entries;
    }

    @Override
    public List<Entry> membershipEntries() {
        return index.memberships();
    }

    @Override
    public long term() {
        return index.state().term();
    }

    @Override
    public int votedFor() {
        return index.state().votedFor();
    }

    @Override
    public void saveVote(long term, int votedFor) {
        change(state(term, votedFor, savedCommit(), baseIndex()));
    }

    @Override
    public long savedCommit() {
        return index.state().commit();
    }

    @Override
    public void saveCommit(long commit) {
        if (commit != savedCommit()) {
            change(state(term(), votedFor(), commit, baseIndex()));
        }
    }

    @Override
    public void evictThrough(long entryIndex) {
        recent.dropThrough(Math.min(entryIndex, lastIndex()));
    }

    @Override
    public void releaseThrough(long entryIndex) {
        releasedBytes = index.loggedBytes() - bytesAfter(entryIndex);
        released = Math.max(released, Math.min(entryIndex, lastIndex()));
    }

    @Override
    public long bytesAfter(long entryIndex) {
        long unreleased = lastIndex() - Math.max(released, baseIndex());
        double share = unreleased <= 0 ? 0 : (double) Math.clamp(lastIndex() - entryIndex, 0, unreleased) / unreleased;
        return (long) (share * (index.loggedBytes() - releasedBytes));
    }

    boolean wasWritten() {
        return index.wasWritten();
    }

    /** How many times entries were replaced. What was read before the last time may be stale. */
    long rewrites() {
        return rewrites;
    }

    EntryReader.Address addressOf(long entryIndex) {
        return new EntryReader.Address(rangeId, entryIndex, index.locationOf(entryIndex));
    }

    void evictOlderHalf() {
        recent.dropOlderHalf();
    }

    /**
     * Stops depending on what is stored before a location, but for the unreleased entries, whose addresses are added
     * to the collection. The caller must carry those forward.
     */
    void vacate(long location, Collection<EntryReader.Address> unreleased) {
        long lastAffected = index.lastStoredBefore(location, lastIndex());
        if (lastAffected == baseIndex() && !index.hasStateBefore(location)) {
            return;
        }
        long newBase = lastAffected <= released ? lastAffected : index.lastStoredBefore(location, released);
        restateWithBase(newBase);
        recent.dropThrough(newBase);
        for (long entryIndex = newBase + 1; entryIndex <= lastAffected; entryIndex++) {
            if (index.locationOf(entryIndex) < location) {
                unreleased.add(addressOf(entryIndex));
            }
        }
    }

    void restate() {
        restateWithBase(baseIndex());
    }

    /** What its state would be with every released entry dropped. */
    LogRecord.State stateWithoutReleased() {
        return state(term(), votedFor(), savedCommit(), Math.max(released, baseIndex()));
    }

    long firstUnreleasedLocation() {
        return index.firstLocationAbove(Math.max(released, baseIndex()));
    }

    /** Stores an entry again at the end of the log, unless it was replaced while it was being read. */
    void carryForward(Entry entry, long oldLocation) {
        if (index.locationOf(entry.index()) == oldLocation) {
            LogRecord.Stored record = new LogRecord.Stored(rangeId, entry, true);
            index.apply(record, commits.add(record));
        }
    }

    private void restateWithBase(long base) {
        LogRecord.State record = state(term(), votedFor(), savedCommit(), base);
        index.apply(record, commits.add(record));
    }

    private LogRecord.State state(long term, int votedFor, long commit, long baseIndex) {
        long baseTerm = index.termAt(baseIndex);
        return new LogRecord.State(rangeId, term, votedFor, commit, baseIndex, baseTerm, lastTimestamp(), false);
    }

    private void change(LogRecord.State record) {
        index.apply(record, commits.addChange(record));
    }

    private void forgetFrom(long entryIndex) {
        rewrites++;
        recent.dropFrom(entryIndex);
    }
}
