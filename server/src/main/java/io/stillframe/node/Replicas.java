package io.stillframe.node;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.Environment;
import io.stillframe.meta.DiskUse;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Roster;
import io.stillframe.range.RangeListener;
import io.stillframe.range.host.RangeHost;
import io.stillframe.range.host.RangeHostConfig;
import io.stillframe.range.host.RangeThreads;
import io.stillframe.range.olddisk.DiskAge;
import io.stillframe.range.olddisk.Doubts;
import io.stillframe.range.peer.Peers;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.PeerLinks;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.DamagedLogException;
import io.stillframe.wal.Wal;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A node's open store and log, the replicas on them, and the links to their peers. */
record Replicas(
        Identity identity,
        Roster roster,
        DiskAge diskAge,
        Store store,
        RangeThreads threads,
        Loop copyLoop,
        Wal log,
        PeerLinks links,
        PeerLinks copyLinks,
        ClientCourier courier,
        RangeHost ranges) {

    /** Waits for the disk. */
    static Replicas open(
            NodeConfig config, NodeFiles files, Identity identity, Roster roster, Self self, RangeListener listener)
            throws IOException {
        Environment environment = config.environment();
        RangeThreads threads = RangeThreads.start(environment);
        boolean isNew = identity.replicasToCreate();
        if (!isNew && !config.disk().hasStore()) {
            throw new DamagedStoreException("its files are missing", null);
        }
        Store store = config.disk().openStore(environment, threads.first());
        if (isNew && identity.isFounder()) {
            Founding founding = Objects.requireNonNull(identity.founding());
            RangeHost.found(store, founding.firstRanges(), founding.gated());
        }
        Wal log = config.disk().openLog(environment, threads.loop(), pastOfLog(identity));
        try {
            if (isNew) {
                files.write(identity.withReplicasCreated());
            }
            files.noteLogOpened();
            return start(config, identity, roster, self, listener, store, log, threads);
        } catch (IOException | RuntimeException failure) {
            log.close();
            throw failure;
        }
    }

    private static Wal.Past pastOfLog(Identity identity) {
        if (identity.replicasToCreate()) {
            return Wal.Past.MAYBE_NEW;
        }
        if (identity.format() < Identity.FORMAT_OF_V07) {
            return Wal.Past.ANY_RELEASE;
        }
        return identity.format() < Identity.FORMAT_WITH_LOG_NOTES ? Wal.Past.SINCE_V07 : Wal.Past.THIS_RELEASE;
    }

    private static Replicas start(
            NodeConfig config,
            Identity identity,
            Roster roster,
            Self self,
            RangeListener listener,
            Store store,
            Wal log,
            RangeThreads threads)
            throws IOException {
        Environment environment = config.environment();
        if (log.witnessed(identity.nodeId()) > 0) {
            throw new DamagedLogException("it knows node " + identity.nodeId() + " as a peer, so it is another node's");
        }
        DiskAge diskAge = config.disk().age(log.durablePosition());
        if (diskAge == DiskAge.OLD) {
            throw new DamagedLogException("it has lost its end, or gone back in time, since the node last ran");
        }
        DiskAge assumedAge = Doubts.assumedAge(log, diskAge);
        DiskUse disk = config.disk().use(store.headroomBytes());
        store.setDiskSpace(disk.spareBytes(), disk.nearlyFull());
        // On a range thread, so that nothing the control loop does can delay a heartbeat or an entry.
        PeerLinks links = new PeerLinks(environment, threads.first(), self, roster::addressOf);
        // But not those for copies, whose socket calls would take most of that loop's time. See
        // journal/copying-files.md.
        Loop copyLoop = environment.newLoop("copy-links");
        PeerLinks copyLinks = new PeerLinks(environment, copyLoop, self, roster::addressOf);
        Peers peers =
                (node, lane, frame) -> (lane == Peers.Lane.BULK ? copyLinks : links).send(node, lane.ordinal(), frame);
        ClientCourier courier = new ClientCourier(environment, config.address(), self);
        RangeHost ranges = RangeHost.start(new RangeHostConfig(
                identity.nodeId(),
                environment,
                threads,
                log,
                store,
                peers,
                courier,
                diskAge,
                disk.spareBytes(),
                roster::has,
                listener));
        links.watchPorts(ranges::onPortClosed);
        return new Replicas(
                identity, roster, assumedAge, store, threads, copyLoop, log, links, copyLinks, courier, ranges);
    }

    /** Takes a peer's frame, and gives the loop that its link belongs on. */
    Loop receive(byte[] frame) {
        return ranges.receive(frame).isOfCopy() ? copyLoop : threads.first();
    }

    /** Waits, so not for a loop or a worker. */
    void close() {
        ranges.close();
        links.close();
        copyLinks.close();
        courier.close();
        Futures.await(CompletableFuture.runAsync(() -> {}, threads.loop()));
        log.close();
    }
}
