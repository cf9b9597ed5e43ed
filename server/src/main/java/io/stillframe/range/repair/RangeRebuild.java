package io.stillframe.range.repair;

import static java.util.Objects.requireNonNull;

import io.stillframe.history.Break;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.Base;
import io.stillframe.range.RepairPort.Closed;
import io.stillframe.range.RepairPort.Founded;
import io.stillframe.range.RepairPort.Past;
import io.stillframe.range.RepairPort.Proof;
import io.stillframe.range.RepairPort.Restore;
import io.stillframe.range.RepairPort.RestoredRows;
import io.stillframe.range.RepairPort.Saved;
import io.stillframe.range.RepairPort.Trace;
import io.stillframe.range.hold.Decision;
import io.stillframe.range.hold.Holds;
import io.stillframe.range.replica.Custody;
import io.stillframe.range.replica.Replica;
import io.stillframe.range.state.LogPosition;
import io.stillframe.range.state.RangeShape;
import io.stillframe.range.state.RangeState;
import io.stillframe.range.state.Remains;
import io.stillframe.range.state.RepairedStates;
import io.stillframe.range.state.Unloaded;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** New ranges in the making: a survivor's rows or none, then what backups add to those, then the survivor's log. */
final class RangeRebuild implements RepairPort.Site {

    private record Survivor(Replica replica, Remains remains, SpilledTail spilled) {}

    private final RebuildTools shop;
    private final List<RangeDescriptor> ranges;
    private final @Nullable Survivor survivor;

    /** That of the survivor, or else those of the new ranges' hollow replicas. */
    private final List<Custody> custodies;

    /** The versions of the log's tail that no backup has shown yet, and those that one has. None is in the store. */
    private final SequencedSet<Version> unmatched = new LinkedHashSet<>();

    private final SequencedSet<Version> matched = new LinkedHashSet<>();

    /** Whether the store has versions that the survivor's log does not explain. */
    private boolean overtaken;

    private long newestAdded;

    /** The time of the full that the rows were compared with, or 0. They then reflect every write up to it. */
    private long comparedAt;

    /** Each key's newest version in the tail, by the time of the full that it is compared with. */
    private @Nullable NavigableMap<Key, Version> loggedByFull;

    private RangeRebuild(
            RebuildTools shop, List<RangeDescriptor> ranges, @Nullable Survivor survivor, List<Custody> custodies) {
        this.custodies = custodies;
        this.shop = shop;
        this.ranges = ranges;
        this.survivor = survivor;
        if (survivor != null) {
            survivor.remains().tailVersions().stream()
                    .filter(version -> holds(version.key()))
                    .forEach(unmatched::add);
        }
    }

    static RangeRebuild empty(RebuildTools shop, List<RangeDescriptor> ranges, List<Custody> hollow) {
        return new RangeRebuild(shop, ranges, null, hollow);
    }

    static CompletableFuture<RepairPort.Site> on(RebuildTools shop, Custody custody, List<RangeDescriptor> ranges) {
        Replica source = custody.replica;
        return shop.tails().remainsOf(source).thenCompose(remains -> {
            SpilledTail spilled = new SpilledTail(shop, source, remains, key -> holds(ranges, key));
            return spilled.replay()
                    .thenApply(_ ->
                            new RangeRebuild(shop, ranges, new Survivor(source, remains, spilled), List.of(custody)));
        });
    }

    /** The system row that says how a site's first range began. */
    static Key recordOf(long rangeId) {
        return Key.of("repaired/" + rangeId);
    }

    @Override
    public long sealedAt() {
        return survivor == null ? 0 : survivor.remains().sealedAt();
    }

    @Override
    public Proof proof() {
        Remains remains = requireNonNull(survivor).remains();
        RangeShape stored = remains.state(false).shape();
        return new Proof(
                remains.sealedAt(),
                stored.fences().mayLackRows(),
                !RepairedStates.bareIn(remains.state(true).shape()).isEmpty(),
                RepairedStates.isInLoad(stored));
    }

    @Override
    public boolean needsRehearsal() {
        return survivor != null
                && (survivor.spilled().isStored()
                        || !Retraction.isPossible(
                                survivor.remains(), shop.store().gcThreshold()));
    }

    @Override
    public CompletableFuture<Void> rehearse(List<Version> versions, long reached) {
        return shop.read(() -> {
                    requireNonNull(survivor).spilled().compare(versions, reached);
                    return true;
                })
                .thenRun(() -> {});
    }

    @Override
    public CompletableFuture<Void> rehearse(Base base) {
        Survivor own = requireNonNull(survivor);
        if (!own.spilled().isStored()) {
            return CompletableFuture.allOf();
        }
        return shop.onLoop(() -> shop.walk(
                Cursor.at(base.keys().start()),
                from -> shop.read(() -> Comparison.of(shop.store(), own.remains(), new TreeMap<>(), base, from))
                        .<@Nullable Cursor>thenApply(page -> {
                            own.spilled().note(page, base);
                            return page.next();
                        })));
    }

    @Override
    public CompletableFuture<Void> endRehearsal(long through) {
        return shop.onLoop(() -> requireNonNull(survivor).spilled().judge(through));
    }

    @Override
    public boolean mayBeUsed(List<Restore> restores, long through) {
        return through > sealedAt()
                ? undone(restores, false).isEmpty()
                        && unsettled(restores, false).isEmpty()
                : canTakeBack(undone(restores, false)) && canTakeBack(undone(restores, true));
    }

    /** Whether the tail has it from an online restore. No incremental shows such a row, so none can contradict it. */
    private boolean isLateRow(Version version) {
        Unloaded unloaded =
                requireNonNull(survivor).remains().state(false).shape().fences().unloaded();
        return version.timestamp() == unloaded.birth() && unloaded.contains(version.key());
    }

    /**
     * A stored row below the GC threshold may have replaced a value or a delete for good. Rows that are only in
     * the log have replaced nothing yet.
     */
    private boolean canTakeBack(List<Break> undone) {
        long storedUpTo = survivor == null || survivor.spilled().isStored()
                ? Long.MAX_VALUE
                : survivor.remains().appliedAt();
        return undone.stream()
                .allMatch(period -> period.since() >= shop.store().gcThreshold() || period.since() > storedUpTo);
    }

    private List<Restore> unsettled(List<Restore> restores, boolean withTail) {
        return survivor == null
                ? List.of()
                : RepairedStates.unsettledIn(survivor.remains().state(withTail), restores);
    }

    private List<Break> undone(List<Restore> restores, boolean withTail) {
        return survivor == null
                ? List.of()
                : RepairedStates.undoneIn(survivor.remains().state(withTail), restores);
    }

    /** Drops the rows of undone restores from the tail. Those in the store go in the batch that founds the heirs. */
    private void takeBack(List<Break> undone) {
        for (Break period : undone) {
            unmatched.removeIf(period::hasUndone);
            matched.removeIf(period::hasUndone);
        }
    }

    @Override
    public CompletableFuture<Void> add(List<Version> versions, long reached) {
        return shop.onLoop(() -> shop.read(() -> toStore(versions, reached))
                .thenCompose(news -> survivor == null
                        ? shop.write(stored -> stored.add(news))
                        : shop.overtake(survivor.replica(), news)));
    }

    private List<Version> toStore(List<Version> versions, long reached) {
        if (survivor != null && survivor.spilled().isStored()) {
            return List.of(); // The rehearsal has found them all there.
        }
        long storedUpTo =
                Math.max(reached, survivor == null ? 0 : survivor.remains().appliedAt());
        List<Version> news = new ArrayList<>();
        for (Version version : versions) {
            if ((survivor != null && !survivor.remains().lacks(version)) || matched.contains(version)) {
                continue;
            }
            newestAdded = Math.max(newestAdded, version.timestamp());
            if (!overtaken && unmatched.remove(version)) {
                matched.add(version);
                continue;
            }
            if (!overtaken) {
                overtaken = true;
                news.addAll(matched);
            }
            if (version.timestamp() > storedUpTo
                    || version.timestamp() > shop.store().latest(version.key()).timestamp()) {
                news.add(version);
            }
        }
        return news;
    }

    @Override
    public CompletableFuture<Void> compare(Base base) {
        return shop.onLoop(() -> {
            comparedAt = base.at();
            return shop.walk(Cursor.at(base.keys().start()), from -> compare(base, from));
        });
    }

    /** A page that ends the trust in the tail is compared again, without that. */
    private CompletableFuture<@Nullable Cursor> compare(Base base, Cursor from) {
        Survivor own = requireNonNull(survivor);
        return shop.read(() -> {
                    Comparison page = Comparison.of(shop.store(), own.remains(), loggedBy(base), base, from);
                    if (overtaken) {
                        page.requireThatMissedFollowOn(shop.store(), own.remains(), base.at());
                    }
                    return page;
                })
                .thenCompose(page -> {
                    if (!overtaken && !page.missed().isEmpty()) {
                        if (own.spilled().isStored()) {
                            throw new StillframeException(
                                    ErrorCode.UNAVAILABLE, "the backups changed as they were read");
                        }
                        overtaken = true;
                        return shop.overtake(own.replica(), List.copyOf(matched))
                                .<@Nullable Cursor>thenApply(_ -> from);
                    }
                    for (Version version : page.confirmed()) {
                        unmatched.remove(version);
                        matched.add(version);
                    }
                    if (!page.confirmed().isEmpty() || !page.missed().isEmpty()) {
                        newestAdded = Math.max(newestAdded, base.at());
                    }
                    List<Version> news = new ArrayList<>(page.restored());
                    news.addAll(page.missed());
                    return shop.overtake(own.replica(), news).<@Nullable Cursor>thenApply(_ -> page.next());
                });
    }

    /** No backup can show the tail's other versions from the gap before the full, and nobody can read them. So they are dropped. */
    private NavigableMap<Key, Version> loggedBy(Base base) {
        if (overtaken) {
            return Collections.emptyNavigableMap();
        }
        if (loggedByFull == null) {
            NavigableMap<Key, Version> newest = new TreeMap<>();
            Stream.concat(matched.stream(), unmatched.stream())
                    .filter(version -> version.timestamp() <= base.at())
                    .forEach(version -> newest.merge(
                            version.key(), version, (one, other) -> one.timestamp() > other.timestamp() ? one : other));
            unmatched.removeIf(version -> base.keptThrough() < version.timestamp()
                    && version.timestamp() <= base.at()
                    && !version.equals(newest.get(version.key())));
            loggedByFull = newest;
        }
        return loggedByFull;
    }

    @Override
    public CompletableFuture<Founded> found(Saved saved, Past past) {
        return shop.onLoop(() -> {
            boolean withTail = !overtaken
                    && (survivor == null || !survivor.spilled().isContradicted())
                    && unmatched.stream()
                            .allMatch(version -> version.timestamp() > saved.through() || isLateRow(version));
            long retriesNanos = withTail
                    ? 0
                    : newestAdded + Limits.RETRY_WINDOW_NANOS - shop.clock().now();
            return Futures.delay(
                            shop.node().loop(),
                            Duration.ofNanos(Math.clamp(retriesNanos, 0, Limits.RETRY_WINDOW_NANOS)))
                    .thenRun(() -> takeBack(undone(past.restores(), withTail)))
                    .thenCompose(_ -> shop.read(() -> lastVersions(withTail)))
                    .thenCompose(versions -> open(saved, past, withTail, versions));
        });
    }

    /** Whether the rows will have versions of which the survivor's holds know nothing, or the outcome of a hold. */
    private boolean outdatesHolds(boolean withTail) {
        return overtaken
                || (!withTail && !matched.isEmpty())
                || (comparedAt > 0 && holdsOfSurvivor(withTail).mayWriteUpTo(comparedAt));
    }

    private Holds holdsOfSurvivor(boolean withTail) {
        return requireNonNull(survivor).remains().state(withTail).peekAtHolds();
    }

    /** What goes into the store with the new ranges. */
    private List<Version> lastVersions(boolean withTail) {
        List<Version> versions = new ArrayList<>(overtaken ? List.of() : matched);
        if (withTail) {
            versions.addAll(unmatched);
        }
        if (survivor != null && outdatesHolds(withTail)) {
            Map<Key, Version> newest = new HashMap<>();
            versions.forEach(version -> newest.put(version.key(), version));
            holdsOfSurvivor(withTail)
                    .queuedVersions(key -> sinceComparison(newest.computeIfAbsent(key, shop.store()::latest)))
                    .stream()
                    .filter(version -> holds(version.key()))
                    .forEach(versions::add);
        }
        return versions;
    }

    /** A key may have been written and deleted again before the full, with no version left to show it. */
    private Version sinceComparison(Version newest) {
        return newest.timestamp() < comparedAt ? new Version(newest.key(), comparedAt, newest.value()) : newest;
    }

    private CompletableFuture<Founded> open(Saved saved, Past past, boolean withTail, List<Version> versions) {
        if (!shop.clock().mayStampWrites()) {
            shop.clock().seekCompany();
            throw new StillframeException(
                    ErrorCode.UNAVAILABLE, "node " + shop.node().id() + " does not know cluster time yet");
        }
        long logged = survivor == null
                ? 0
                : Math.max(
                        survivor.replica().log.lastTimestamp(),
                        survivor.remains().replayed().timestamp());
        // The period of loss lies between the two, and feeds are told of it only if it is not empty.
        long openedAt = Math.max(shop.clock().stamp(), Math.max(logged, saved.through()) + 2);
        long historyFrom = survivor == null && saved.through() == 0 ? openedAt : saved.historyFrom();
        List<Closed> closed = new ArrayList<>(saved.closed());
        if (historyFrom > 0 && saved.keptThrough() == 0 && !past.gated()) {
            closed.add(new Closed(Span.ALL, 0, historyFrom));
        }
        RangeState former = survivor == null ? null : survivor.remains().state(withTail);
        List<Trace> traces = new ArrayList<>();
        if (survivor != null && withTail) {
            long after = Math.max(saved.through(), past.birth());
            Traces.ofStraddling(survivor.remains().tailVersions(), after, this::holds)
                    .forEach(traces::add);
            survivor.spilled().straddlingAfter(after).forEach(traces::add);
        }
        Holds holds = former == null
                ? new Holds()
                : inherit(former.peekAtHolds(), outdatesHolds(withTail), saved.through(), traces);
        List<RangeState> heirs = ranges.stream()
                .map(range -> RepairedStates.of(range, LogPosition.first(openedAt), former, holds, closed, past, saved))
                .toList();
        Founded founded = new Founded(
                historyFrom,
                saved.keptThrough(),
                Math.max(sealedAt(), saved.through()),
                openedAt,
                survivor != null,
                saved.through() > sealedAt() || saved.restoredRows() == RestoredRows.FILLED_IN,
                traces,
                unsettled(past.restores(), withTail),
                heirs.stream()
                        .anyMatch(heir -> !heir.shape().fences().unloaded().isEmpty()));
        List<Closed> losses = new ArrayList<>(past.losses());
        losses.addAll(founded.lossesIn(Span.ALL));
        if (survivor == null && past.forgottenUntil() > 0) {
            losses.add(new Closed(Span.ALL, 0, Math.min(past.forgottenUntil(), openedAt)));
        }
        heirs.forEach(heir -> RepairedStates.noteLosses(heir, losses));
        List<Version> rows = List.of(new Version(recordOf(ranges.getFirst().id()), 0, Json.toBytes(founded)));
        return (survivor == null
                        ? shop.complete(custodies, heirs, versions, rows)
                        : shop.succeed(custodies.getFirst(), heirs, versions, rows))
                .thenApply(_ -> founded);
    }

    /**
     * A transaction up to the backups' time is whole in them, so its decision has nothing left to do. A hold goes if the
     * rows have overtaken it, since its version may be among them.
     */
    private Holds inherit(Holds former, boolean outdated, long savedThrough, List<Trace> traces) {
        long appliedAt = requireNonNull(survivor).remains().appliedAt();
        List<Decision> decisions = List.copyOf(former.decisions());
        Holds kept = outdated ? new Holds() : former;
        Traces.ofHolds(
                        outdated ? Trace.Kind.DOUBTFUL : Trace.Kind.HOLD,
                        former.all().stream().filter(hold -> holds(hold.key)))
                .forEach(traces::add);
        for (Decision decision : decisions) {
            kept.forget(decision.id());
            if (decision.commit() > savedThrough && holds(decision.anchor())) {
                kept.keep(decision);
                traces.add(
                        Traces.of(decision.commit() > appliedAt ? Trace.Kind.DOUBTFUL : Trace.Kind.DECISION, decision));
            }
        }
        return kept;
    }

    private boolean holds(Key key) {
        return holds(ranges, key);
    }

    private static boolean holds(List<RangeDescriptor> ranges, Key key) {
        return ranges.stream().anyMatch(range -> range.span().contains(key));
    }

    @Override
    public CompletableFuture<Void> abandon() {
        return shop.onLoop(() -> {
            if (survivor == null) {
                custodies.forEach(Custody::letGo);
                return CompletableFuture.allOf();
            }
            return Retraction.of(shop, survivor.replica())
                    .exceptionally(_ -> false)
                    .thenRun(custodies.getFirst()::resume);
        });
    }
}
