package io.stillframe.range;

import io.stillframe.environment.Environment;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * What {@code RangeHost.start} needs.
 *
 * @param loop the range loop, on which the log was opened
 * @param writer the store's one writer thread
 * @param diskInDoubt whether the disk may be older than the one that the node last ran on
 * @param isUpgraded whether every node runs this release; any thread may ask
 */
public record RangeHostConfig(
        int nodeId,
        Environment environment,
        Loop loop,
        Executor writer,
        Wal wal,
        Store store,
        Peers peers,
        boolean diskInDoubt,
        BooleanSupplier isUpgraded,
        Listener listener) {

    /** Hears of events on the range loop, and must not hold it up. */
    public interface Listener {
        /** This node now leads the metadata group. */
        void onMetaLease(MetaLease lease);

        /** A range's bounds, members or leader changed, as this node sees it. */
        void onRangeChanged(long rangeId);

        /** The disk is not older than peers remember, and the replicas have begun to vote and answer. */
        void onVouchedFor();

        /** The log is on disk up to the position. Nothing that rests on that has been sent yet. */
        void onLogDurable(long position);

        /** A peer has seen this node further on than its disk is. It must set its data aside and rejoin as new. */
        void onStaleDisk(String evidence);
    }
}
