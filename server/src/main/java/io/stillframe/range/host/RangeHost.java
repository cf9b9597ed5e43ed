package io.stillframe.range.host;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.governor.Governor;
import io.stillframe.governor.Urgency;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.Activity;
import io.stillframe.range.ApplyDelays;
import io.stillframe.range.ExportTrail;
import io.stillframe.range.Integrity;
import io.stillframe.range.KeyDemand;
import io.stillframe.range.ParcelPost;
import io.stillframe.range.RangeChange;
import io.stillframe.range.Ranges;
import io.stillframe.range.RepairPort;
import io.stillframe.range.ReplicaChanges;
import io.stillframe.range.ReplicaStatus;
import io.stillframe.range.SealedData;
import io.stillframe.range.TimelinePort;
import io.stillframe.range.apply.ApplyMeter;
import io.stillframe.range.apply.Baselines;
import io.stillframe.range.apply.ExpiryHorizon;
import io.stillframe.range.apply.Flusher;
import io.stillframe.range.apply.Parcels;
import io.stillframe.range.clock.ClusterClock;
import io.stillframe.range.copy.Mending;
import io.stillframe.range.health.HealthExchange;
import io.stillframe.range.health.Ruling;
import io.stillframe.range.olddisk.Absences;
import io.stillframe.range.olddisk.PeerNews;
import io.stillframe.range.olddisk.Sighting;
import io.stillframe.range.olddisk.Vouching;
import io.stillframe.range.peer.Liveness;
import io.stillframe.range.peer.PeerCodec;
import io.stillframe.range.peer.PeerFrame;
import io.stillframe.range.replica.CatchUpPace;
import io.stillframe.range.replica.LocalNode;
import io.stillframe.range.replica.NodeHealth;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaScheduler;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.reshape.RangeChanger;
import io.stillframe.range.serve.Door;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.RangeStore;
import io.stillframe.runtime.Loop;
import io.stillframe.storage.Store;
import io.stillframe.wal.Wal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** {@link Ranges} on one node's {@link RangeParts}. It also runs the few timers that all of its replicas share. */
public final class RangeHost implements Ranges, AutoCloseable {
    private static final Duration WITNESS_SYNC = Duration.ofSeconds(1);
    private static final Duration PEER_REVIEW = Duration.ofSeconds(30);

    private final NodeParts shared;
    private final LoopParts parts;
    private final LocalNode node;
    private final ReplicaTable replicas;
    private final ReplicaScheduler scheduler;
    private final Vouching vouching;
    private final ClusterClock clock;
    private final SealedData sealedData;
    private final Integrity integrity;
    private final List<Loop.Timer> timers = new ArrayList<>();
    private volatile boolean diskHangs;

    private RangeHost(NodeParts shared, LoopParts parts) {
        this.shared = shared;
        this.parts = parts;
        this.node = parts.node;
        this.replicas = parts.replicas;
        this.scheduler = parts.services.scheduler();
        this.vouching = shared.services.vouching();
        this.clock = shared.services.clock();
        ExportTrail exports = new ExportTrail(clock::now, node.loop()::nanoTime);
        this.sealedData = parts.newSealedData(exports::note);
        this.integrity = new Integrity(parts.newSealedData(_ -> {}), shared.damage, exports);
    }

    /** Writes a new cluster's first replicas to an empty store, durably. */
    public static void found(Store store, List<RangeDescriptor> ranges, boolean gated) {
        RangeStore rangeStore = new RangeStore(store);
        if (rangeStore.recover().states().isEmpty()) {
            rangeStore.found(ranges.stream()
                    .map(range -> RangeState.founded(range, gated))
                    .toList());
        }
        store.flush();
    }

    /** Reads the store, so it must be called off the range loop. The replicas then start on the loop. */
    public static RangeHost start(RangeHostConfig config) {
        RangeStore stored = new RangeStore(config.store(), config.environment());
        RandomGenerator random = config.environment().newRandom();
        NodeParts shared = new NodeParts(config, random);
        RangeHost host = new RangeHost(shared, new LoopParts(config, shared, random, stored));
        RangeStore.Recovered recovered = stored.recover(config.wal().rangeIds());
        recovered.states().forEach(state -> requireLogFrom(state, config.wal()));
        config.threads().loop().execute(() -> host.begin(recovered));
        return host;
    }

    /** The log drops only what the store has flushed, so a gap between them shows that the store has lost a flush. */
    private static void requireLogFrom(RangeState state, Wal wal) {
        long rangeId = state.shape().id();
        long applied = state.applied().index();
        if (applied > 0 && applied < wal.log(rangeId).baseIndex()) {
            throw new DamagedStoreException("it has lost entries of range " + rangeId + " that it had flushed", null);
        }
    }

    private void begin(RangeStore.Recovered recovered) {
        shared.diskCheck.begin();
        clock.observe(shared.store.gcThreshold());

        parts.lifecycle.recover(recovered);
        parts.baselines.start(replicas.all());
        shared.store.setExpiryGuard(parts.expiryHorizon);
        timers.add(node.loop().repeat(Liveness.TICK, this::tick));
        timers.add(node.loop().repeat(CatchUpPace.PERIOD, shared.services.catchUp()::endPeriod));
        timers.add(node.loop().repeat(ApplyMeter.WINDOW, parts.applyMeter::endWindow));
        timers.add(node.loop().repeat(Flusher.TICK, parts.flusher::tick));
        timers.add(node.loop().repeat(Baselines.TICK, parts.baselines::tick));
        timers.add(node.loop().repeat(ExpiryHorizon.TICK, parts.expiryHorizon::tick));
        timers.add(node.loop().repeat(Parcels.TICK, parts.parcels::tick));
        timers.add(node.loop().repeat(Mending.TICK, parts.mending::tick));
        // What peers have reported of their logs reaches the disk with the next sync, so an idle node needs one too.
        timers.add(node.loop().repeat(WITNESS_SYNC, () -> scheduler.whenDurable(() -> {})));
        timers.add(node.loop().repeat(PEER_REVIEW, this::reviewPeers));
        tick();
    }

    private void tick() {
        diskHangs = !shared.services.health().isHealthy();
        shared.services.liveness().tick();
        parts.confirmations.tick();
        parts.timelines.tick();
        vouching.tick();
        parts.comparisons.tick();
        parts.copySender.tick();
        parts.copyReceiver.tick();
        parts.leaseShedder.tick();
    }

    private void reviewPeers() {
        NodeHealth health = shared.services.health();
        Set<Integer> members = new HashSet<>();
        health.takeNamedPeers();
        shared.services
                .walk()
                .all(
                        replica -> {
                            members.addAll(replica.raft.members().voters());
                            members.addAll(replica.raft.members().learners());
                        },
                        () -> {
                            // A replica may have got a new member since the walk passed it.
                            members.addAll(health.takeNamedPeers());
                            members.addAll(vouching.wantedPeers());
                            shared.services.liveness().retain(members);
                        });
    }

    public CompletableFuture<Absences> absences() {
        return CompletableFuture.supplyAsync(vouching::absences, node.loop());
    }

    public void hear(Sighting sighting) {
        node.loop().execute(() -> shared.diskCheck.onSighting(sighting));
    }

    public void hear(PeerNews news) {
        node.loop().execute(() -> vouching.hear(news));
    }

    /** Tells this process from others that run, or ran, as the same node. */
    public long incarnation() {
        return shared.outbox.incarnation;
    }

    public CompletableFuture<Sighting> sightingOf(int peer, long incarnation) {
        return CompletableFuture.supplyAsync(
                () -> new Sighting(node.id(), shared.diskCheck.witnessed(peer, incarnation)), node.loop());
    }

    public void follow(Ruling ruling) {
        node.loop().execute(() -> parts.leaseShedder.follow(ruling));
    }

    public HealthExchange healthExchange() {
        return shared.services.liveness().healthExchange();
    }

    /** See {@link Liveness#rangeMates}. */
    public List<Integer> rangeMates() {
        return shared.services.liveness().rangeMates();
    }

    /** See {@link Liveness#onPortClosed}. Any thread. */
    public void onPortClosed(int peer) {
        node.loop().execute(() -> {
            if (!scheduler.isStopped()) {
                shared.services.liveness().onPortClosed(peer);
            }
        });
    }

    /** See {@link Liveness#revocationsOf}. */
    public long revocationsOf(int peer) {
        return shared.services.liveness().revocationsOf(peer);
    }

    /** See {@link Liveness#isForsaken}. */
    public boolean isForsaken() {
        return shared.services.liveness().isForsaken();
    }

    /** See {@link Vouching#hearOfAllNodes}. */
    public void hearOfAllNodes(List<Integer> nodes) {
        node.loop().execute(() -> vouching.hearOfAllNodes(nodes));
    }

    /** Whether a peer has shown that the disk was old. The node then runs on only while it is needed. Any thread. */
    public boolean hasOldDisk() {
        return shared.diskCheck.isAccused();
    }

    /** Whether the disk has been in doubt since {@link #noteNewRangeId} was last called. */
    public CompletableFuture<Boolean> needsNewRangeId() {
        return CompletableFuture.supplyAsync(vouching.doubts()::needsNewRangeId, node.loop());
    }

    /** Takes an id that was handed out in this run, so that ranges made from now on are known not to be forgotten. */
    public void noteNewRangeId(long rangeId) {
        node.loop().execute(() -> vouching.doubts().noteNewRangeId(rangeId));
    }

    @Override
    public void serve(Request request, Consumer<Response> reply) {
        Response refusal = request instanceof Request.Attempt attempt ? parts.door.refusalOf(attempt) : null;
        if (refusal == null) {
            parts.requests.serve(request, reply);
        } else {
            reply.accept(refusal);
        }
    }

    public Door door() {
        return parts.door;
    }

    @Override
    public @Nullable Version latestAtHand(Key key) {
        return parts.reads.latestAtHand(key);
    }

    @Override
    public boolean readsAlone(Key key) {
        Replica replica = replicas.floor(key);
        return replica != null && parts.confirmations.uphold(replica.view(), parts.confirmations.round());
    }

    @Override
    public PeerFrame receive(byte[] bytes) {
        PeerFrame frame = PeerCodec.read(bytes);
        parts.inbox.deliver(frame);
        return frame;
    }

    @Override
    public long now() {
        return clock.now();
    }

    @Override
    public boolean isClockSet() {
        return clock.isSet();
    }

    @Override
    public TimelinePort timelines() {
        return parts.timelines;
    }

    @Override
    public void observe(long timestamp) {
        clock.observe(timestamp);
    }

    @Override
    public @Nullable Route route(Key key) {
        return parts.requests.route(key);
    }

    @Override
    public LeaseTime leaseTime() {
        return parts.leases.time();
    }

    @Override
    public LeaseTime nextLease(Key key) {
        return parts.leases.next(key);
    }

    @Override
    public CompletableFuture<LeaseTime> presentOfLeases(Executor callersLoop) {
        return parts.ofOneRange.presentOfLeases(callersLoop);
    }

    @Override
    public CompletableFuture<Activity> activity(long from, long to) {
        return parts.leases.activity(from, to);
    }

    @Override
    public CompletableFuture<List<Route>> change(long rangeId, RangeChange change) {
        CompletableFuture<List<Route>> result = new CompletableFuture<>();
        node.loop().execute(() -> {
            Replica replica = replicas.get(rangeId);
            if (replica == null || scheduler.isStopped()) {
                String reason = "node %d has no replica of range %d".formatted(node.id(), rangeId);
                result.completeExceptionally(new StillframeException(ErrorCode.NOT_HERE, reason));
            } else {
                replica.await(parts.newChanger(change, result), RangeChanger.PATIENCE);
            }
        });
        return result;
    }

    @Override
    public CompletableFuture<List<ReplicaStatus>> replicas() {
        CompletableFuture<List<ReplicaStatus>> listed = new CompletableFuture<>();
        List<ReplicaStatus> all = new ArrayList<>();
        node.loop()
                .execute(() -> shared.services
                        .walk()
                        .all(replica -> all.add(replica.news.status()), () -> listed.complete(all)));
        return listed;
    }

    @Override
    public CompletableFuture<Void> listChanges(Collection<Long> watched, Consumer<ReplicaChanges> reader) {
        CompletableFuture<Void> listed = new CompletableFuture<>();
        node.loop().execute(() -> shared.services.sets().listChanges(watched, reader, () -> listed.complete(null)));
        return listed;
    }

    /** How often a tick or a walk has looked at a replica. Any thread. */
    public long replicaVisits() {
        return replicas.visits();
    }

    /** See {@link ReplicaTable#takeLongestWalk}. Any thread. */
    public long takeLongestWalk() {
        return replicas.takeLongestWalk();
    }

    @Override
    public ApplyDelays applyDelays() {
        return parts.applyMeter.delays();
    }

    @Override
    public void retireIfObsolete(long rangeId, RangeDescriptor current, @Nullable Span unneeded) {
        node.loop().execute(() -> {
            Replica remnant = parts.remnants.table.get(rangeId);
            if (remnant != null && unneeded != null && !scheduler.isStopped()) {
                parts.remnants.erase(unneeded.intersect(remnant.shape().span()));
            }
        });
        withReplica(rangeId, replica -> parts.lifecycle.retireIfObsolete(replica, current, unneeded));
    }

    @Override
    public List<Route> remnants() {
        return parts.remnants.table.inKeyOrder().stream()
                .map(remnant -> remnant.view().route())
                .toList();
    }

    @Override
    public void discardData(long rangeId) {
        withReplica(rangeId, replica -> parts.lifecycle.discard(replica, replica.descriptor()));
    }

    @Override
    public CompletableFuture<Void> trust(long rangeId) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            Replica replica = replicas.get(rangeId);
                            if (replica == null) {
                                throw new StillframeException(
                                        ErrorCode.ERR,
                                        "node %d has no replica of range %d".formatted(node.id(), rangeId));
                            }
                            return parts.comparisons.trust(replica);
                        },
                        node.loop())
                .thenCompose(choice -> choice);
    }

    private void withReplica(long rangeId, Consumer<Replica> action) {
        node.loop().execute(() -> {
            Replica replica = replicas.get(rangeId);
            if (replica != null && !scheduler.isStopped()) {
                action.accept(replica);
            }
        });
    }

    @Override
    public CompletableFuture<Void> refuseLeases(boolean refuse) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        node.loop().execute(() -> parts.leaseShedder.setRefusing(refuse, done));
        return done;
    }

    @Override
    public void setTransferRate(long bytesPerSecond) {
        parts.copySender.pace.setMost(bytesPerSecond);
        parts.copyReceiver.setSendersRate(bytesPerSecond);
    }

    /** Until this is called, copies and catching up have no limit. Any thread may call it. */
    public void governCopies(Governor governor) {
        shared.services.catchUp().follow(governor.newFlow(Urgency.COPY));
        parts.copySender.pace.follow(governor.newFlow(Urgency.COPY));
        parts.copyReceiver.pace.follow(governor.newFlow(Urgency.COPY));
    }

    @Override
    public boolean hasLackedRoom() {
        return shared.room.takeLongWait();
    }

    @Override
    public void setDiskSpace(long spareBytes, boolean full) {
        shared.room.setDiskSpace(spareBytes, full);
    }

    @Override
    public void watchFullDisks(IntPredicate isFull) {
        node.loop().execute(() -> parts.leaseShedder.watchFullDisks(isFull));
    }

    @Override
    public boolean diskHangs() {
        return diskHangs;
    }

    @Override
    public SealedData sealedData() {
        return sealedData;
    }

    @Override
    public Integrity integrity() {
        return integrity;
    }

    @Override
    public RepairPort repairs() {
        return parts.repairs;
    }

    @Override
    public ParcelPost parcelPost() {
        return parts.parcels;
    }

    @Override
    public KeyDemand demand() {
        return parts.ofOneRange.unloaded;
    }

    /** Stops all replicas, on the loop. Tasks already given to the writer and other workers still run. */
    @Override
    public void close() {
        node.loop().execute(() -> {
            scheduler.stop();
            parts.services.loops().all().forEach(loop -> loop.scheduler().stop());
            timers.forEach(Loop.Timer::cancel);
            parts.copySender.stop();
            parts.baselines.stop();
            replicas.all().forEach(Replica::close);
        });
    }
}
