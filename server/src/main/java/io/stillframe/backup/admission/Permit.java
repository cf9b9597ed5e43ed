package io.stillframe.backup.admission;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Invariants;

/**
 * A slot and the bytes for one page, and the only way for an export to read. It exists only while {@link Admission}
 * runs the work that it was made for, so the snapshot is always opened after the wait, never before.
 */
public final class Permit {
    /** Bounds a page's objects when keys and values are tiny. */
    private static final int PAGE_VERSIONS_MAX = 16_384;

    private final SealedData data;
    private final int budgetBytes;
    private boolean spent;
    private long scannedBytes;
    private long savedBytes;

    Permit(SealedData data, int budgetBytes) {
        this.data = data;
        this.budgetBytes = budgetBytes;
    }

    /** Reads one page, as {@link SealedData#read} does. The snapshot is closed by the time this returns. */
    public Page read(Cursor cursor, Key end, Selection selection) {
        Invariants.check(!spent, "a permit reads one page");
        spent = true;
        return read(cursor, end, selection, new PageLimits(budgetBytes, PAGE_VERSIONS_MAX));
    }

    /** Reads one of several small parts that make up a page together. Each has a snapshot of its own. */
    public Page readPart(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Invariants.check(hasBytesLeft(), "a permit reads one page");
        int bytes = (int) Math.min(limits.scannedBytes(), budgetBytes - scannedBytes);
        return read(cursor, end, selection, new PageLimits(bytes, limits.versions()));
    }

    public boolean hasBytesLeft() {
        return !spent && scannedBytes < budgetBytes;
    }

    private Page read(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Page page = data.read(cursor, end, selection, limits);
        scannedBytes += page.scannedBytes();
        savedBytes += page.packs().stream().mapToLong(Pack::logicalBytes).sum();
        return page;
    }

    /** The keys and values that the page returned. */
    long savedBytes() {
        return savedBytes;
    }

    /** Ends the permit, and gives the bytes that it scanned. */
    long expire() {
        spent = true;
        return scannedBytes;
    }
}
