package io.stillframe.backup.jobs.run;

import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Renaming;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a restore's keys into ranges, in the end as its source had them.
 *
 * <p>It takes two steps. Loading pays for each range, with requests to every backup of the chain and a small file on each
 * replica, and a standby pays again in every round. So the rows go into a few ranges for each node, which are cut to
 * spread both the bytes and the source's ranges. The rest split off once the keys are open, which moves no data. Until
 * then they wait in a row, since a standby is promoted without its collection. See {@code journal/restore-speed.md}.
 */
public final class RestoreRanges {
    private static final Logger LOG = LoggerFactory.getLogger(RestoreRanges.class);

    /** Enough to keep each node's lanes busy, and to even out the end. */
    public static final int LOADED_PER_NODE = 12;

    /** A small cluster that restores a large one's backup does not want all of its ranges. */
    private static final int PER_NODE_MAX = 500;

    /** Begins the key of a row that has outlasted its job. Earlier releases read no such row. */
    private static final String OWED = "owed.";

    private static final Duration OWED_PERIOD = Duration.ofSeconds(1);

    /**
     * What the backups say of the job's span.
     *
     * @param slices of about equal size, and at most half of what a range may hold
     */
    public record Division(List<RestoreSlice> slices, RangeStarts ofSource) {
        /** A new prefix may put keys into one group, which no range's start may divide. */
        public Division renamed(Renaming renaming, Span target) {
            List<RestoreSlice> renamed = new ArrayList<>();
            Span rest = target;
            long bytes = 0;
            for (RestoreSlice slice : slices) {
                Key cut = renaming.boundaryFor(slice.span().start());
                if (rest.start().isBefore(cut)) {
                    renamed.add(new RestoreSlice(rest.withEnd(cut), bytes));
                    rest = rest.withStart(cut);
                    bytes = 0;
                }
                bytes += slice.bytes();
            }
            renamed.add(new RestoreSlice(rest, bytes));
            Map<Key, RangeStarts.Start> starts = new TreeMap<>();
            for (RangeStarts.Start start : ofSource.starts()) {
                starts.computeIfAbsent(
                        renaming.boundaryFor(start.key()), key -> new RangeStarts.Start(key, start.pinned()));
            }
            return new Division(renamed, new RangeStarts(List.copyOf(starts.values())).within(target));
        }
    }

    record Pending(Key packedStarts) {}

    private final MetaLeader leader;
    private final MetaTable<Pending> pending;
    private final Set<Long> jobsWithPins = new HashSet<>();
    private boolean pinning;

    public RestoreRanges(MetaLeader leader) {
        this.leader = leader;
        this.pending = leader.table("restore-ranges.1", Pending.class);
        leader.repeat(OWED_PERIOD, this::makeOwedPins);
    }

    /** What a full backup saves. */
    public static RangeStarts startsIn(MetaLeader leader) {
        List<RangeStarts.Start> starts = leader.routes(Span.ALL).stream()
                .map(route -> new RangeStarts.Start(
                        route.range().span().start(), route.range().pinned()))
                .toList();
        return new RangeStarts(starts).within(Span.ALL);
    }

    /** Makes the ranges to load into. None is pinned yet, so they merge again if the job is given up. Safe to repeat. */
    public CompletableFuture<Void> begin(Job restore, PhaseRun run, Division division, int nodes) {
        RangeStarts all = division.ofSource().atMost(PER_NODE_MAX * nodes);
        RangeStarts first = all.atMost(LOADED_PER_NODE * nodes);
        if (!run.isStopped() && (!first.equals(all) || all.starts().stream().anyMatch(RangeStarts.Start::pinned))) {
            leader.changes()
                    .put(pending, Term.rowKey(restore.id()), new Pending(all.pack()))
                    .commit();
        }
        return leader.splitAndScatter(startsFor(division.slices(), first));
    }

    /** Makes the others, and the pins. It never fails, since the restore is complete without them. */
    public CompletableFuture<Void> finish(Job restore, PhaseRun run) {
        Pending row = pending.get(Term.rowKey(restore.id()));
        if (row == null) {
            return CompletableFuture.allOf();
        }
        run.waitFor("the keys, which are open, to be split into their source's ranges");
        RangeStarts all = RangeStarts.unpack(row.packedStarts());
        return split(all, true)
                .thenRun(() -> jobsWithPins.add(restore.id()))
                .thenCompose(_ -> split(all, false))
                .exceptionally(failure -> {
                    LOG.warn(
                            "Job {} leaves fewer ranges than its source had: {}",
                            restore.id(),
                            Futures.messageOf(failure));
                    return null;
                });
    }

    /** Placement makes up for other missing splits by itself, but knows nothing of pins. */
    public void forget(Job restore, Changes changes) {
        String key = Term.rowKey(restore.id());
        Pending row = pending.get(key);
        if (!jobsWithPins.remove(restore.id()) && row != null && restore.succeeds()) {
            changes.put(pending, OWED + key, row);
        }
        changes.delete(pending, key);
    }

    private void makeOwedPins() {
        Map.Entry<String, Pending> owed = pending.rows(OWED).firstEntry();
        if (owed == null || pinning) {
            return;
        }
        pinning = true;
        split(RangeStarts.unpack(owed.getValue().packedStarts()), true).whenComplete((_, failure) -> {
            pinning = false;
            if (failure == null) {
                leader.changes().delete(pending, owed.getKey()).commit();
            }
        });
    }

    private CompletableFuture<Void> split(RangeStarts ranges, boolean pinned) {
        List<Key> keys = ranges.starts().stream()
                .filter(start -> start.pinned() == pinned)
                .map(RangeStarts.Start::key)
                .toList();
        return leader.split(keys, pinned);
    }

    /** A slice's end starts a range unless one of the source's starts in that slice. So no range exceeds two slices. */
    private static List<Key> startsFor(List<RestoreSlice> slices, RangeStarts ofSource) {
        NavigableSet<Key> saved = new TreeSet<>();
        ofSource.starts().forEach(start -> saved.add(start.key()));
        NavigableSet<Key> starts = new TreeSet<>(saved);
        for (RestoreSlice slice : slices.subList(0, slices.size() - 1)) {
            if (saved.subSet(slice.span().start(), false, slice.span().end(), true)
                    .isEmpty()) {
                starts.add(slice.span().end());
            }
        }
        return List.copyOf(starts);
    }
}
