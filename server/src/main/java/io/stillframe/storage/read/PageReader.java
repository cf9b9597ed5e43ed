package io.stillframe.storage.read;

import io.stillframe.environment.Courtesy;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.row.Bytes;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.row.MergedRows;
import io.stillframe.storage.row.Row;
import io.stillframe.storage.row.RowSource;
import io.stillframe.storage.run.Access;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from the merged rows of all layers. Whether GC has reached a version makes no difference: it is at or
 * below the selection's start, where only a key's newest version counts.
 */
public final class PageReader {
    /** After this many unwanted versions of one key, it is cheaper to jump over the rest. */
    private static final int STEPS_BEFORE_JUMP = 32;

    /** A page that may hold more versions than this is bulk work, and must not evict what the foreground uses. */
    private static final int FOREGROUND_VERSIONS_MAX = 1024;

    private static final int STEPS_PER_COURTESY = 16;

    /** Passing fewer deleted keys than this is not worth a note in {@link DeadSpans}. */
    private static final int DEAD_KEYS_MIN = 64;

    private final MergedRows rows;
    private final Selection selection;
    private final PageLimits limits;
    private final Packer packer;

    /** A copy of a key's newest row so far. */
    private final Bytes candidate = new Bytes();

    /** The number of the key being read. */
    private long key;

    private long scannedBytes;
    private int leadingDeadKeys;

    /** The latest deadline of a key that was left out. Before then the key was not dead. */
    private long lastExpiry;

    private PageReader(MergedRows rows, Selection selection, PageLimits limits) {
        this.rows = rows;
        this.selection = selection;
        this.limits = limits;
        this.packer = new Packer(limits);
    }

    public static boolean isForeground(Selection selection, PageLimits limits) {
        return selection.withBase()
                && selection.from() == selection.to()
                && limits.versions() <= FOREGROUND_VERSIONS_MAX;
    }

    public static Page read(Layers layers, Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Interval interval = Interval.of(new Span(cursor.key(), end)).after(cursor);
        if (isForeground(selection, limits) && cursor.afterTimestamp() == 0) {
            return readPastDeadSpan(layers, interval, selection, limits);
        }
        try (MergedRows rows = layers.rows(interval, selection, Access.BULK)) {
            return new PageReader(rows, selection, limits).read();
        }
    }

    private static Page readPastDeadSpan(Layers layers, Interval interval, Selection selection, PageLimits limits) {
        Key start = interval.start().key();
        long seen = layers.generation();
        DeadSpans.Note note = layers.deadSpans().find(start, seen, selection.to());
        LongFunction<Interval> intervals = note == null ? _ -> interval : arrival -> note.unsettled(interval, arrival);
        try (MergedRows rows = layers.rows(intervals, selection, Access.REQUEST)) {
            PageReader scan = new PageReader(rows, selection, limits);
            Page page = scan.read();
            Key end = endOfDeadKeys(page, interval);
            boolean filledWithDead = page.packs().isEmpty() && page.resume() != null;
            if ((note != null || filledWithDead || scan.leadingDeadKeys >= DEAD_KEYS_MIN) && start.isBefore(end)) {
                long lastChange = Math.max(layers.newest(), scan.lastExpiry);
                long asOf = Math.min(selection.to(), Math.max(lastChange, note == null ? 0 : note.asOf()));
                layers.deadSpans().add(new DeadSpans.Note(start, end, layers.arrivalUpTo(asOf), seen, asOf));
            }
            return page;
        }
    }

    private static Key endOfDeadKeys(Page page, Interval interval) {
        if (!page.packs().isEmpty()) {
            return page.packs().getFirst().first().key();
        }
        return Objects.requireNonNullElse(page.resume(), interval.end()).key();
    }

    private Page read() {
        Cursor resume = readKeys();
        return new Page(packer.finish(), resume, scannedBytes);
    }

    /** Returns where the next page starts. */
    private @Nullable Cursor readKeys() {
        MergedRows.Taker loneRows = this::takeLoneRow;
        RowSource lastLeader = null;
        for (int steps = 1; rows.hasRow(); steps++) {
            if (steps % STEPS_PER_COURTESY == 0) {
                Courtesy.giveWay();
            }
            // Where the layers take turns key by key, looking for a stretch would only cost time.
            if (rows.leader() == lastLeader) {
                rows.offerLoneRows(loneRows);
            }
            lastLeader = rows.leader();
            if (isFull()) {
                return Cursor.at(rows.key());
            }
            Cursor resume = readKey();
            if (resume != null) {
                return resume;
            }
            leadingDeadKeys += packer.versions() == 0 ? 1 : 0;
        }
        return null;
    }

    /** What {@link #readKey} does, for a key with one row. */
    private boolean takeLoneRow(byte[] data, int at) {
        if (isFull()) {
            return false;
        }
        long timestamp = Row.timestamp(data, at);
        boolean selected = timestamp <= selection.from()
                ? selection.withBase() && isLiveBase(data, at)
                : timestamp <= selection.to();
        if (selected) {
            packer.add(data, at);
        }
        scannedBytes += Row.scannedBytes(data, at);
        leadingDeadKeys += packer.versions() == 0 ? 1 : 0;
        return true;
    }

    /** Returns a cursor if the page fills before the key's end. */
    private @Nullable Cursor readKey() {
        key = rows.keyNumber();
        int countBefore = packer.versions();
        if (selection.withBase()) {
            addNewest(selection.from());
        } else {
            passThrough(selection.from());
        }
        while (isAt(selection.to())) {
            if (packer.versions() > countBefore && isFull()) {
                return packer.last();
            }
            RowSource row = rows.whole();
            packer.add(row.data(), row.at());
            step();
        }
        passThrough(Long.MAX_VALUE);
        return null;
    }

    /** Moves past the key's versions at or before the bound, and adds the newest of them if it is live. */
    private void addNewest(long bound) {
        candidate.truncate(0);
        while (isAt(bound)) {
            // A page cannot end here. Past its limit this is a seek, of one block a run, and no seek is charged for.
            scannedBytes += Math.min(rows.skipOverwritten(bound), Math.max(0, limits.scannedBytes() - scannedBytes));
            RowSource row = rows.whole();
            candidate.truncate(0);
            candidate.append(row.data(), row.at(), row.rowBytes());
            step();
        }
        if (candidate.size() > 0 && isLiveBase(candidate.array(), 0)) {
            packer.add(candidate.array(), 0);
        }
    }

    private boolean isLiveBase(byte[] data, int at) {
        if (Row.isLiveAt(data, at, selection.from())) {
            return true;
        }
        lastExpiry = Math.max(lastExpiry, Row.expires(data, at));
        return false;
    }

    /** Moves past the key's versions at or before the bound. */
    private void passThrough(long bound) {
        for (int steps = 0; isAt(bound); steps++) {
            if (steps == STEPS_BEFORE_JUMP || (steps > 1 && scannedBytes >= limits.scannedBytes())) {
                rows.skipTo(new Cursor(rows.key(), bound));
                return;
            }
            step();
        }
    }

    private boolean isAt(long bound) {
        return rows.hasRow() && rows.keyNumber() == key && rows.timestamp() <= bound;
    }

    /** A row is charged for whether or not it is returned. */
    private void step() {
        scannedBytes += rows.scannedBytes();
        rows.next();
    }

    /** Never true before something was read, so that every page advances. */
    private boolean isFull() {
        return scannedBytes > 0 && (scannedBytes >= limits.scannedBytes() || packer.versions() >= limits.versions());
    }
}
