package io.stillframe.storage.run;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Selection;
import io.stillframe.runtime.Invariants;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Fields;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root of a segment's index, which says where its {@link IndexPage}s are, and holds those that are cached. It takes
 * about 50 bytes a page, and stays in memory once it has been read.
 *
 * <pre>
 * format (4 bytes), salt (4), whether it has garbage (4)
 * Separators, one for each page
 * for each page: its offset in the file (4), its length (4), its checksum (4), the bytes of rows up to its end (4),
 *                its blocks' lowest timestamp (8) and their highest (8)
 * </pre>
 */
final class SegmentIndex {
    static final int STAMPED_FORMAT = 3;

    /** A {@link Parcel}'s. Its timestamps are all stored as 0, and are filled in as they are read. */
    private static final int UNSTAMPED_FORMAT = 4;

    private static final int SALT_OFFSET = 4;
    private static final int DEADLINES_FLAG = 2;
    private static final int GARBAGE_OFFSET = 8;
    private static final int SEPARATORS_OFFSET = 12;

    private static final int FILE_OFFSET = 0;
    private static final int LENGTH = 4;
    private static final int CHECKSUM = 8;
    private static final int ROWS_END = 12;
    private static final int OLDEST = 16;
    private static final int NEWEST = 24;
    private static final int ENTRY_BYTES = 32;

    private final byte[] bytes;
    private final Segment segment;
    private final int entriesAt;
    private final long stamp;

    /** Only the {@link IndexCache} writes here. Readers take no lock, since what matters in a page is final. */
    final @Nullable IndexPage[] cached;

    /** What the root says of a page. */
    record Entry(
            Separators.Separator first, int offset, int length, int checksum, int rowsEnd, long oldest, long newest) {}

    private SegmentIndex(byte[] bytes, Segment segment) {
        this.bytes = bytes;
        this.segment = segment;
        this.stamp = segment.newest();
        this.entriesAt = Separators.end(bytes, SEPARATORS_OFFSET);
        this.cached = new IndexPage[Separators.count(bytes, SEPARATORS_OFFSET)];
    }

    /** Takes what lies at the end of the segment's file. */
    static SegmentIndex of(byte[] stored, Segment segment) {
        int format = Fields.getInt(stored, 0);
        if (format < STAMPED_FORMAT) {
            throw segment.owner().damaged().note(segment, "could not be brought to the present format", null);
        }
        Invariants.check(format <= UNSTAMPED_FORMAT, "a segment has a format that goes with its store's");
        return new SegmentIndex(stored, segment);
    }

    static void write(
            boolean stamped, int salt, boolean hasGarbage, boolean hasDeadlines, List<Entry> pages, Bytes out) {
        out.appendInt(stamped ? STAMPED_FORMAT : UNSTAMPED_FORMAT);
        out.appendInt(salt);
        out.appendInt((hasGarbage ? 1 : 0) | (hasDeadlines ? DEADLINES_FLAG : 0));
        Separators.write(pages.stream().map(Entry::first).toList(), out);
        for (Entry page : pages) {
            out.appendInt(page.offset());
            out.appendInt(page.length());
            out.appendInt(page.checksum());
            out.appendInt(page.rowsEnd());
            out.appendLong(page.oldest());
            out.appendLong(page.newest());
        }
    }

    boolean isUnstamped() {
        return format() == UNSTAMPED_FORMAT;
    }

    /** Whether it may hold a delete, or two versions of a key. */
    boolean hasDeadlines() {
        return (Fields.getInt(bytes, GARBAGE_OFFSET) & DEADLINES_FLAG) != 0;
    }

    boolean mayHoldGarbage() {
        return Fields.getInt(bytes, GARBAGE_OFFSET) != 0;
    }

    /** See {@link RunSieve}. */
    int touchSeparators() {
        return Separators.touch(bytes, entriesAt);
    }

    int pages() {
        return cached.length;
    }

    /** The last page that starts at or before the position, or -1. */
    int pageOf(Cursor position) {
        return Separators.find(bytes, SEPARATORS_OFFSET, position, stamp);
    }

    /** For a request, which counts as a use. */
    @Nullable
    IndexPage cachedPage(int number) {
        IndexPage page = cached[number];
        if (page != null) {
            page.markUsed();
        }
        return page;
    }

    /** Checks the page at the start of the array, and caches it with this many bits of its filter for each key. */
    IndexPage keepPage(int number, byte[] read, int filterBits) {
        return segment.owner().indexCache().add(this, number, pageIn(number, read, pageStart(number), filterBits));
    }

    /** Bulk work uses a page that is cached, but changes nothing in the cache. */
    IndexPage page(int number, Access access) {
        if (!access.isBulk()) {
            IndexPage page = cachedPage(number);
            return page != null ? page : segment.owner().indexCache().add(this, number, read(number, false));
        }
        IndexPage page = cached[number];
        return page != null ? page : segment.owner().readAhead().page(segment, number);
    }

    /** The page with its whole filter, from the disk. */
    IndexPage wholePage(int number) {
        return read(number, true);
    }

    boolean mayUse(int number, Selection selection) {
        int entry = entriesAt + number * ENTRY_BYTES;
        return isUnstamped()
                || selection.mayUse(Fields.getLong(bytes, entry + OLDEST), Fields.getLong(bytes, entry + NEWEST));
    }

    /** The bytes of the rows in the pages before this one, which may be the one after the last. */
    int rowBytesBefore(int number) {
        return number == 0 ? 0 : field(number - 1, ROWS_END);
    }

    int pageStart(int number) {
        return field(number, FILE_OFFSET);
    }

    /** Where the page ends in the file, and the next one's blocks begin. */
    int pageEnd(int number) {
        return field(number, FILE_OFFSET) + field(number, LENGTH);
    }

    /** Checks the page, which lies among bytes that were read from this offset on. */
    IndexPage pageIn(int number, byte[] read, int offset) {
        return pageIn(number, read, offset, RibbonFilter.COLUMNS);
    }

    private IndexPage pageIn(int number, byte[] read, int offset, int filterBits) {
        byte[] stored = Arrays.copyOfRange(read, pageStart(number) - offset, pageEnd(number) - offset);
        segment.verify(stored, 0, stored.length, field(number, CHECKSUM));
        return parse(stored, filterBits);
    }

    private IndexPage read(int number, boolean bulk) {
        byte[] stored = segment.readVerified(pageStart(number), field(number, LENGTH), field(number, CHECKSUM), bulk);
        return parse(stored, RibbonFilter.COLUMNS);
    }

    private IndexPage parse(byte[] stored, int filterBits) {
        return IndexPage.of(stored, filterBits, segment, Fields.getInt(bytes, SALT_OFFSET));
    }

    private int format() {
        return Fields.getInt(bytes, 0);
    }

    private int field(int number, int offset) {
        return Fields.getInt(bytes, entriesAt + number * ENTRY_BYTES + offset);
    }
}
