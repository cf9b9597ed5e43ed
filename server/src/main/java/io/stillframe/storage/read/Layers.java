package io.stillframe.storage.read;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.memtable.MemtableView;
import io.stillframe.storage.row.Clearing;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.row.Stretches;
import io.stillframe.storage.row.UnclearedRows;
import io.stillframe.storage.run.Access;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.RunRows;
import io.stillframe.storage.run.RunStretches;
import io.stillframe.storage.run.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One unchanging state of the store. From newest to oldest, it is the open memtable, the frozen ones and the runs.
 * Invariant: a key's later version is never in an older layer, so the first layer that has one answers.
 *
 * @param frozen newest first
 * @param deadSpans shared with later states, until a clear may bring deleted keys back
 */
public record Layers(MemtableView open, List<MemtableView> frozen, Stored stored, DeadSpans deadSpans)
        implements AutoCloseable {
    /** If so, only {@link #find} knows the key's newest version, and it may wait for the disk. */
    public boolean bypassesCache(Key key) {
        boolean found = open.outdatesCacheOf(key);
        for (int i = 0; !found && i < frozen.size(); i++) {
            found = frozen.get(i).outdatesCacheOf(key);
        }
        return found;
    }

    /** Null if the memtables do not decide it. Not for a key that {@link #bypassesCache}. */
    public @Nullable Version findRecent(Key key, long hash, long asOf) {
        Version version = open.find(key, hash, asOf);
        for (int i = 0; version == null && i < frozen.size(); i++) {
            version = frozen.get(i).find(key, hash, asOf);
        }
        return version;
    }

    public Version find(Key key, long asOf) {
        long hash = Row.hash(key);
        Version version = open.find(key, hash, asOf);
        long bound = Math.min(asOf, open.ceilingOf(key));
        for (int i = 0; version == null && i < frozen.size(); i++) {
            version = frozen.get(i).find(key, hash, bound);
            bound = Math.min(bound, frozen.get(i).ceilingOf(key));
        }
        return version != null ? version : stored.find(key, hash, bound);
    }

    /** Every row that the selection needs, and perhaps others. */
    MergedRows rows(Interval interval, Selection selection, Access access) {
        return rows(_ -> interval, selection, access);
    }

    /** The same, where each layer is read only in the interval that the function gives for its last arrival. */
    MergedRows rows(LongFunction<Interval> intervals, Selection selection, Access access) {
        return rowsFrom(0, intervals, selection, access);
    }

    /** Every row of the memtables, and of the runs from this one on. */
    public MergedRows allRowsFrom(int firstRun, Interval interval, Access access) {
        return rowsFrom(firstRun, _ -> interval, Selection.EVERYTHING, access);
    }

    private MergedRows rowsFrom(int firstRun, LongFunction<Interval> intervals, Selection selection, Access access) {
        List<Run> runs = stored.runs().subList(firstRun, stored.runs().size());
        List<RowSource> sources = new ArrayList<>();
        List<Clearing> cleared = new ArrayList<>();
        for (MemtableView recent : recent()) {
            recent.sources(intervals, selection).forEach(source -> sources.add(UnclearedRows.of(source, cleared)));
            cleared.addAll(recent.clearings());
            if (!recent.parcels().slices().isEmpty()) {
                Interval interval = intervals.apply(recent.arrival());
                sources.add(UnclearedRows.of(new RunRows(recent.parcels(), interval, selection, access), cleared));
            }
        }
        // A layer is never read without those above it, which may hold its keys' deletes.
        long arrival = 0;
        for (Run run : runs) {
            arrival = Math.max(arrival, run.arrival());
            sources.add(UnclearedRows.of(new RunRows(run, intervals.apply(arrival), selection, access), cleared));
        }
        return new MergedRows(sources);
    }

    /** Each layer's keys in the span, for a selection of one moment's state. */
    List<FallingKeys> fallingKeys(Span span, Selection state, Access access) {
        List<FallingKeys> sources = new ArrayList<>();
        List<Clearing> cleared = new ArrayList<>();
        Consumer<Stretches> add = layer -> sources.add(new FallingKeys(layer, cleared, span, state.to()));
        for (MemtableView recent : recent()) {
            recent.stretches(state).forEach(add);
            cleared.addAll(recent.clearings());
            add.accept(new RunStretches(recent.parcels(), state, access));
        }
        stored.runs().forEach(run -> add.accept(new RunStretches(run, state, access)));
        return sources;
    }

    /** Rises with every batch, flush and step of a compaction. */
    long generation() {
        return open.arrival() + stored.generation();
    }

    /** An arrival up to which no row is after the timestamp. */
    long arrivalUpTo(long timestamp) {
        long arrival = open.arrivalUpTo(timestamp);
        for (MemtableView table : frozen) {
            arrival = newestOf(table) > timestamp ? table.arrivalUpTo(timestamp) : arrival;
        }
        for (Run run : stored.runs()) {
            arrival = run.newest() > timestamp ? Math.min(arrival, run.arrival() - 1) : arrival;
        }
        return arrival;
    }

    /** No row has a higher timestamp. */
    long newest() {
        long inMemory = recent().stream().mapToLong(Layers::newestOf).max().orElseThrow();
        return stored.runs().stream().mapToLong(Run::newest).reduce(inMemory, Math::max);
    }

    private static long newestOf(MemtableView table) {
        return Math.max(table.newest(), table.parcels().newest());
    }

    /** Newest first. */
    public List<MemtableView> recent() {
        List<MemtableView> all = new ArrayList<>(frozen);
        all.addFirst(open);
        return all;
    }

    @Override
    public void close() {
        stored.unpin();
    }
}
