package io.stillframe.sim.cluster;

import static io.stillframe.sim.Proxies.forward;
import static io.stillframe.sim.Proxies.proxy;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Parcel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A store that tells the ledger of each version that it commits, and ends its pages early. Copies, exports and scans
 * of a few keys then take many pages, as those of a large range do.
 */
final class WatchedStore {
    private static final int COPIED_ROW_BYTES = 100;

    private final World world;

    private WatchedStore(World world) {
        this.world = world;
    }

    static Store wrap(Store store, World world) {
        WatchedStore watcher = new WatchedStore(world);
        return proxy(Store.class, (_, method, arguments) -> switch (forward(store, method, arguments)) {
            case Store.Batch batch -> watcher.record(batch, store);
            case Store.Snapshot snapshot -> watcher.shortenPages(snapshot);
            case null -> null;
            case Object other -> other;
        });
    }

    private Store.Batch record(Store.Batch batch, Store store) {
        List<Version> versions = new ArrayList<>();
        long[] copiedThreshold = {0};
        Map<Parcel, Long> ingestedAt = new LinkedHashMap<>();
        return proxy(Store.Batch.class, (_, method, arguments) -> {
            if (method.getName().equals("raiseGcThreshold")) {
                copiedThreshold[0] = (Long) arguments[0];
            } else if (method.getName().equals("put") && !wasEmptied((Version) arguments[0], copiedThreshold[0])) {
                versions.add((Version) arguments[0]);
            } else if (method.getName().equals("ingest")) {
                ingestedAt.put((Parcel) arguments[0], (Long) arguments[arguments.length - 1]);
            } else if (method.getName().equals("cachedLatest")
                    && world.misreadingStores().contains(store)) {
                return Misreader.misread((Key) arguments[0], batch.cachedLatest((Key) arguments[0]));
            } else if (method.getName().equals("commit")) {
                versions.forEach(world.ledger()::add);
                batch.commit();
                ingestedAt.forEach((parcel, timestamp) -> recordRows(store, parcel.span(), timestamp));
                return null;
            }
            return forward(batch, method, arguments);
        });
    }

    /** A copy may bring what its sender's GC has left of an expired value. */
    private static boolean wasEmptied(Version version, long threshold) {
        return Version.hasExpired(version.expires(), threshold) && version.value().length == 0;
    }

    /** A parcel's rows can be seen only through the store, where they have just become the newest. */
    private void recordRows(Store store, Span span, long timestamp) {
        PageLimits everything = new PageLimits(Integer.MAX_VALUE, Integer.MAX_VALUE);
        try (Store.Snapshot snapshot = store.snapshot()) {
            snapshot
                    .read(
                            Cursor.at(span.start()),
                            span.end(),
                            Selection.history(Math.max(timestamp - 1, snapshot.gcThreshold()), Long.MAX_VALUE),
                            everything)
                    .versions()
                    .stream()
                    .filter(version -> version.timestamp() == timestamp)
                    .forEach(world.ledger()::add);
        } catch (DamagedStoreException _) {
            // Only one host's disk is damaged, so the range's other replicas record them.
        }
    }

    private Store.Snapshot shortenPages(Store.Snapshot snapshot) {
        return proxy(Store.Snapshot.class, (_, method, arguments) -> {
            if (method.getName().equals("read") && arguments[arguments.length - 1] instanceof PageLimits asked) {
                int versions = Math.min(asked.versions(), world.shape().pageVersionsMax());
                arguments[arguments.length - 1] = new PageLimits(asked.scannedBytes(), versions);
            } else if (method.getName().equals("copy")) {
                int versions = world.shape().pageVersionsMax();
                arguments[arguments.length - 1] = new PageLimits(Math.min(versions, 4096) * COPIED_ROW_BYTES, versions);
            }
            return forward(snapshot, method, arguments);
        });
    }
}
