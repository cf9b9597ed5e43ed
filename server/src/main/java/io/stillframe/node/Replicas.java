package io.stillframe.node;

import io.stillframe.environment.Environment;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Roster;
import io.stillframe.range.RangeListener;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.host.RangeHostConfig;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.peer.Peers;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.PeerLinks;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A node's open store and log, the replicas on them, and the links to their peers. */
record Replicas(
        Identity identity,
        Roster roster,
        DiskAge diskAge,
        Store store,
        Loop rangeLoop,
        Wal log,
        PeerLinks links,
        RangeHost ranges) {

    /** Waits for the disk. */
    static Replicas open(
            NodeConfig config, NodeFiles files, Identity identity, Roster roster, Self self, RangeListener listener)
            throws IOException {
        Environment environment = config.environment();
        Loop rangeLoop = environment.newServingLoop("ranges");
        Executor writer = environment.newWorkers("writer", 1);
        Store store = config.disk().openStore(environment, rangeLoop);
        if (identity.replicasToCreate()) {
            Founding founding = Objects.requireNonNull(identity.founding());
            RangeHost.found(store, founding.firstRanges(), founding.gated());
            files.write(identity.withReplicasCreated());
        }
        Wal log = config.disk().openLog(environment, rangeLoop);
        DiskAge diskAge = config.disk().age(log.durablePosition());
        // On the range loop, so that nothing the control loop does can delay a heartbeat or an entry.
        PeerLinks links = new PeerLinks(environment, rangeLoop, self, roster::addressOf);
        Peers peers = (node, lane, frame) -> links.send(node, lane.ordinal(), frame);
        RangeHost ranges = RangeHost.start(new RangeHostConfig(
                identity.nodeId(),
                environment,
                rangeLoop,
                writer,
                log,
                store,
                peers,
                diskAge != DiskAge.CURRENT,
                roster::isUpgraded,
                listener));
        return new Replicas(identity, roster, diskAge, store, rangeLoop, log, links, ranges);
    }

    /** Waits, so not for a loop or a worker. */
    void close() {
        ranges.close();
        links.close();
        Futures.await(CompletableFuture.runAsync(() -> {}, rangeLoop));
        log.close();
    }
}
