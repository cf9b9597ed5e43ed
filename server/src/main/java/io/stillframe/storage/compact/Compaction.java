package io.stillframe.storage.compact;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Catalog;
import io.stillframe.storage.run.Edit;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.SegmentWriter;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.StoreSizes;
import io.stillframe.storage.run.Stored;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins neighbouring runs into the oldest of them, a step at a time and in the order of keys, and drops the garbage
 * that it meets.
 *
 * <p>Runs are ordered only for each key, so any interval can move down by itself. Every state on the way is therefore
 * an ordinary list of runs: a crash leaves nothing to resume, and the disk needs room for one segment of each input,
 * not for a second copy of them all. Rows that only one run has, as after a restore or with rising keys, stay in their
 * file and just change runs.
 *
 * <p>A step reads and writes without any lock. If a clear or an ingest has changed its interval by the time that it
 * commits, it is thrown away and taken again. See journal/garbage-collection.md.
 */
final class Compaction {
    /** A step ends after reading this many segments' worth, even if it was all garbage. */
    private static final int READ_SEGMENTS_MAX = 2;

    /** Rewriting gives way to moving after this many times the least that is worth moving. */
    private static final int LEAD_FACTOR = 4;

    /** A step copies the arrays of every run that it changes, so it moves several slices for that price. */
    private static final int MOVES_MAX = 32;

    private final Catalog catalog;
    private final StoreSizes sizes;
    private final Goal goal;
    private final Runnable giveWay;
    private final List<Long> inputIds;
    private final long inputBytes;

    /** What has yet to move into the oldest input. */
    private Interval left;

    enum Goal {
        /** Moves whatever it can, with any garbage that lies in it. */
        FEWER_RUNS,
        /** Moves only whole segments without garbage, so that no deleted byte stays behind in a file. */
        NO_GARBAGE
    }

    /**
     * What takes the place of an interval of the inputs.
     *
     * @param dropped the number of versions that it does away with
     */
    record Step(List<Run> inputs, Interval interval, List<Slice> output, long dropped, long bytesRead) {}

    Compaction(Catalog catalog, StoreSizes sizes, List<Run> inputs, Interval scope, Goal goal, Runnable giveWay) {
        this.left = scope;
        this.catalog = catalog;
        this.sizes = sizes;
        this.goal = goal;
        this.giveWay = giveWay;
        this.inputIds = inputs.stream().map(Run::id).toList();
        this.inputBytes = Run.bytesOf(inputs);
    }

    boolean uses(Run run) {
        return inputIds.contains(run.id());
    }

    /** What it began with. */
    long inputBytes() {
        return inputBytes;
    }

    boolean isDone() {
        return left.isEmpty();
    }

    /** Writes the next step's segment, if it needs one. The state must be pinned. */
    Step prepare(Stored stored, KeptHistory kept, ExpiryGuard guard) {
        List<Run> inputs = stored.runs().stream().filter(this::uses).toList();
        MergedRows rows = RunRows.merged(inputs, left);
        if (!rows.hasRow()) {
            return new Step(inputs, left, List.of(), 0, 0);
        }
        List<Slice> moved = movableLeads(inputs, rows);
        if (!moved.isEmpty()) {
            long bytesRead = (long) moved.size() * inputs.size() * sizes.blockBytes();
            return new Step(inputs, left.upTo(moved.getLast().interval().end()), moved, 0, bytesRead);
        }
        SegmentWriter writer = catalog.newSegment();
        GarbageFilter filter = new GarbageFilter(rows, kept, guard, stored.beneath(inputs.getFirst()), left.start());
        Cursor end;
        try {
            end = rewrite(rows, filter, writer);
        } catch (DamagedStoreException damage) {
            writer.abandon();
            throw damage;
        }
        List<Slice> output = writer.finishUncached();
        return new Step(inputs, left.upTo(end), output, filter.dropped(), filter.bytesRead());
    }

    /** Adds the step to the edit, unless its inputs have changed since it was prepared. */
    boolean apply(Step step, Edit edit) {
        if (!step.inputs().stream().allMatch(run -> edit.isUnchanged(run, step.interval()))) {
            edit.abandon(step.output());
            return false;
        }
        if (!step.inputs().isEmpty()) {
            edit.moveDown(step.inputs(), step.interval(), step.output());
        }
        left = left.after(step.interval().end());
        return true;
    }

    /** As many in a row as one step may take. */
    private List<Slice> movableLeads(List<Run> inputs, MergedRows first) {
        List<Slice> leads = new ArrayList<>();
        for (Slice lead = movableLead(first, left); lead != null; ) {
            leads.add(lead);
            Interval rest = left.after(lead.interval().end());
            if (leads.size() == MOVES_MAX || rest.isEmpty()) {
                break;
            }
            giveWay.run();
            MergedRows rows = RunRows.merged(inputs, rest);
            lead = rows.hasRow() ? movableLead(rows, rest) : null;
        }
        return leads;
    }

    /** The leader's rows up to the first key that another run has, if they may stay in their file. */
    private @Nullable Slice movableLead(MergedRows rows, Interval within) {
        Interval lead =
                within.after(rows.position()).upTo(Cursor.at(rows.endOfLead().key()));
        if (lead.isEmpty()) {
            return null;
        }
        RunRows leader = (RunRows) rows.leader();
        Slice slice = leader.slice();
        if (goal == Goal.FEWER_RUNS) {
            Slice part = slice.part(lead);
            return part.bytes() >= sizes.movedBytesMin() ? part : null;
        }
        boolean alone = leader.isAtStartOfSlice()
                && !leader.sliceEndsWithinKey()
                && !Interval.isBefore(lead.end(), slice.interval().end());
        return alone
                        && slice.isWholeSegment()
                        && slice.bytes() >= sizes.movedBytesMin()
                        && !slice.segment().mayHoldGarbage()
                ? slice
                : null;
    }

    /** Returns where it stopped. That is before all versions of the next key, unless it has taken some. */
    private Cursor rewrite(MergedRows rows, GarbageFilter filter, SegmentWriter writer) {
        long readBytesMax = (long) READ_SEGMENTS_MAX * sizes.segmentBytes();
        long leadFrom = 0;
        while (true) {
            RowSource leader = rows.leader();
            long key = rows.keyNumber();
            filter.copyNext(writer);
            giveWay.run();
            long readBytes = filter.bytesRead();
            leadFrom = rows.leader() == leader ? leadFrom : readBytes;
            if (!rows.hasRow() || (rows.keyNumber() == key && writer.endsBefore(rows))) {
                return rows.position();
            }
            if (rows.keyNumber() != key
                    && (writer.endsBefore(rows)
                            || readBytes >= readBytesMax
                            || isWorthMoving(rows, readBytes - leadFrom))) {
                return Cursor.at(rows.key());
            }
        }
    }

    private boolean isWorthMoving(MergedRows rows, long leadBytes) {
        return goal == Goal.FEWER_RUNS
                ? leadBytes >= (long) LEAD_FACTOR * sizes.movedBytesMin()
                : ((RunRows) rows.leader()).isAtStartOfSlice() && movableLead(rows, left) != null;
    }
}
