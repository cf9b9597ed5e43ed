package io.stillframe.raft;

import java.util.List;

/**
 * One group's durable state. Changes show at once, and reach the disk later, in the order made across all groups.
 * No method blocks. A log that was never written has last index 0, term 0 and no vote.
 */
public interface RaftLog {
    /** The index just before the first entry kept. Its term and timestamp are still known. It rises as space is freed. */
    long baseIndex();

    long lastIndex();

    /** The last entry's timestamp, or the base's if there are no entries. */
    long lastTimestamp();

    /** The term at any index from the base to the last. */
    long termAt(long index);

    /** Adds an entry above the base and at most one past the last, dropping any entries at or after its index. */
    void append(Entry entry);

    /** Drops every entry and sets the base. The term and vote stay, and the saved commit index becomes the base. */
    void reset(long index, long term, long timestamp);

    /**
     * Consecutive entries from {@code from} to at most {@code to}, both inclusive, stopping once they reach the byte
     * limit. If the first is not in memory, returns none, and runs {@code whenLoaded} on the loop when it is worth
     * asking again.
     */
    List<Entry> entries(long from, long to, int bytesMax, Runnable whenLoaded);

    /** About how much of the disk the entries above this index take. It goes by the mean size of those that are not released. */
    long bytesAfter(long index);

    /** The {@link Entry.Kind#MEMBERSHIP} entries that are kept, oldest first. These are always in memory. */
    List<Entry> membershipEntries();

    long term();

    int votedFor();

    void saveVote(long term, int votedFor);

    long savedCommit();

    void saveCommit(long index);

    /** Entries up to this index are applied and sent to all who are keeping up, so they need not stay in memory. */
    void evictThrough(long index);

    /** Entries up to this index are flushed to storage, so the log may drop them when it needs their space. */
    void releaseThrough(long index);
}
