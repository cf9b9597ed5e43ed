package io.stillframe.node;

import io.stillframe.environment.Environment;
import io.stillframe.meta.DiskUse;
import io.stillframe.range.clock.ClockMemo;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** All that a node keeps. Its methods may block, unless they say otherwise. */
public interface NodeDisk {
    /** The node's small files. */
    enum Item {
        /** Who the node is. It is set aside together with the data. */
        IDENTITY,
        /** Peers' addresses and the settings. It stays when the data is set aside, so that the node can rejoin. */
        PEERS,
        /** An operator's hold on an upgrade. It stays too, also while the previous release runs. */
        UPGRADE_HOLD,
        /** The timelines that bind the node. */
        TIMELINES,
        /** Which nodes have Redis transactions that a library would go on with after a break. */
        TRANSACTIONS
    }

    /** Null if it was never written. */
    byte @Nullable [] read(Item item) throws IOException;

    /** Replaces it, durably and all at once. */
    void write(Item item, byte[] content) throws IOException;

    /** Whether these files, whose log ends at the position, are the ones last claimed, as the node left them. */
    DiskAge age(long logPosition) throws IOException;

    /** Records that these very files are the node's. They count as current from the next noted position on. */
    void claim() throws IOException;

    /** Remembers, apart from these files, how far their log is durable. It never blocks. */
    void noteLogPosition(long position);

    /** Memory for a {@link ClockMemo}, which is kept as long as the log's position is. It never blocks. */
    ByteBuffer clockMemory();

    /** Whether a store has been opened here, and has left any of its tables. */
    boolean hasStore() throws IOException;

    /** The disk's owner closes the store, once the environment's threads have ended. */
    Store openStore(Environment environment, Loop timers);

    Wal openLog(Environment environment, Loop rangeLoop, Wal.Past past) throws IOException;

    /** Counts as used the bytes that the store may take at any moment. */
    DiskUse use(long headroomBytes) throws IOException;

    /** Frees the space that the {@link Ballast} holds, if any. */
    void dropBallast() throws IOException;
}
