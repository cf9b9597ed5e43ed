package io.stillframe.storage.run;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.storage.row.Bytes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what bulk scans have read ahead, from one of their pages to the next.
 *
 * <p>An export holds nothing between pages, and each page takes a little from every run. Without this it would read from
 * the disk once for each run and page, and wait for each in turn. With it, it reads each byte once, in large pieces.
 * Requests never come here. See journal/cold-reads.md.
 *
 * <p>A window's array is used again once it is neither kept nor in a scan's hands. A scan that is never closed only leaves
 * its own to the collector. See journal/garbage-of-writes.md.
 */
final class ReadAhead {
    /** Enough for a few scans of every run. */
    private static final int WINDOWS_MIN = 128;

    /** With the block that reaches beyond it, this is still one read from the disk. */
    private static final int WINDOW_BYTES_MAX = 112 << 10;

    /** A window ends with its scan's span, so windows have all lengths. Their arrays have only this many. */
    private static final int ARRAY_LENGTHS = 16;

    /** Spare arrays may take this share again of what is kept. */
    private static final int SPARE_DIVISOR = 4;

    /** Enough for the runs of a few scans. */
    private static final int SPARE_ROWS_MAX = 64;

    private static final int SPARE_ROWS_BYTES_MAX = 32 << 10;

    private final long bytesMax;
    private final int windowBytes;

    /** The shortest array. The longest has room for an ordinary block beyond the window. */
    private final int stepBytes;

    private final Map<Integer, Deque<byte[]>> sparesByLength = new HashMap<>();
    private final Deque<Bytes> spareRows = new ArrayDeque<>();

    /** From the least recently used. */
    private final SequencedMap<Place, Kept> kept = new LinkedHashMap<>();

    private long bytes;
    private long spareBytes;
    private long period;
    private boolean scannedInPeriod;

    /** Stored blocks, from this offset in their file. */
    static final class Window {
        final int offset;
        final int end;
        final byte[] bytes;
        private final Place place;

        /** The scans that have it, and one more while it is kept. */
        private int holders = 1;

        private Window(Place place, int offset, int end, byte[] bytes) {
            this.place = place;
            this.offset = offset;
            this.end = end;
            this.bytes = bytes;
        }

        boolean has(IndexPage page, int block) {
            return page.fileOffset(block) >= offset && page.fileOffset(block + 1) <= end;
        }
    }

    /** A page by its number, or a window by where its part of a page starts. */
    record Place(Segment segment, boolean isPage, int number) {}

    private record Kept(Object content, int bytes, long period) {}

    ReadAhead(long bytesMax) {
        this.bytesMax = bytesMax;
        this.windowBytes = Math.clamp(bytesMax / WINDOWS_MIN, 1, WINDOW_BYTES_MAX);
        this.stepBytes = Math.ceilDiv(windowBytes + windowBytes / 8, ARRAY_LENGTHS);
    }

    /**
     * A window with the first block, and with those up to the last that start in the same part of the page. It is the scan's
     * until it calls {@link #pass} or {@link #release}, once.
     */
    Window window(IndexPage page, int first, int last) {
        int offset = page.fileOffset(first);
        int partStart = offset - (offset - page.fileOffset(0)) % windowBytes;
        Place place = new Place(page.segment, false, partStart);
        Window known = hold(place, page, first);
        if (known != null) {
            return known;
        }
        int end = Search.countWhile(first + 1, last + 1, block -> page.fileOffset(block) - partStart < windowBytes);
        if (end > first + 1 && page.storedBytes(end - 1) > IndexPage.LARGE_ROW_BYTES) {
            end--; // It is longer than a window, so it can only be the last.
        }
        int length = page.fileOffset(end) - offset;
        Window window = new Window(place, offset, offset + length, arrayFor(length));
        page.segment.read(offset, window.bytes, length, true);
        put(place, window, window.bytes.length);
        return window;
    }

    /** The scan has left the window behind, so it is kept no longer. */
    synchronized void pass(Window window) {
        Kept found = kept.get(window.place);
        if (found != null && found.content() == window) {
            kept.remove(window.place);
            onRemoved(found);
        }
        release(window);
    }

    /** The scan reads no more of the window, but its next page may. */
    synchronized void release(Window window) {
        check(window.holders > 0, "a window is released once by each holder");
        int length = window.bytes.length;
        if (--window.holders == 0
                && length <= ARRAY_LENGTHS * stepBytes
                && spareBytes + length <= bytesMax / SPARE_DIVISOR) {
            sparesByLength.computeIfAbsent(length, _ -> new ArrayDeque<>()).push(window.bytes);
            spareBytes += length;
        }
    }

    /** A buffer for a scan to expand its blocks into. */
    synchronized Bytes takeRows() {
        scannedInPeriod = true;
        return spareRows.isEmpty() ? new Bytes() : spareRows.pop();
    }

    synchronized void release(Bytes rows) {
        if (rows.array().length <= SPARE_ROWS_BYTES_MAX && spareRows.size() < SPARE_ROWS_MAX) {
            spareRows.push(rows);
        }
    }

    /** The page with its whole filter. */
    IndexPage page(Segment segment, int number) {
        Place place = new Place(segment, true, number);
        if (get(place) instanceof IndexPage known) {
            return known;
        }
        IndexPage page = segment.index().wholePage(number);
        put(place, page, page.bytes.length);
        return page;
    }

    /** The scan has left the page behind. If it stayed until the period ends, the collector would promote it. */
    synchronized void passPage(Segment segment, int number) {
        Kept found = kept.remove(new Place(segment, true, number));
        if (found != null) {
            onRemoved(found);
        }
    }

    /** Lets go of what nobody has used since the last call. */
    synchronized void endPeriod() {
        if (!scannedInPeriod) {
            sparesByLength.clear();
            spareBytes = 0;
            spareRows.clear();
        }
        scannedInPeriod = false;
        while (!kept.isEmpty() && kept.firstEntry().getValue().period() < period) {
            onRemoved(kept.pollFirstEntry().getValue());
        }
        period++;
    }

    synchronized void forget(Segment segment) {
        kept.entrySet().removeIf(entry -> {
            boolean goes = entry.getKey().segment() == segment;
            if (goes) {
                onRemoved(entry.getValue());
            }
            return goes;
        });
    }

    private synchronized @Nullable Object get(Place place) {
        Kept found = kept.get(place);
        if (found == null) {
            return null;
        }
        kept.putLast(place, new Kept(found.content(), found.bytes(), period));
        return found.content();
    }

    private synchronized @Nullable Window hold(Place place, IndexPage page, int block) {
        if (get(place) instanceof Window known && known.has(page, block)) {
            known.holders++;
            return known;
        }
        return null;
    }

    private byte[] arrayFor(int length) {
        int rounded = length > ARRAY_LENGTHS * stepBytes ? length : Math.ceilDiv(length, stepBytes) * stepBytes;
        byte[] spare = takeSpare(rounded);
        return spare == null ? new byte[rounded] : spare;
    }

    private synchronized byte @Nullable [] takeSpare(int length) {
        Deque<byte[]> spares = sparesByLength.get(length);
        byte[] spare = spares == null ? null : spares.poll();
        spareBytes -= spare == null ? 0 : length;
        return spare;
    }

    private synchronized void put(Place place, Object content, int contentBytes) {
        if (content instanceof Window window) {
            window.holders++;
        }
        bytes += contentBytes;
        Kept replaced = kept.putLast(place, new Kept(content, contentBytes, period));
        if (replaced != null) {
            onRemoved(replaced);
        }
        while (bytes > bytesMax) {
            onRemoved(kept.pollFirstEntry().getValue());
        }
    }

    private void onRemoved(Kept removed) {
        bytes -= removed.bytes();
        if (removed.content() instanceof Window window) {
            release(window);
        }
    }
}
