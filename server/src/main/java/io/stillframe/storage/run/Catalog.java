package io.stillframe.storage.run;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.base.Engine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The list of runs, and every change to what is stored. A change goes to the engine in one write, with the system rows
 * that belong with it, after its segments are durable. So whichever write a crash goes back to, the store is whole, and
 * a file that it does not list is garbage, or a parcel.
 *
 * <p>Any thread may use it. Its lock is held to make a change, never to write a segment, and readers do not take it.
 */
public final class Catalog {
    private final Queue<Segment> deletable = new ConcurrentLinkedQueue<>();
    private final Engine engine;
    private final Segments segments;
    private final StoreSizes sizes;
    private final GcThreshold threshold;
    private final SegmentUse use = new SegmentUse();
    private final Map<Long, Long> unlistedParcels = new TreeMap<>();
    private final RecentKeys recentKeys;
    private final AtomicLong lastSegmentId;

    private volatile Stored stored;
    private long lastRunId;

    /** A race may set it back, which only costs a flush. */
    private volatile long checkpointedGeneration;

    public Catalog(Engine engine, Segments segments, StoreSizes sizes, GcThreshold threshold) {
        this.engine = engine;
        this.segments = segments;
        this.sizes = sizes;
        this.threshold = threshold;
        this.recentKeys = new RecentKeys(sizes.recentKeysBytes());
        List<Run> runs = CatalogRows.read(engine.live(), segments);
        Map<Long, Long> files = segments.folder().list();
        runs.forEach(run -> run.slices().forEach(use::add));
        lastRunId = runs.stream().mapToLong(Run::id).max().orElse(0);
        lastSegmentId = new AtomicLong(files.keySet().stream()
                .filter(id -> !Parcel.isId(id))
                .mapToLong(id -> id)
                .max()
                .orElse(0));
        use.segments().forEach(segment -> checkLength(segment, files.remove(segment.id())));
        files.forEach((id, length) -> {
            if (Parcel.isId(id)) {
                unlistedParcels.put(id, length);
            } else {
                segments.folder().delete(id);
            }
        });
        stored = new Stored(runs, recentKeys.view(), engine.snapshot(), 0);
    }

    /** Only its list of runs may be used, unless it is pinned. */
    public Stored stored() {
        return stored;
    }

    /** The caller unpins it. */
    public synchronized Stored pin() {
        Invariants.check(stored.tryPin(), "the catalog is not used once the store is closed");
        return stored;
    }

    /** The length of each, as they were found at the start. */
    public Map<Long, Long> unlistedParcels() {
        return unlistedParcels;
    }

    /**
     * A parcel's rows at this timestamp. One that was found at the start may have the format of release 0.3.0. The log names it
     * by its checksum, so it could not be rewritten before now. Its file then goes at the next start.
     */
    public List<Slice> slicesOf(Parcel parcel, long timestamp) {
        Slice slice = parcel.stamp(timestamp, segments);
        return unlistedParcels.containsKey(parcel.id()) ? Migration.upToDate(slice, this) : List.of(slice);
    }

    public RecentKeys recentKeys() {
        return recentKeys;
    }

    public SegmentWriter newSegment() {
        return new SegmentWriter(sizes, lastSegmentId.incrementAndGet(), segments);
    }

    /** Makes a change, and hands the new state to whoever shows it to readers, before the old one is let go. */
    public synchronized void change(Consumer<Edit> change, Consumer<Stored> publish) {
        Edit edit = new Edit(stored, engine.writes(), () -> ++lastRunId);
        change.accept(edit);
        Stored old = stored;
        List<Run> runs = edit.runs();
        CatalogRows.putRuns(edit.writes(), runs);
        threshold.save(edit.writes());
        edit.writes().commit();
        stored = new Stored(runs, recentKeys.view(), engine.snapshot(), old.generation() + 1);
        publish.accept(stored);
        old.unpin();
        edit.added().forEach(use::add);
        use.remove(edit.removed(), old);
    }

    /** Those that are mostly unused, or that have damage in their unused parts. */
    public synchronized Set<Segment> segmentsToRepack() {
        Set<Segment> unwanted = new HashSet<>(use.sparse());
        segments.damaged().amend(unwanted);
        return unwanted;
    }

    /**
     * Makes the changes so far durable, so that a crash replays only what the memtables held. Then deletes the files that
     * neither a reader nor a crash can come back to.
     */
    public void checkpoint() {
        checkpointKeepingFiles();
        deleteFiles(Long.MAX_VALUE);
    }

    /** The same, but leaves those files to {@link #deleteFiles}. */
    public void checkpointKeepingFiles() {
        List<Segment> unreachable = takeUnreachable();
        long generation = stored.generation();
        if (generation > checkpointedGeneration) {
            engine.flush();
            checkpointedGeneration = generation;
        }
        deletable.addAll(unreachable);
    }

    /** Stops once it has freed so many bytes. */
    public void deleteFiles(long bytes) {
        long freedBytes = 0;
        for (Segment next; freedBytes < bytes && (next = deletable.poll()) != null; ) {
            freedBytes += next.summary().fileBytes();
            segments.delete(next);
        }
    }

    public long deletableBytes() {
        return deletable.stream()
                .mapToLong(segment -> segment.summary().fileBytes())
                .sum();
    }

    /** Whether a {@link #checkpoint} will delete files, now or once their readers have let go. */
    public synchronized boolean hasRetiredFiles() {
        return use.hasRetiredFiles() || !deletable.isEmpty();
    }

    /** Frees what bulk scans have read ahead and not come back for since the last call. */
    public void dropIdleReadAhead() {
        segments.readAhead().endPeriod();
    }

    private synchronized List<Segment> takeUnreachable() {
        return use.takeUnreachable();
    }

    private static void checkLength(Segment segment, @Nullable Long length) {
        if (length == null || length != segment.summary().fileBytes()) {
            throw new DamagedStoreException("history segment " + segment.id() + " is missing or cut short", null);
        }
    }
}
