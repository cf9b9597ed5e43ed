package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Interval;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows in order, as slices of segments: the versions that arrived in one period. It never changes.
 *
 * <p>The oldest run of a large store has 100,000 slices, and each step of a compaction makes a new one. So what lookups
 * and totals need lies in arrays, which are copied without a visit to any slice.
 */
public final class Run {
    public static final Run EMPTY = empty(0, new Origin(0, false));

    static final int NO_SLICE = -1;

    private final long id;
    private final Origin origin;
    private final Arrived arrived;

    /** In order, and not overlapping. */
    private final Slice[] slices;

    private final Edges edges;

    /** By slice, its segment's root once a lookup has been there. Races do no harm, since a root's fields are final. */
    private final @Nullable SegmentIndex[] roots;

    private final long[] newestBySlice;
    private final long bytes;
    private final long newest;

    /**
     * When the period began, and whether a backup's timestamp was chosen about then. The oldest run's begins anew at
     * the threshold of each GC that covers it.
     */
    public record Origin(long openedAt, boolean followsBackup) {}

    /**
     * When its rows arrived, counted as memtables count.
     *
     * @param before they all came after this. It is negative if some did not come through a memtable since the store
     *     opened, and the least of all numbers unless {@link RecentKeys} has been told of those
     * @param last none came later. It is 0 for what was stored when the store opened
     */
    record Arrived(long before, long last) {
        static final Arrived UNSEEN = new Arrived(Long.MIN_VALUE, 0);

        Arrived and(Arrived other) {
            return new Arrived(Math.min(before, other.before), Math.max(last, other.last));
        }
    }

    private Run(
            long id, Origin origin, Arrived arrived, Slice[] slices, Edges edges, long[] newestBySlice, long bytes) {
        this.id = id;
        this.origin = origin;
        this.arrived = arrived;
        this.slices = slices;
        this.edges = edges;
        this.roots = new SegmentIndex[slices.length];
        this.newestBySlice = newestBySlice;
        this.bytes = bytes;
        this.newest = Arrays.stream(newestBySlice).max().orElse(0);
    }

    static Run empty(long id, Origin origin) {
        return empty(id, origin, Arrived.UNSEEN);
    }

    static Run empty(long id, Origin origin, Arrived arrived) {
        return new Run(id, origin, arrived, new Slice[0], Edges.NONE, new long[0], 0);
    }

    public static long bytesOf(List<Run> runs) {
        return runs.stream().mapToLong(Run::bytes).sum();
    }

    public long id() {
        return id;
    }

    public Origin origin() {
        return origin;
    }

    /** No row here arrived later. */
    public long arrival() {
        return arrived.last();
    }

    /** Whether it may have keys of which {@link RecentKeys} has never heard. */
    public boolean hasUnseenKeys() {
        return arrived.before() == Arrived.UNSEEN.before();
    }

    Arrived arrived() {
        return arrived;
    }

    public List<Slice> slices() {
        return Collections.unmodifiableList(Arrays.asList(slices));
    }

    public boolean isEmpty() {
        return slices.length == 0;
    }

    /** Whether some of its rows may be unreadable. */
    public boolean isDamaged() {
        return !isEmpty() && slices[0].segment().owner().damaged().touch(this);
    }

    public long bytes() {
        return bytes;
    }

    /** No row has a higher timestamp. */
    public long newest() {
        return newest;
    }

    /** This run and a slice that overlaps none of its own. */
    public Run with(Slice slice) {
        return spliced(firstEndingAfter(slice.interval().start()), 0, List.of(slice));
    }

    Run withOrigin(Origin newOrigin) {
        return new Run(id, newOrigin, arrived, slices, edges, newestBySlice, bytes);
    }

    /** This run, all of whose keys now count as having arrived after this. */
    Run seenAfter(long arrivedBefore) {
        return new Run(id, origin, new Arrived(arrivedBefore, arrival()), slices, edges, newestBySlice, bytes);
    }

    /** This run, also holding rows that arrived then. */
    Run with(Arrived more) {
        Arrived all = arrived.and(more);
        return all.equals(arrived) ? this : new Run(id, origin, all, slices, edges, newestBySlice, bytes);
    }

    /** This run with other slices in the place of {@code count} of its own. */
    Run spliced(int first, int count, List<Slice> added) {
        int length = slices.length - count + added.size();
        Slice[] newSlices = Arrays.copyOf(slices, length);
        long[] newNewest = Arrays.copyOf(newestBySlice, length);
        int after = slices.length - first - count;
        System.arraycopy(slices, first + count, newSlices, length - after, after);
        System.arraycopy(newestBySlice, first + count, newNewest, length - after, after);
        long newBytes = bytes
                - Arrays.stream(slices, first, first + count)
                        .mapToLong(Slice::bytes)
                        .sum();
        for (int i = 0; i < added.size(); i++) {
            Slice slice = added.get(i);
            newSlices[first + i] = slice;
            newNewest[first + i] = slice.segment().newest();
            newBytes += slice.bytes();
        }
        return new Run(id, origin, arrived, newSlices, edges.spliced(first, count, added), newNewest, newBytes);
    }

    /** Whether some slice reaches over the key. Reads nothing. */
    public boolean covers(Key key) {
        return !isEmpty() && !overlapping(Interval.of(key)).isEmpty();
    }

    /** The key's newest version at or before the target, if this run has one. Reads only if it {@link #covers} it. */
    public @Nullable Version find(Cursor target, long hash) {
        return new Lookup(List.of(this), new boolean[] {true}, new int[] {RibbonFilter.COLUMNS}, target, hash).finish();
    }

    /** See {@link RunSieve}. */
    int touchEdges() {
        return edges.touch() + roots.length;
    }

    /** Whether no other slice can have a version of the key. */
    boolean liesWithin(Edges.Sought key, int index) {
        return edges.compareFirst(index, key) < 0 && edges.compareLast(index, key) > 0;
    }

    Slice slice(int index) {
        return slices[index];
    }

    /** The root of the slice's segment, if it has been read. */
    @Nullable
    SegmentIndex rootIfLoaded(int index) {
        SegmentIndex root = roots[index];
        if (root == null) {
            root = slices[index].segment().indexIfLoaded();
            roots[index] = root;
        }
        return root;
    }

    /** The index of the last slice that may have a version of the key at or before the target. */
    int lastSliceWith(Cursor target, Edges.Sought key) {
        return ifReaching(countStartingBefore(target, key) - 1, key);
    }

    /** A slice that starts among the key's versions leaves the earlier ones to the slice before it. */
    int earlierSliceWith(Edges.Sought key, int index) {
        return edges.compareFirst(index, key) == 0 ? ifReaching(index - 1, key) : NO_SLICE;
    }

    /** The target, or the end of a slice that has only earlier versions of its key. */
    Cursor limitToSlice(Cursor target, Edges.Sought key, int index) {
        return edges.compareLast(index, key) == 0
                ? slices[index].interval().upTo(target).end()
                : target;
    }

    private int ifReaching(int index, Edges.Sought key) {
        return index < 0 || endsBefore(index, key) ? NO_SLICE : index;
    }

    /** A slice that was made from a span ends at a key, but before all of that key's versions. */
    private boolean endsBefore(int index, Edges.Sought key) {
        int byKey = edges.compareLast(index, key);
        return byKey < 0 || (byKey == 0 && slices[index].interval().end().afterTimestamp() == 0);
    }

    /** The index of the first slice that reaches beyond the position. */
    int firstEndingAfter(Cursor position) {
        return Search.countWhile(
                0,
                slices.length,
                index -> !Interval.isBefore(position, slices[index].interval().end()));
    }

    public List<Slice> overlapping(Interval interval) {
        int end = countStartingBefore(
                interval.end(), Edges.Sought.of(interval.end().key()));
        return slices().subList(Math.min(end, firstEndingAfter(interval.start())), end);
    }

    public long estimateBytes(Interval interval) {
        return overlapping(interval).stream()
                .mapToLong(slice -> slice.part(interval).bytes())
                .sum();
    }

    /** Written out, since every lookup does this in every run. */
    private int countStartingBefore(Cursor position, Edges.Sought key) {
        int count = 0;
        for (int limit = slices.length; count < limit; ) {
            int middle = (count + limit) >>> 1;
            int byKey = edges.compareFirst(middle, key);
            if (byKey < 0
                    || (byKey == 0
                            && Interval.isBefore(slices[middle].interval().start(), position))) {
                count = middle + 1;
            } else {
                limit = middle;
            }
        }
        return count;
    }
}
