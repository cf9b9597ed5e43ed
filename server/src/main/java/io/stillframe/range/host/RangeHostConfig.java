package io.stillframe.range.host;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Feature;
import io.stillframe.range.RangeListener;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.peer.Peers;
import io.stillframe.range.txn.Courier;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.util.function.Predicate;

/**
 * What {@code RangeHost.start} needs.
 *
 * @param threads with the loop on which the log was opened
 * @param diskAge what the machine can tell of whether the disk is the one that the node last ran on
 * @param spareBytes of the disk, within which the replay must stay until that is measured again
 * @param features which are on; any thread may ask
 */
public record RangeHostConfig(
        int nodeId,
        Environment environment,
        RangeThreads threads,
        Wal wal,
        Store store,
        Peers peers,
        Courier courier,
        DiskAge diskAge,
        long spareBytes,
        Predicate<Feature> features,
        RangeListener listener) {

    /** Whether the upgrade that turns the feature on has been finalized. */
    public boolean has(Feature feature) {
        return features.test(feature);
    }
}
