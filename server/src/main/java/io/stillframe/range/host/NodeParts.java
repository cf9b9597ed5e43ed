package io.stillframe.range.host;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.environment.Environment;
import io.stillframe.environment.Feature;
import io.stillframe.environment.NodeMemory;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.apply.LogRoom;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.clock.Timelines;
import io.stillframe.range.olddisk.DiskCheck;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.Outbox;
import io.stillframe.range.peer.TimeExchange;
import io.stillframe.range.replica.CatchUpPace;
import io.stillframe.range.replica.NodeHealth;
import io.stillframe.range.replica.NodeServices;
import io.stillframe.range.replica.ReplicaSets;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.replica.ReplicaWalk;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Makes the parts of the range layer that belong to the whole node. They know little of replicas. */
final class NodeParts {
    /** They mostly wait for the disk. */
    private static final int COPY_THREADS = 4;

    final ReplicaTable replicas = new ReplicaTable();
    final Store store;
    final DiskCheck diskCheck;
    final DamageWatch damage;
    final LogRoom room;
    final Outbox outbox;
    final TimeExchange timeExchange;
    final NodeServices services;

    /** Threads for reads of the store that are not a client's. */
    final Executor background;

    NodeParts(RangeHostConfig config, RandomGenerator random) {
        Environment environment = config.environment();
        Loop loop = config.threads().loop();
        Wal wal = config.wal();
        int self = config.nodeId();
        store = config.store();

        ClusterClock clock = new ClusterClock(environment::steadyNanos);
        Timelines knownTimelines = new Timelines(self, environment, clock);
        wal.keepParity();
        wal.keepCopyOnce(() -> config.has(Feature.LOG_END_COPY));
        diskCheck = new DiskCheck(wal, config.diskAge(), config.listener()::onStaleDisk);
        outbox = new Outbox(self, environment, random.nextLong(), config.peers(), diskCheck, clock, knownTimelines);
        timeExchange = new TimeExchange(self, environment, outbox, knownTimelines, diskCheck.hasRunBefore());
        ReplicaWalk walk = new ReplicaWalk(loop, environment, replicas);
        NodeHealth health = new NodeHealth(self, walk, config.listener());
        Liveness liveness = new Liveness(
                environment,
                diskCheck,
                outbox,
                clock,
                timeExchange,
                () -> config.has(Feature.REVOKED_PROMISES),
                health);
        Vouching vouching =
                new Vouching(self, wal, loop, diskCheck, liveness, replicas.replay, config.listener()::onVouchedFor);
        services = new NodeServices(
                wal,
                new CatchUpPace(loop),
                liveness,
                vouching,
                health,
                walk,
                new ReplicaSets(walk),
                clock,
                knownTimelines);

        background = environment.newBackgroundWorkers("copy", COPY_THREADS);
        damage = new DamageWatch(environment);
        String inTheLog = wal.skippedDamage();
        if (inTheLog != null) {
            // Nothing is lost, but the disk is suspect, so the node is rebuilt in its turn.
            damage.noted(new DamagedStoreException("in its log, " + inTheLog, null));
        }
        room = new LogRoom(wal, config.spareBytes(), environment.memory().budget(NodeMemory.Share.TRANSACTIONS));
    }
}
