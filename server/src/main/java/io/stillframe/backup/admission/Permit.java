package io.stillframe.backup.admission;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Invariants;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    private @Nullable RuntimeException failureOfTaker;

    Permit(SealedData data, int budgetBytes) {
        this.data = data;
        this.budgetBytes = budgetBytes;
    }

    /**
     * Reads one page, as {@link SealedData#read} does, and gives its packs to the taker, which must not keep them. It may have
     * had some if this fails. The snapshot is closed by the time this returns.
     */
    public Page read(Cursor cursor, Key end, Selection selection, Consumer<Pack> taker) {
        Invariants.check(!spent, "a permit reads one page");
        spent = true;
        Consumer<Pack> drain = pack -> give(pack, taker);
        Page page = data.read(cursor, end, selection, new PageLimits(budgetBytes, PAGE_VERSIONS_MAX, drain));
        page.packs().forEach(drain);
        scannedBytes = page.scannedBytes();
        if (failureOfTaker != null) {
            throw failureOfTaker;
        }
        return new Page(List.of(), page.resume(), scannedBytes);
    }

    /** A failure inside the store's reading would be taken for the store's own, and stop the node. */
    private void give(Pack pack, Consumer<Pack> taker) {
        try {
            if (failureOfTaker == null) {
                taker.accept(pack);
                savedBytes += pack.logicalBytes();
            }
        } catch (RuntimeException failure) {
            failureOfTaker = failure;
        }
    }

    /** Reads one of several small parts that make up a page together. Each has a snapshot of its own. */
    public Page readPart(Cursor cursor, Key end, Selection selection, PageLimits limits) {
        Invariants.check(hasBytesLeft(), "a permit reads one page");
        int bytes = (int) Math.min(limits.scannedBytes(), budgetBytes - scannedBytes);
        Page page = data.read(cursor, end, selection, new PageLimits(bytes, limits.versions()));
        scannedBytes += page.scannedBytes();
        savedBytes += page.packs().stream().mapToLong(Pack::logicalBytes).sum();
        return page;
    }

    /** Whether the last version of a part has a successor by the time. This may read one version beyond the budget. */
    public boolean isReplacedBy(Version version, long time) {
        Invariants.check(!spent, "a permit reads one page");
        Key key = version.key();
        Cursor cursor = version.timestamp() < time ? new Cursor(key, version.timestamp()) : null;
        while (cursor != null && cursor.key().equals(key)) {
            Page page = data.read(
                    cursor, key.next(), Selection.changes(version.timestamp(), time), new PageLimits(budgetBytes, 1));
            scannedBytes += page.scannedBytes();
            if (!page.versions().isEmpty()) {
                return true;
            }
            cursor = page.resume();
        }
        return false;
    }

    public boolean hasBytesLeft() {
        return !spent && scannedBytes < budgetBytes;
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
