package io.stillframe.range.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.MetaLease;
import io.stillframe.range.RepairPort;
import io.stillframe.range.hold.Holds;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.replica.ReplicaTable;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.MetaRows;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Remains;
import io.stillframe.range.state.RepairedStates;
import io.stillframe.range.state.Trust;
import io.stillframe.runtime.Futures;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** {@link RepairPort} on this node's replicas. */
public final class LocalRepairs implements RepairPort {

    private static final Duration IDLE_PAUSE = Duration.ofMillis(10);

    private final RebuildTools shop;
    private final ReplicaTable replicas;
    private final ReplicaTable remnants;
    private final ReadThroughs readThroughs;

    public LocalRepairs(RebuildTools shop) {
        this.shop = shop;
        this.replicas = shop.replicas();
        this.remnants = shop.remnants().table;
        this.readThroughs = new ReadThroughs(shop);
    }

    @Override
    public CompletableFuture<Findings> examine(List<Span> spans, List<Long> rangeIds) {
        // Each step of a repair comes by here, and any node may have to tell the time for the next.
        shop.clock().seekCompany();
        return shop.onLoop(() -> {
            List<Span> served = new ArrayList<>();
            List<RangeState> serving = new ArrayList<>();
            for (Replica replica : replicas.inKeyOrder()) {
                if (replica.view().holdsLease()) {
                    Span.append(served, replica.view().served());
                    serving.add(replica.state());
                }
            }
            boolean replaying = replicas.replay.isUnderWay();
            List<ReplicaSeen> seen = replicasAndRemnants()
                    .filter(replica -> !replica.descriptor().holdsKeys()
                            || spans.stream().anyMatch(replica.shape().span()::overlaps))
                    .map(replica -> describe(replica, replaying))
                    .toList();
            long highestRange = replicas.all().stream()
                    .mapToLong(replica -> replica.id)
                    .reduce(Math.max(shop.writer().highestBuriedId(), replicas.replay.highestUnbornId()), Math::max);
            List<FenceSeen> fences = replicasAndRemnants()
                    .flatMap(replica -> RepairedStates.fencesIn(replica.shape()))
                    .distinct()
                    .toList();
            Replica group = replicas.get(RangeDescriptor.META_ID);
            boolean leadsMetadata = group != null && group.view().holdsLease();
            long bornAt = replicasAndRemnants()
                    .mapToLong(replica -> RepairedStates.succeededAt(replica.shape()))
                    .reduce(0, Math::max);
            RoleSeen role = replicasAndRemnants()
                    .filter(replica -> replica.descriptor().holdsKeys())
                    .map(replica -> RepairedStates.roleIn(
                            replica.shape(), replica.view().holdsLease()))
                    .reduce(RoleSeen.NOTHING, RoleSeen::and);
            return shop.askWriter(stored -> new Findings(
                    shop.node().id(),
                    served,
                    seen,
                    rangeIds.stream()
                            .filter(id -> stored.tombstone(id).exists())
                            .toList(),
                    serving.stream()
                            .flatMap(state -> Traces.reachingInto(spans, state.peekAtHolds()).stream())
                            .toList(),
                    leadsMetadata,
                    !shop.damage().needs().uncompared().isEmpty(),
                    highestRange,
                    fences,
                    replaying,
                    shop.store().gcThreshold(),
                    bornAt,
                    role));
        });
    }

    private Stream<Replica> replicasAndRemnants() {
        return Stream.concat(replicas.all().stream(), remnants.all().stream());
    }

    /** No replica is at rest while its node is replaying, since another may be about to take it in. */
    private ReplicaSeen describe(Replica replica, boolean replaying) {
        boolean isRemnant = replica.shape().isRemnant();
        long last = isRemnant ? replica.state().tailEnd().index() : replica.log.lastIndex();
        return new ReplicaSeen(
                shop.node().id(),
                replica.descriptor(),
                replica.raft.members().voters(),
                replica.hasData() && !replica.trust().isUnfit() && !replica.isStranded() && !isRemnant,
                isSound(replica),
                replica.isStalled(),
                replaying || replica.raft.leadership() != null || !replica.isQuiet(),
                replica.probation.isOver(),
                isRemnant ? replica.state().tailEnd().term() : replica.log.termAt(last),
                last,
                replica.view().sealedAt(),
                replica.shape().fences().mayLackRows(),
                // Its log may have what its state lacks.
                !RepairedStates.bareIn(replica.shape()).isEmpty() && last <= replica.appliedIndex());
    }

    /** Whether an overtaken one is sound shows only once it is built on. */
    private boolean isSound(Replica replica) {
        return replica.hasData()
                && (!replica.isDamaged() || replica.trust() == Trust.OVERTAKEN)
                && !readThroughs.foundDamaged(replica);
    }

    @Override
    public CompletableFuture<Boolean> readThrough(List<Long> rangeIds) {
        return shop.onLoop(() -> {
            boolean allSound = true;
            for (long id : rangeIds) {
                Replica replica = (RangeShape.isRemnant(id) ? remnants : replicas).get(id);
                allSound &= replica != null && readThroughs.foundSound(replica);
            }
            return completedFuture(allSound);
        });
    }

    @Override
    public CompletableFuture<List<Span>> unreadableAlone() {
        return shop.onLoop(() -> {
            List<Span> spans = replicas.inKeyOrder().stream()
                    .filter(this::isAlone)
                    .map(replica -> replica.shape().span())
                    .toList();
            return shop.read(() -> spans.stream()
                    .filter(shop.store().damagedAmong(spans)::contains)
                    .flatMap(span -> UnreadableKeys.in(shop.store(), span).stream())
                    .toList());
        });
    }

    @Override
    public CompletableFuture<Void> giveUp(Span span) {
        return shop.onLoop(() -> {
            Replica replica = replicas.floor(span.start());
            if (replica != null) {
                stallOnceIdle(replica, span);
            }
            return CompletableFuture.allOf();
        });
    }

    /** Clients can keep a range busy for ever, so it is given no more entries meanwhile. */
    private void stallOnceIdle(Replica replica, Span span) {
        boolean wanted =
                !replica.isGone() && isAlone(replica) && replica.shape().span().equals(span);
        boolean busy = !replica.isStalled() && (replica.isHeld() || replica.isApplying());
        replica.setStopping(wanted && busy);
        if (wanted && busy) {
            shop.node().loop().schedule(IDLE_PAUSE, () -> stallOnceIdle(replica, span));
        } else if (wanted && !replica.isHeld()) {
            replica.stall();
            replica.raft.resign();
        }
    }

    private boolean isAlone(Replica replica) {
        return replica.hasData()
                && replica.raft.members().voters().equals(List.of(shop.node().id()));
    }

    @Override
    public CompletableFuture<Optional<Founded>> founded(long rangeId) {
        return shop.systemRow(RangeRebuild.recordOf(rangeId))
                .thenApply(row -> row.map(json -> Json.fromBytes(json, Founded.class)));
    }

    @Override
    public CompletableFuture<Optional<Site>> buildOn(long rangeId, List<RangeDescriptor> ranges) {
        return shop.onLoop(() -> {
            Span first = ranges.getFirst().span();
            // The survivor may have become a remnant since the plan was made, and a remnant may have been divided.
            List<Replica> kept = remnants.overlapping(first);
            kept.forEach(shop::requireQuiet);
            Replica source = kept.isEmpty() ? replicas.get(rangeId) : kept.getFirst();
            if (source == null
                    || !isSound(source)
                    || !ranges.stream().allMatch(range -> source.shape().span().contains(range.span()))
                    || (source.shape().isRemnant() && ranges.size() > 1)) {
                return completedFuture(Optional.empty());
            }
            if (source.shape().isRemnant() && !source.shape().span().equals(first)) {
                shop.remnants().divide(source, first);
                return shop.write(_ -> {}).thenCompose(_ -> buildOn(rangeId, ranges));
            }
            return holding(
                    source,
                    custody -> Retraction.of(shop, source).thenCompose(asItWas -> {
                        if (!asItWas || !isSound(source)) {
                            custody.resume();
                            return completedFuture(Optional.empty());
                        }
                        return RangeRebuild.on(shop, custody, ranges).thenApply(Optional::of);
                    }));
        });
    }

    @Override
    public CompletableFuture<Site> buildAnew(List<RangeDescriptor> ranges) {
        return shop.onLoop(() -> {
            List<Replica> inTheWay = ranges.stream()
                    .flatMap(range -> replicas.overlapping(range).stream())
                    .distinct()
                    .toList();
            inTheWay.stream()
                    .filter(replica -> !isSound(replica) && replica.raft.leadership() != null)
                    .forEach(replica -> replica.raft.resign());
            inTheWay.forEach(shop::requireQuiet);
            ranges.forEach(range -> remnants.overlapping(range).forEach(shop::requireQuiet));
            for (RangeDescriptor range : ranges) {
                replicas.overlapping(range)
                        .forEach(replica ->
                                shop.lifecycle().giveWay(replica, range.span().start()));
            }
            List<Custody> hollow = ranges.stream()
                    .map(range -> shop.lifecycle().hollow(range).hold(Custody.Reason.REPAIR))
                    .toList();
            return shop.write(_ -> {}).thenApply(_ -> RangeRebuild.empty(shop, ranges, hollow));
        });
    }

    @Override
    public void retire(RangeDescriptor range, Key from) {
        shop.node().loop().execute(() -> {
            Replica replica = replicas.get(range.id());
            if (replica != null && replica.descriptor().equals(range) && replica.isQuiet()) {
                shop.lifecycle().giveWay(replica, from);
            }
        });
    }

    @Override
    public CompletableFuture<Void> refoundMeta(
            RangeDescriptor group,
            long formerGeneration,
            long epoch,
            Function<SortedMap<String, byte[]>, Map<String, byte[]>> amend) {
        return shop.onLoop(() -> {
            Replica found = replicas.get(group.id());
            if ((found == null ? 0 : found.shape().generation()) != formerGeneration) {
                return CompletableFuture.allOf();
            }
            // A hollow replica may hold a part of a copy.
            Replica former = found != null && (found.hasData() || found.isHeld())
                    ? found
                    : shop.lifecycle().hollow(group);
            LogPosition position = new LogPosition(
                    epoch,
                    epoch,
                    Math.max(former.log.lastTimestamp(), shop.clock().stamp()));
            RangeState heir =
                    RepairedStates.of(group, position, null, new Holds(), List.of(), Past.NONE, Saved.NOTHING);
            return holding(
                    former,
                    custody -> loggedRows(former)
                            .thenCompose(tail -> shop.read(() -> amended(tail, amend)))
                            .thenCompose(rows -> shop.succeed(custody, List.of(heir), List.of(), rows)));
        });
    }

    private CompletableFuture<List<Version>> loggedRows(Replica group) {
        return !group.hasData()
                ? shop.askWriter(_ -> List.<Version>of())
                : shop.tails()
                        .remainsOf(group)
                        .thenCompose(remains -> shop.tails().run(group, remains, () -> completedFuture(true)))
                        .thenApply(Remains::tailVersions);
    }

    private List<Version> amended(List<Version> tail, Function<SortedMap<String, byte[]>, Map<String, byte[]>> amend) {
        try (Store.Snapshot snapshot = shop.store().snapshot()) {
            SortedMap<String, byte[]> rows = MetaRows.readAllBut(MetaLease.DIRECTORY, snapshot);
            MetaRows.write(tail, rows);
            return Stream.concat(tail.stream(), MetaRows.toVersions(new TreeMap<>(amend.apply(rows))).stream())
                    .toList();
        }
    }

    /** The replica stays held unless the work fails. */
    private <T> CompletableFuture<T> holding(Replica replica, Function<Custody, CompletableFuture<T>> work) {
        shop.requireQuiet(replica);
        Custody custody = replica.hold(Custody.Reason.REPAIR);
        return Futures.attempt(() -> work.apply(custody)).whenComplete((_, failure) -> {
            if (failure != null) {
                custody.resume();
            }
        });
    }
}
