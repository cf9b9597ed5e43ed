package io.stillframe.range.host;

import io.stillframe.environment.Environment;
import io.stillframe.environment.Feature;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.raft.Leadership;
import io.stillframe.range.RangeChange;
import io.stillframe.range.SealedData;
import io.stillframe.range.apply.Applier;
import io.stillframe.range.apply.ApplyMeter;
import io.stillframe.range.apply.Baselines;
import io.stillframe.range.apply.ColdKeys;
import io.stillframe.range.apply.DamagedWrites;
import io.stillframe.range.apply.ExpiryHorizon;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.LargeWrites;
import io.stillframe.range.apply.LogHolds;
import io.stillframe.range.apply.Parcels;
import io.stillframe.range.apply.StoreWriter;
import io.stillframe.range.apply.TailReplay;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.compare.Comparisons;
import io.stillframe.range.compare.Quarantine;
import io.stillframe.range.copy.CopyReceiver;
import io.stillframe.range.copy.CopySender;
import io.stillframe.range.copy.Mending;
import io.stillframe.range.copy.StalledReplicas;
import io.stillframe.range.copy.Starvation;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerMessage;
import io.stillframe.range.repair.LocalRepairs;
import io.stillframe.range.repair.RebuildTools;
import io.stillframe.range.replica.FlushPace;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.MarkTable;
import io.stillframe.range.replica.Messenger;
import io.stillframe.range.replica.NodeHealth;
import io.stillframe.range.replica.PerLoop;
import io.stillframe.range.replica.RangeLoop;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaServices;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.AbsentRanges;
import io.stillframe.range.reshape.EarlyProbes;
import io.stillframe.range.reshape.LeaseShedder;
import io.stillframe.range.reshape.Lifecycle;
import io.stillframe.range.reshape.RangeChanger;
import io.stillframe.range.reshape.RangeMerges;
import io.stillframe.range.reshape.Remnants;
import io.stillframe.range.reshape.Tombstones;
import io.stillframe.range.serve.Confirmations;
import io.stillframe.range.serve.Door;
import io.stillframe.range.serve.EarlyReads;
import io.stillframe.range.serve.HeldLeases;
import io.stillframe.range.serve.LocalTimelines;
import io.stillframe.range.serve.MetaTerm;
import io.stillframe.range.serve.Reads;
import io.stillframe.range.serve.Requests;
import io.stillframe.range.serve.SealedReplicas;
import io.stillframe.range.state.Applied;
import io.stillframe.range.state.RangeStore;
import io.stillframe.range.txn.Transactions;
import io.stillframe.runtime.Loop;
import io.stillframe.wal.Wal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Makes the parts that run a node's replicas, from the bottom up, and gives each the others that it needs. */
final class LoopParts implements Replica.Events {
    final LocalNode node;
    final ReplicaTable replicas;
    final ReplicaServices services;
    final Baselines baselines;
    final Flusher flusher;
    final ExpiryHorizon expiryHorizon;
    final Parcels parcels;
    final ApplyMeter applyMeter;
    final PerLoop<Applier> appliers;
    final Remnants remnants;
    final Lifecycle lifecycle;
    final LeaseShedder leaseShedder;
    final Comparisons comparisons;
    final CopySender copySender;
    final CopyReceiver copyReceiver;
    final Mending mending;
    final Inbox inbox;
    final Confirmations confirmations;
    final Door door;
    final Reads reads;
    final Requests ofOneRange;
    final Transactions requests;
    final HeldLeases leases;
    final LocalTimelines timelines;
    final LocalRepairs repairs;

    private final NodeParts shared;
    private final RangeMerges merges;
    private final Tombstones tombstones;

    LoopParts(RangeHostConfig config, NodeParts shared, RandomGenerator random, RangeStore stored) {
        Environment environment = config.environment();
        Loop loop = config.threads().loop();
        Wal wal = config.wal();
        int self = config.nodeId();
        node = new LocalNode(self, environment, loop, random, config.listener());
        this.shared = shared;
        replicas = shared.replicas;
        Liveness liveness = shared.services.liveness();
        NodeHealth health = shared.services.health();
        ClusterClock clock = shared.services.clock();

        FlushPace pace = new FlushPace(loop);
        Function<Loop, ReplicaScheduler> newScheduler =
                on -> new ReplicaScheduler(on, node, replicas, wal, pace, node.listener()::onLogDurable);
        ReplicaScheduler scheduler = newScheduler.apply(loop);
        health.watchLog(scheduler);
        PerLoop<RangeLoop> loops = newLoops(config, newScheduler);
        Messenger messenger = new Messenger(node, shared.outbox, shared.services.vouching(), this::receiveFromSelf);
        services = new ReplicaServices(node, shared.services, scheduler, messenger, loops);

        StoreWriter writer = new StoreWriter(
                node, config.threads().writer(), config.threads().writers(), stored);
        baselines = new Baselines(node, shared.store, wal, writer, shared.room);
        LogHolds logHolds = new LogHolds(node, liveness, shared.room, baselines);
        flusher = new Flusher(node, shared.services.walk(), shared.store, wal, scheduler, shared.room, logHolds);
        expiryHorizon = new ExpiryHorizon(shared.services.walk(), shared.store, flusher);
        parcels = new Parcels(node, replicas, shared.store, liveness, flusher);

        EarlyProbes earlyProbes = new EarlyProbes(loop);
        merges = new RangeMerges(node, messenger, clock, () -> config.has(Feature.JOINED_FENCES));
        tombstones = new Tombstones(replicas, wal, writer, scheduler, flusher);
        TailReplay tails = new TailReplay(node, shared.store, shared.background, shared.damage);
        remnants = new Remnants(services, writer, tails, tombstones);
        lifecycle = new Lifecycle(services, this, replicas, writer, merges, tombstones, earlyProbes, remnants);
        ColdKeys coldKeys = new ColdKeys(node, shared.store);
        applyMeter = new ApplyMeter(clock::now);
        LargeWrites largeWrites = new LargeWrites(environment);
        DamagedWrites damagedWrites = new DamagedWrites(node, shared.store, writer, flusher);
        appliers = loops.map(own -> new Applier(
                node,
                replicas,
                shared.store,
                writer,
                shared.room,
                own,
                largeWrites,
                applyMeter,
                coldKeys,
                shared.damage,
                parcels,
                damagedWrites,
                lifecycle));
        for (RangeLoop own : loops.all()) {
            Applier applier = appliers.all().get(own.number());
            own.scheduler().onEachRound(applier::dispatch);
            health.watchLog(own.scheduler());
            health.watchWriter(applier.writerBusy);
        }
        leaseShedder = new LeaseShedder(node, liveness, health, shared.services.sets());

        comparisons = new Comparisons(services, new Quarantine(services, writer, flusher, shared.damage, leaseShedder));
        copySender = new CopySender(
                services,
                replicas,
                shared.store,
                writer,
                logHolds,
                baselines,
                shared.damage,
                shared.background,
                leaseShedder,
                comparisons);
        RebuildTools shop = new RebuildTools(
                node, replicas, remnants, shared.store, writer, tails, shared.damage, flusher, lifecycle, clock);
        StalledReplicas stalls = new StalledReplicas(services, replicas, shared.room, shop::readThrough);
        Starvation starvation = new Starvation(loop);
        copyReceiver = new CopyReceiver(
                services,
                replicas,
                shared.store,
                writer,
                shared.room,
                starvation,
                stalls,
                flusher,
                shared.background,
                lifecycle,
                remnants);
        mending = new Mending(
                node,
                shared.services.walk(),
                shared.services.sets(),
                remnants,
                shared.store,
                scheduler,
                shared.damage,
                starvation,
                stalls,
                leaseShedder,
                comparisons,
                shared.background);
        AbsentRanges absent = new AbsentRanges(services, replicas.replay, tombstones, earlyProbes);
        confirmations = new Confirmations(
                services.loops().any().strand(),
                shared.outbox,
                services.shared().clock());
        inbox = new Inbox(
                services,
                replicas,
                shared.timeExchange,
                shared.room,
                starvation,
                stalls,
                appliers,
                tombstones,
                merges,
                absent,
                copySender,
                lifecycle,
                copyReceiver,
                comparisons,
                confirmations);

        door = new Door(node.id(), replicas);
        reads = new Reads(node, replicas, shared.store, clock, mending, confirmations, door);
        ofOneRange = new Requests(
                services,
                replicas,
                shared.store,
                reads,
                new EarlyReads(node, replicas, shared.store),
                shared.room,
                confirmations);
        requests = new Transactions(services, replicas, ofOneRange, shared.store, writer, config.courier());
        leases = new HeldLeases(shared.services, confirmations);
        repairs = new LocalRepairs(shop);
        timelines = new LocalTimelines(node, replicas, clock, shared.services.timelines(), shared.timeExchange);
    }

    private static PerLoop<RangeLoop> newLoops(RangeHostConfig config, Function<Loop, ReplicaScheduler> newScheduler) {
        List<RangeLoop> loops = new ArrayList<>();
        while (loops.size() < config.threads().writers().size()) {
            Loop strand = config.threads().loop().newStrand();
            loops.add(new RangeLoop(
                    loops.size(),
                    strand,
                    newScheduler.apply(strand),
                    new MarkTable(),
                    config.environment().newRandom()));
        }
        return new PerLoop<>(List.copyOf(loops));
    }

    SealedData newSealedData(Consumer<Span> onRead) {
        return new SealedReplicas(node, replicas, shared.store, services.messenger(), shared.damage, onRead);
    }

    RangeChanger newChanger(RangeChange change, CompletableFuture<List<Route>> result) {
        return new RangeChanger(
                node, replicas, shared.services.wal(), shared.services.liveness(), tombstones, change, result);
    }

    @Override
    public void onCommit(Replica replica) {
        appliers.of(replica).enqueue(replica);
    }

    @Override
    public void onServing(Replica replica, Leadership leadership) {
        node.listener().onRangeChanged(replica.id);
        if (replica.id == RangeDescriptor.META_ID) {
            MetaTerm.begin(node, shared.store, shared.background, confirmations, replica, leadership);
        }
        merges.resume(replica);
    }

    @Override
    public synchronized void startCopy(Replica replica, int member) {
        copySender.enqueue(replica, member);
        node.listener().onRangeChanged(replica.id);
    }

    @Override
    public void onNewState(Replica replica) {
        baselines.onNewState(replica);
        expiryHorizon.onNewState(replica);
        comparisons.onNewState(replica);
        requests.onChanged(replica);
    }

    @Override
    public synchronized void onApplied(Replica replica, Applied result) {
        baselines.onApplied(replica, result);
        comparisons.onApplied(replica, result);
        requests.onChanged(replica);
    }

    private void receiveFromSelf(PeerMessage.ForRange message) {
        inbox.onRangeMessage(node.id(), message);
    }
}
