package io.stillframe.wal;

import io.stillframe.environment.Environment;
import io.stillframe.raft.RaftLog;
import io.stillframe.runtime.Loop;
import java.io.IOException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's write-ahead log. Its loop calls it, and callbacks run there. That loop's strands may also use the logs of their
 * own ranges, sync, and use the positions and notes. No method blocks.
 */
public interface Wal extends AutoCloseable {
    /** What may have been done in a log's directory before. */
    enum Past {
        /** Perhaps nothing. Otherwise a directory without a log is damage. */
        MAYBE_NEW,

        /** Release 0.5.0 may have run since this one, and deleted an unused segment without moving the end mark. */
        ANY_RELEASE,

        /** Release 0.7.0 may have run since this one. It does not always leave a note of the log's end. */
        SINCE_V07,

        THIS_RELEASE
    }

    /**
     * Reads the log in a directory, or starts an empty one, and takes the directory over. This blocks, so call it off
     * the loop. From then on, an I/O error halts the environment.
     *
     * @throws DamagedLogException if anything that was acknowledged as durable cannot be read, and may still be needed
     */
    static Wal open(Environment environment, Loop loop, LogDirectory directory, WalOptions options) throws IOException {
        return open(environment, loop, directory, options, Past.MAYBE_NEW);
    }

    /** The same, but checks the directory against its past. */
    static Wal open(Environment environment, Loop loop, LogDirectory directory, WalOptions options, Past past)
            throws IOException {
        try {
            return new SegmentedWal(environment, loop, directory, options, past);
        } catch (IOException e) {
            directory.close();
            throw e;
        }
    }

    /** The log of a range; the same object each time. Asking for one writes nothing. */
    RaftLog log(long rangeId);

    /**
     * Frees all that is kept of an empty log, for a range that has left. Its term and vote may be lost, and the
     * log's object must not be used any more.
     */
    void forget(long rangeId);

    /** The ranges whose logs were written, and not forgotten. */
    Set<Long> rangeIds();

    /**
     * Runs the callback once every change made so far is on disk; later, never from inside this call. Callbacks run
     * in order. Changes are written only when someone asks, and those made during one fsync share the next.
     */
    void sync(Runnable whenDurable);

    /** The same, but the callback runs on the log's own strand, and so holds up no other. */
    void syncOnStrand(Runnable whenDurable);

    /**
     * Records that the entries released so far are not needed, and keeps them. Damage to them, or to anything else
     * before the first unreleased entry, then costs only those entries. Releases before 0.6.0 cannot read the record.
     */
    void checkpoint();

    /** From now on the log keeps what it needs to mend a bad sector. The logs of releases before 0.7.1 have none of it. */
    void keepParity();

    /**
     * Once this is true, the log keeps a second copy of its end for good. A batch then takes one sync in place of two, and
     * a start can mend it. Releases before 0.8.0 take the copy for damage.
     */
    void keepCopyOnce(BooleanSupplier allowed);

    /** The damage that opening the log mended, or got past by a checkpoint, if any. */
    @Nullable
    String skippedDamage();

    /** Whether getting past that damage also left this {@linkplain DamagedLogException#location location} behind. */
    boolean hasSkipped(long location);

    /** How many changes to range logs are on disk, over the node's whole life. Witness notes do not count. */
    long durablePosition();

    /** Makes the position grow with the next sync, as so many changes would. */
    void advancePosition(long changes);

    /** The highest durable position that a peer is known to have reached, or 0. */
    long witnessed(int node);

    /** Notes a peer's position if it is higher. Cheap to call often: the next sync writes only the latest. */
    void witness(int node, long position);

    /** Stops carrying the witnessed positions of these nodes forward. A start may still find any of them. */
    void forgetWitnessed(int firstNode, int lastNode);

    /** The last that was saved, or no bytes. */
    byte[] note();

    /** Replaces the one small note that the log keeps for the node. It counts as a change. */
    void saveNote(byte[] content);

    /** How much of the disk the log fills before it drops released entries. */
    long budgetBytes();

    /** Bytes that wait to be written. */
    long pendingBytes();

    /** Bytes appended since the log was opened, plus those found in it then. */
    long writtenBytes();

    /** Stops at once, as a crash would: what was not synced may be lost. Any thread may call it. */
    @Override
    void close();
}
