package io.stillframe.storage.run;

import io.stillframe.disk.AsyncReader;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.Row;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The search of some runs for a key's newest version at or before a timestamp.
 *
 * <p>It tries the runs from the newest on. In each it goes to the slice that reaches over the key, from that segment's
 * root to one index page, and through the page's filter to one block. Any of those three may have to be read, but the
 * search itself never reads: {@link #advance} goes as far as memory allows, and then names the part that it lacks. So the
 * same search serves a thread that waits for each read, and one that has many in flight. It keeps the page that it was
 * given, so it ends whatever the cache drops. See journal/asynchronous-reads.md.
 *
 * <p>The runs must be pinned. One thread at a time uses it.
 */
public final class Lookup {
    private static final ThreadLocal<BlockReader> READER = ThreadLocal.withInitial(BlockReader::new);

    final List<Run> runs;
    final boolean[] mayHaveKey;
    private final int[] filterBits;
    final Cursor target;
    final Edges.Sought key;
    final long hash;

    /** Only so that the {@link RunSieve}'s loads are made. */
    int touched;

    private int runNumber;
    private int sliceNumber = Run.NO_SLICE;

    /** Whether that slice may still have an answer. */
    private boolean isInSlice;

    /** The target, or the slice's end or ceiling if that comes first. */
    private Cursor position;

    private @Nullable IndexPage page;
    private @Nullable Part missing;
    private @Nullable Version found;

    private sealed interface Part {
        Segment segment();

        int offset();

        int length();
    }

    private record Root(Segment segment, int offset, int length) implements Part {}

    private record Page(Segment segment, int offset, int length, int number) implements Part {}

    private record Block(Segment segment, int offset, int length, IndexPage page, int number) implements Part {}

    /**
     * @param runs oldest first
     * @param mayHaveKey by run, whether it is worth asking
     * @param filterBits by run, how many bits of its filter a page that has to be read keeps for each key
     */
    Lookup(List<Run> runs, boolean[] mayHaveKey, int[] filterBits, Cursor target, long hash) {
        this.runs = runs;
        this.mayHaveKey = mayHaveKey;
        this.filterBits = filterBits;
        this.target = target;
        this.position = target;
        this.key = Edges.Sought.of(target.key());
        this.hash = hash;
        this.runNumber = runs.size();
    }

    /** Goes on as far as it can without reading, and returns whether it has ended. */
    public boolean advance() {
        while (found == null && missing == null && (isInSlice || enterNextSlice())) {
            missing = missingPart();
            isInSlice = missing != null;
        }
        return missing == null;
    }

    /** Once it has ended, the version if there is one. */
    public @Nullable Version found() {
        return found;
    }

    /** Has the queue read what it lacks, for {@link #supply}. A large value is declined. */
    public void readThrough(ReadQueue queue, AsyncReader.Receiver receiver) {
        Part part = Objects.requireNonNull(missing);
        if (isLargeValue(part)) {
            receiver.onDeclined();
        } else {
            queue.add(part.segment().id(), part.offset(), part.length(), receiver);
        }
    }

    /** Takes what it lacked, from the start of the array, and keeps no hold on that. Fails if it is damaged. */
    public void supply(byte[] stored) {
        supply(stored, READER.get());
    }

    /** Goes to the end, and waits for the disk as it must. */
    public @Nullable Version finish() {
        while (!advance()) {
            Part part = Objects.requireNonNull(missing);
            if (isLargeValue(part)) {
                readLargeValue(part);
            } else {
                // An old segment's whole index is too large for a buffer that stays.
                read(part, part instanceof Block ? READER.get() : new BlockReader());
            }
        }
        return found;
    }

    private boolean enterNextSlice() {
        if (sliceNumber != Run.NO_SLICE) {
            sliceNumber = runs.get(runNumber).earlierSliceWith(key, sliceNumber);
        }
        while (sliceNumber == Run.NO_SLICE) {
            if (runNumber == 0) {
                return false;
            }
            runNumber--;
            if (mayHaveKey[runNumber]) {
                sliceNumber = runs.get(runNumber).lastSliceWith(target, key);
            }
        }
        position = runs.get(runNumber).limitToSlice(target, key, sliceNumber);
        page = null;
        return true;
    }

    private Slice slice() {
        return runs.get(runNumber).slice(sliceNumber);
    }

    /** Null if the slice has nothing to offer. Most have not, so nothing is touched that the filter does not need. */
    private @Nullable Part missingPart() {
        IndexPage known = page;
        if (known == null) {
            SegmentIndex root = runs.get(runNumber).rootIfLoaded(sliceNumber);
            if (root == null) {
                Segment segment = slice().segment();
                return new Root(segment, segment.summary().indexOffset(), segment.indexBytes());
            }
            int number = root.pageOf(position);
            if (number < 0) {
                return null;
            }
            known = root.cachedPage(number);
            if (known == null) {
                int start = root.pageStart(number);
                return new Page(slice().segment(), start, root.pageEnd(number) - start, number);
            }
        }
        if (!known.mayHold(hash) || target.afterTimestamp() < known.segment.oldest()) {
            return null;
        }
        int block = known.blockOf(position);
        return block < 0
                ? null
                : new Block(known.segment, known.fileOffset(block), known.storedBytes(block), known, block);
    }

    private static boolean isLargeValue(Part part) {
        return part instanceof Block block && block.page().loneRowBytes(block.number()) > IndexPage.LARGE_ROW_BYTES;
    }

    /** Few threads do this at a time. */
    private void readLargeValue(Part part) {
        part.segment().owner().largeLookups().acquireUninterruptibly();
        try {
            read(part, new BlockReader());
        } finally {
            part.segment().owner().largeLookups().release();
        }
    }

    private void read(Part part, BlockReader reader) {
        supply(reader.fetch(part.segment(), part.offset(), part.length(), false), reader);
    }

    private void supply(byte[] stored, BlockReader reader) {
        switch (Objects.requireNonNull(missing)) {
            case Root root -> root.segment().verifyAndKeepIndex(stored);
            case Page read -> page = read.segment().index().keepPage(read.number(), stored, filterBits[runNumber]);
            case Block block -> {
                found = lastVersionIn(reader.rows(block.page(), block.number(), stored, 0));
                // A ceiling is rare, so it is looked at only once a row has been found.
                isInSlice = found != null && found.timestamp() > slice().ceiling();
                if (isInSlice) {
                    position = new Cursor(target.key(), slice().ceiling());
                    page = null;
                    found = null;
                }
            }
        }
        missing = null;
    }

    /** The last row at or before the position, if it has the key and lies within the slice. */
    private @Nullable Version lastVersionIn(Bytes block) {
        byte[] rows = block.array();
        int last = -1;
        for (int at = 0; at < block.size() && !Row.isAfter(rows, at, position); at += Row.bytes(rows, at)) {
            last = at;
        }
        Interval used = slice().interval();
        return last >= 0 && Row.hasKey(rows, last, target.key()) && Row.isAfter(rows, last, used.start())
                ? Row.version(rows, last, target.key())
                : null;
    }
}
