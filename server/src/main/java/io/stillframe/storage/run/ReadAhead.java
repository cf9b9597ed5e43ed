package io.stillframe.storage.run;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what bulk scans have read ahead, from one of their pages to the next.
 *
 * <p>An export holds nothing between pages, and each page takes a little from every run. Without this it would read from
 * the disk once for each run and page, and wait for each in turn. With it, it reads each byte once, in large pieces.
 * Requests never come here. See journal/cold-reads.md.
 */
final class ReadAhead {
    /** Enough for a few scans of every run. */
    private static final int WINDOWS_MIN = 128;

    /** With the block that reaches beyond it, this is still one read from the disk. */
    private static final int WINDOW_BYTES_MAX = 112 << 10;

    private final long bytesMax;
    private final int windowBytes;

    /** From the least recently used. */
    private final SequencedMap<Place, Kept> kept = new LinkedHashMap<>();

    private long bytes;
    private long period;

    /** Stored blocks, from this offset in their file. */
    record Window(Place place, int offset, byte[] bytes) {
        boolean has(IndexPage page, int block) {
            return page.fileOffset(block) >= offset && page.fileOffset(block + 1) <= offset + bytes.length;
        }
    }

    /** A page by its number, or a window by where its part of a page starts. */
    record Place(Segment segment, boolean isPage, int number) {}

    private record Kept(Object content, int bytes, long period) {}

    ReadAhead(long bytesMax) {
        this.bytesMax = bytesMax;
        this.windowBytes = Math.clamp(bytesMax / WINDOWS_MIN, 1, WINDOW_BYTES_MAX);
    }

    /**
     * A window with the first block, and with those up to the last that start in the same part of the page. The one that
     * the scan has left behind in this segment goes at once, so that it does not grow old on the heap.
     */
    Window window(IndexPage page, int first, int last, @Nullable Window passed) {
        if (passed != null) {
            drop(passed);
        }
        int offset = page.fileOffset(first);
        int partStart = offset - (offset - page.fileOffset(0)) % windowBytes;
        Place place = new Place(page.segment, false, partStart);
        if (get(place) instanceof Window known && known.has(page, first)) {
            return known;
        }
        int end = Search.countWhile(first + 1, last + 1, block -> page.fileOffset(block) - partStart < windowBytes);
        if (end > first + 1 && page.storedBytes(end - 1) > IndexPage.LARGE_ROW_BYTES) {
            end--; // It is longer than a window, so it can only be the last.
        }
        Window window = new Window(place, offset, new byte[page.fileOffset(end) - offset]);
        page.segment.read(offset, window.bytes(), window.bytes().length, true);
        put(place, window, window.bytes().length);
        return window;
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

    /** Lets go of what nobody has used since the last call. */
    synchronized void endPeriod() {
        while (!kept.isEmpty() && kept.firstEntry().getValue().period() < period) {
            bytes -= kept.pollFirstEntry().getValue().bytes();
        }
        period++;
    }

    synchronized void forget(Segment segment) {
        kept.entrySet().removeIf(entry -> {
            boolean goes = entry.getKey().segment() == segment;
            bytes -= goes ? entry.getValue().bytes() : 0;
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

    private synchronized void drop(Window window) {
        Kept found = kept.get(window.place());
        if (found != null && found.content() == window) {
            kept.remove(window.place());
            bytes -= found.bytes();
        }
    }

    private synchronized void put(Place place, Object content, int contentBytes) {
        Kept replaced = kept.putLast(place, new Kept(content, contentBytes, period));
        bytes += contentBytes - (replaced == null ? 0 : replaced.bytes());
        while (bytes > bytesMax) {
            bytes -= kept.pollFirstEntry().getValue().bytes();
        }
    }
}
