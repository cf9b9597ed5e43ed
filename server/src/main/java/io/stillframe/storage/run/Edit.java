package io.stillframe.storage.run;

import io.stillframe.storage.base.Engine;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Changes to the {@link Catalog} that are stored together. A run that is left without slices disappears. */
public final class Edit {
    private final Engine.Writes writes;
    private final LongSupplier newRunId;
    private final List<Run> runs;
    private final List<Slice> added = new ArrayList<>();
    private final List<Slice> removed = new ArrayList<>();

    Edit(Stored stored, Engine.Writes writes, LongSupplier newRunId) {
        this.writes = writes;
        this.newRunId = newRunId;
        this.runs = new ArrayList<>(stored.runs());
    }

    public Engine.Writes writes() {
        return writes;
    }

    /** Whether a run, as it was at some time, is still there and has the same rows in the interval. */
    public boolean isUnchanged(Run earlier, Interval interval) {
        int index = indexOf(earlier);
        return index >= 0 && runs.get(index).overlapping(interval).equals(earlier.overlapping(interval));
    }

    /** Adds the rows that came between two arrivals, as a run that is newer than all the others. */
    public void addRun(Run.Origin origin, long arrivedBefore, long arrival, List<Slice> slices) {
        addRun(origin, new Run.Arrived(arrivedBefore, arrival), slices);
    }

    private void addRun(Run.Origin origin, Run.Arrived arrived, List<Slice> slices) {
        if (!slices.isEmpty()) {
            runs.add(Run.empty(newRunId.getAsLong(), origin, arrived));
            replace(runs.size() - 1, Interval.ALL, slices);
        }
    }

    /** Adds rows that are newer than any in their interval. Those that overlap nothing go straight to the oldest run. */
    public void ingest(Run.Origin origin, long arrival, List<Slice> slices) {
        Run.Arrived arrived = new Run.Arrived(Run.Arrived.UNSEEN.before(), arrival);
        List<Slice> overlapping = new ArrayList<>();
        for (Slice slice : slices) {
            if (fitsInOldest(slice, overlapping)) {
                runs.set(0, runs.getFirst().with(arrived));
                replace(0, slice.interval(), List.of(slice));
            } else {
                overlapping.add(slice);
            }
        }
        addRun(origin, arrived, overlapping);
    }

    public void clear(Clearing clearing) {
        Interval interval = Interval.of(clearing.span());
        long after = clearing.after();
        for (int index = 0; index < runs.size(); index++) {
            List<Slice> slices = runs.get(index).overlapping(interval);
            if (slices.stream().anyMatch(slice -> slice.newest() > after)) {
                List<Slice> kept = slices.stream()
                        .filter(slice -> !clearing.takesAll() && slice.segment().oldest() <= after)
                        .map(slice -> slice.part(interval))
                        .map(part -> part.newest() > after
                                ? new Slice(part.segment(), part.interval(), part.bytes(), after)
                                : part)
                        .toList();
                replace(index, interval, kept);
            }
        }
    }

    /** Takes the interval out of neighbouring runs, and gives the oldest the slices, which lie within it. */
    public void moveDown(List<Run> inputs, Interval interval, List<Slice> slices) {
        int target = indexOf(inputs.getFirst());
        for (Run input : inputs.subList(1, inputs.size())) {
            int index = indexOf(input);
            runs.set(target, runs.get(target).with(runs.get(index).arrived()));
            replace(index, interval, List.of());
        }
        replace(target, interval, slices);
    }

    /** Adds rows that are older than any of their keys' versions here. */
    void addBeneath(List<Slice> slices) {
        for (Slice slice : slices) {
            if (runs.isEmpty() || !runs.getFirst().overlapping(slice.interval()).isEmpty()) {
                runs.addFirst(Run.empty(
                        newRunId.getAsLong(), new Run.Origin(slice.segment().oldest(), false)));
            }
            runs.set(0, runs.getFirst().with(Run.Arrived.UNSEEN));
            replace(0, slice.interval(), List.of(slice));
        }
    }

    /** Notes that {@link RecentKeys} has all the keys of a run, as it was at some time, unless that has changed. */
    public void noteKeysSeen(Run earlier, long arrivedBefore) {
        if (isUnchanged(earlier, Interval.ALL)) {
            runs.set(indexOf(earlier), runs.get(indexOf(earlier)).seenAfter(arrivedBefore));
        }
    }

    /** Notes that the oldest run has no garbage below the threshold. */
    public void noteCollected(long threshold) {
        if (!runs.isEmpty() && runs.getFirst().origin().openedAt() < threshold) {
            runs.set(0, runs.getFirst().withOrigin(new Run.Origin(threshold, false)));
        }
    }

    /** Lets go of slices that no run will get, so that their files are deleted unless a run uses them. */
    public void abandon(List<Slice> slices) {
        added.addAll(slices);
        removed.addAll(slices);
    }

    List<Run> runs() {
        return runs.stream().filter(run -> !run.isEmpty()).toList();
    }

    List<Slice> added() {
        return added;
    }

    List<Slice> removed() {
        return removed;
    }

    /** Above the oldest run whole keys count: a copy's file may go on with the versions of the key that ended the last. */
    private boolean fitsInOldest(Slice slice, List<Slice> goingOnTop) {
        Interval keys = Interval.of(slice.interval().span());
        return !runs.isEmpty()
                && runs.getFirst().overlapping(slice.interval()).isEmpty()
                && runs.stream().skip(1).allMatch(run -> run.overlapping(keys).isEmpty())
                && (goingOnTop.isEmpty()
                        || goingOnTop.getLast().interval().intersect(keys).isEmpty());
    }

    private int indexOf(Run run) {
        return IntStream.range(0, runs.size())
                .filter(index -> runs.get(index).id() == run.id())
                .findFirst()
                .orElse(-1);
    }

    /** Takes the interval out of the run, and puts the slices, which lie within it, in its place. */
    private void replace(int index, Interval interval, List<Slice> slices) {
        Run run = runs.get(index);
        List<Slice> old = run.overlapping(interval);
        List<Slice> fresh = new ArrayList<>(slices);
        if (!old.isEmpty() && Interval.isBefore(old.getFirst().interval().start(), interval.start())) {
            fresh.addFirst(old.getFirst().part(Interval.ALL.upTo(interval.start())));
        }
        if (!old.isEmpty()
                && Interval.isBefore(interval.end(), old.getLast().interval().end())) {
            fresh.addLast(old.getLast().part(Interval.ALL.after(interval.end())));
        }
        if (old.equals(fresh)) {
            return;
        }
        old.forEach(slice -> CatalogRows.deleteSlice(writes, slice));
        fresh.forEach(slice -> CatalogRows.putSlice(writes, run.id(), slice));
        removed.addAll(old);
        added.addAll(fresh);
        runs.set(index, run.spliced(run.firstEndingAfter(interval.start()), old.size(), fresh));
    }
}
