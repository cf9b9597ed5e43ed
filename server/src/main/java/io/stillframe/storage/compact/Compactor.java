package io.stillframe.storage.compact;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.governor.ByteRate;
import io.stillframe.storage.memtable.FreezePolicy;
import io.stillframe.storage.read.Demand;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.Edit;
import io.stillframe.storage.run.GcThreshold;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.StoreSizes;
import io.stillframe.storage.run.Stored;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The compactions in progress, and which work goes next. No two use the same run. One thread at a time steps it. */
final class Compactor {
    private static final long LEAST_BYTES_PER_SECOND = 8 << 20;

    /** How often a row is read again between its flush and the oldest run, with room to catch up. */
    private static final int AMPLIFICATION = 6;

    private static final long SECONDS_PER_DAY = Duration.ofDays(1).toSeconds();
    private static final int BEHIND_RUNS_FACTOR = 4;

    private final Catalog catalog;
    private final StoreSizes sizes;
    private final FreezePolicy policy;
    private final GcPolicy gcPolicy;
    private final FilterRebuild filterRebuild;
    private final DiskRoom room;
    private final Demand demand;
    private final GcThreshold threshold;
    private final Consumer<Stored> publish;
    private final Runnable giveWay;
    private final AtomicLong collectedVersions = new AtomicLong();

    /** The last one started goes first, so that a long compaction does not let new runs pile up. */
    private final Deque<Compaction> compactions = new ArrayDeque<>();

    /** What has made steps leave garbage behind, until it has gone and the runs get another look. */
    private final Set<Clearing> keptFor = new HashSet<>();

    private @Nullable GcPass collection;
    private long turns;
    private boolean atWork;
    private long bytesRead;

    /** A compaction for the sake of garbage, and the threshold up to which it cleans the oldest run, if it does. */
    private record GcPass(Compaction compaction, long cleansThrough) {}

    Compactor(
            Catalog catalog,
            StoreSizes sizes,
            FreezePolicy policy,
            Demand demand,
            GcThreshold threshold,
            Consumer<Stored> publish,
            Runnable giveWay) {
        this.giveWay = giveWay;
        this.catalog = catalog;
        this.sizes = sizes;
        this.policy = policy;
        this.gcPolicy = new GcPolicy(sizes);
        this.filterRebuild = new FilterRebuild(catalog.recentKeys(), sizes, demand, giveWay);
        this.room = new DiskRoom(sizes);
        this.demand = demand;
        this.threshold = threshold;
        this.publish = publish;
    }

    /** Any thread. */
    long collectedVersions() {
        return collectedVersions.get();
    }

    /** Any thread. */
    void setDiskSpace(long spareBytes, boolean isShort) {
        room.setSpareBytes(spareBytes);
        gcPolicy.setShortOfSpace(isShort);
    }

    /** Returns whether there was anything to do. Work for fewer runs and work for less garbage take turns. */
    boolean step() {
        atWork = withState(stored -> {
            boolean worked = ++turns % 2 == 0
                    ? rebuildFilter(stored) || compact(stored) || collect(stored)
                    : collect(stored) || compact(stored) || rebuildFilter(stored);
            // Compactions leave segments sparse on their way, so repacking waits until they are done.
            return worked
                    || (room.hasRoomForStep()
                            && commit(
                                    sizes.segmentBytes(),
                                    sizes.segmentBytes(),
                                    Repacking.prepare(catalog, stored, giveWay)));
        });
        return atWork;
    }

    /** Whether the last step found something to do. */
    boolean isAtWork() {
        return atWork;
    }

    /** Since the last call. */
    long takeBytesRead() {
        long taken = bytesRead;
        bytesRead = 0;
        return taken;
    }

    /** A step towards fewer runs, if one can be taken. */
    boolean compact() {
        return withState(this::compact);
    }

    /** Enough to follow the writes, and to rewrite the whole store once a day. There is no limit once it is behind. */
    long leastBytesPerSecond() {
        List<Run> runs = catalog.stored().runs();
        if (runs.size() > BEHIND_RUNS_FACTOR * sizes.runsWanted()
                || gcPolicy.isShortOfSpace()
                || (collection != null && isBehind(collection.compaction()))) {
            return ByteRate.UNLIMITED;
        }
        return LEAST_BYTES_PER_SECOND
                + AMPLIFICATION * demand.writtenBytesPerSecond()
                + Run.bytesOf(runs) / SECONDS_PER_DAY;
    }

    private boolean withState(Predicate<Stored> work) {
        if (!room.hasRoomForStep()) {
            catalog.checkpoint();
        }
        Stored stored = catalog.pin();
        try {
            return work.test(stored);
        } catch (DamagedStoreException damage) {
            if (!damage.isConfined()) {
                throw damage;
            }
            // It was met while a step was being prepared. The work begins afresh, without the damaged run.
            compactions.clear();
            collection = null;
            filterRebuild.abandon();
            gcPolicy.reconsider();
            return false;
        } finally {
            stored.unpin();
        }
    }

    private boolean compact(Stored stored) {
        if (room.isExhausted()) {
            // A compaction can be dropped between any two steps, and must not keep its runs from being collected.
            compactions.clear();
        }
        if (!room.hasRoomForStep()) {
            return false;
        }
        List<Run> chosen =
                CompactionPolicy.choose(stored.runs(), this::isFree, sizes.runsWanted(), demand, this::hasOnePeriod);
        List<Run> inputs = room.prefixThatFits(chosen, 0);
        if (inputs.size() > 1) {
            compactions.push(new Compaction(catalog, sizes, inputs, Interval.ALL, Compaction.Goal.FEWER_RUNS, giveWay));
        }
        if (compactions.isEmpty()) {
            return false;
        }
        if (advance(compactions.element(), stored)) {
            compactions.pop();
        }
        return true;
    }

    /** Goes on even without room, since it makes some. But each step then waits until the last one's inputs have left the disk. */
    private boolean collect(Stored stored) {
        if (!room.hasRoomForStep() && catalog.hasRetiredFiles()) {
            return false;
        }
        GcPass present = collection != null ? collection : chooseGcPass(stored);
        if (present == null) {
            return false;
        }
        collection = present;
        if (advance(present.compaction(), stored)) {
            collection = null;
            catalog.change(edit -> edit.noteCollected(present.cleansThrough()), publish);
        }
        return true;
    }

    private @Nullable GcPass chooseGcPass(Stored stored) {
        long now = threshold.get();
        if (!keptFor.isEmpty() && keptFor.retainAll(new KeptHistory(stored.engine(), now).belowThreshold())) {
            gcPolicy.reconsider();
        }
        List<Run> expired = GcPolicy.expired(stored.runs(), now);
        if (expired.isEmpty() || !expired.stream().allMatch(this::isFree)) {
            return null;
        }
        GcPolicy.Choice choice = gcPolicy.choose(expired, now, threshold.expiryGuard());
        List<Run> chosen = choice.runs();
        List<Run> inputs = room.cheapestThatFit(chosen);
        if (inputs.size() < chosen.size()) {
            gcPolicy.reconsider();
        }
        if (inputs.isEmpty()) {
            return null;
        }
        Compaction compaction =
                new Compaction(catalog, sizes, inputs, choice.scope(), Compaction.Goal.NO_GARBAGE, giveWay);
        boolean whole = inputs.size() == expired.size() && choice.scope().equals(Interval.ALL);
        return new GcPass(compaction, whole ? now : 0);
    }

    private boolean rebuildFilter(Stored stored) {
        FilterRebuild.Step step = filterRebuild.step(stored, this::isFree);
        if (step == null) {
            return false;
        }
        bytesRead += step.bytesRead();
        if (step.change() != null) {
            catalog.change(step.change(), publish);
        }
        return true;
    }

    /** Returns whether the compaction is done. */
    private boolean advance(Compaction compaction, Stored stored) {
        KeptHistory kept = new KeptHistory(stored.engine(), threshold.get());
        keptFor.addAll(kept.belowThreshold());
        Compaction.Step step = compaction.prepare(stored, kept, threshold.expiryGuard());
        long outputBytes = step.output().stream().mapToLong(Slice::bytes).sum();
        commit(step.bytesRead(), outputBytes, edit -> {
            if (compaction.apply(step, edit)) {
                collectedVersions.addAndGet(step.dropped());
            }
        });
        return compaction.isDone();
    }

    private boolean commit(long stepBytes, long outputBytes, @Nullable Consumer<Edit> change) {
        if (change != null) {
            bytesRead += stepBytes;
            room.onStep(outputBytes);
            catalog.change(change, publish);
        }
        return change != null;
    }

    /** Whether enough has expired since it began to call for the next. */
    private boolean isBehind(Compaction present) {
        List<Run> waiting = GcPolicy.expired(catalog.stored().runs(), threshold.get()).stream()
                .skip(1)
                .filter(run -> !present.uses(run))
                .toList();
        return Run.bytesOf(waiting) > sizes.segmentBytes() + GcPolicy.GARBAGE_SHARE_MIN * present.inputBytes();
    }

    /** Whether neighbours can be joined without blurring an edge at which GC or an incremental has yet to work. */
    private boolean hasOnePeriod(List<Run> runs) {
        long newest = runs.getLast().newest();
        return newest <= threshold.get()
                || (newest - runs.getFirst().origin().openedAt() <= policy.widthNanos()
                        && runs.stream().skip(1).noneMatch(run -> run.origin().followsBackup()));
    }

    private boolean isFree(Run run) {
        return !run.isDamaged()
                && !filterRebuild.uses(run)
                && (collection == null || !collection.compaction().uses(run))
                && compactions.stream().noneMatch(compaction -> compaction.uses(run));
    }
}
