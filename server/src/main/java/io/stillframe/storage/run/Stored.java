package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.base.Engine;
import java.util.List;
import java.util.function.Predicate;

/** One state of all that is outside the memtables. Its files stay for as long as anyone has it pinned. */
public final class Stored {
    /** Of a run that is half of the store or more. Its filter then lets 1.6% of absent keys through. */
    private static final int FILTER_BITS_MIN = 6;

    private final List<Run> runs;

    /**
     * By run. A false positive costs the same in every run, but a bit for each key is cheaper in a small one. So a run
     * gets one more bit for each halving of its size (Dayan, Athanassoulis and Idreos, "Monkey", 2017).
     */
    private final int[] filterBits;

    private final RecentKeys.View recentKeys;

    /** By run: the generations of those that have its keys. */
    private final int[] generations;

    private final Engine.View engine;
    private final long generation;

    private final PinCount pins = new PinCount();

    Stored(List<Run> runs, RecentKeys.View recentKeys, Engine.View engine, long generation) {
        this.generation = generation;
        this.runs = runs;
        this.recentKeys = recentKeys;
        this.generations = runs.stream().mapToInt(recentKeys::covering).toArray();
        long bytes = Run.bytesOf(runs);
        this.filterBits = runs.stream()
                .mapToInt(run -> FILTER_BITS_MIN + Math.getExponent((bytes + 1.0) / (run.bytes() + 1.0)))
                .map(bits -> Math.min(bits, RibbonFilter.COLUMNS))
                .toArray();
        this.engine = engine;
    }

    /** Oldest first. */
    public List<Run> runs() {
        return runs;
    }

    public Engine.View engine() {
        return engine;
    }

    /** How many states came before this one since the store was opened. */
    public long generation() {
        return generation;
    }

    /** Tells, for keys in rising order, whether a layer older than the run may have them. It reads only filters. */
    public Predicate<Key> beneath(Run run) {
        List<FilterProbe> older = runs.subList(0, runs.indexOf(run)).stream()
                .map(FilterProbe::new)
                .toList();
        boolean unknown = runs.subList(0, runs.indexOf(run)).stream().anyMatch(Run::isDamaged);
        return key -> unknown || older.stream().anyMatch(probe -> probe.mayHold(key));
    }

    public Version find(Key key, long hash, long asOf) {
        Lookup lookup = lookUp(key, hash, asOf);
        RunSieve.sift(List.of(lookup));
        return finish(lookup, key);
    }

    /** Loads what {@link #lookUp} will need first. See {@link RunSieve}. */
    public int touch(long hash) {
        return recentKeys.holding(hash);
    }

    /** Begins a search of the runs, which is quicker after a {@link RunSieve}. Reads nothing. */
    public Lookup lookUp(Key key, long hash, long asOf) {
        int holding = recentKeys.holding(hash);
        boolean[] mayHaveKey = new boolean[generations.length];
        for (int run = 0; run < generations.length; run++) {
            mayHaveKey[run] = (generations[run] & holding) != 0;
        }
        return new Lookup(runs, mayHaveKey, filterBits, new Cursor(key, asOf), hash);
    }

    /** Takes a search to its end. */
    public Version finish(Lookup lookup, Key key) {
        Version version = lookup.finish();
        return version != null ? version : Version.absent(key);
    }

    public boolean tryPin() {
        return pins.tryAdd();
    }

    public void unpin() {
        if (pins.remove()) {
            engine.close();
        }
    }

    PinCount pins() {
        return pins;
    }
}
