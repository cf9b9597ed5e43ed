package io.stillframe.range;

import io.stillframe.history.Break;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** History that can no longer change, on leaders and followers alike. Nothing here holds anything of a range's. */
public interface SealedData {
    /**
     * Completes, with its span, once this node's replica of the key's range is sealed at the timestamp. Asks the
     * leader for an entry if one is needed. Fails with NOT_HERE if there is no such replica, and with UNAVAILABLE
     * after a few seconds.
     */
    default CompletableFuture<Span> awaitSealed(Key key, long timestamp) {
        return awaitSealed(key, Span.ALL, timestamp);
    }

    /** The same for a reader of only those keys, who need not wait for transactions that hold others. */
    CompletableFuture<Span> awaitSealed(Key key, Span wanted, long timestamp);

    /**
     * Reads one page from a snapshot that lasts only for this call, which waits for the disk. If the replica ends
     * before {@code end}, so does the page, and it resumes at the boundary. Fails with NOT_HERE unless a replica here
     * owns the cursor's key and its keys from there to {@code end} are sealed at {@code selection.to()}, and with TOOOLD if GC has passed {@code
     * selection.from()}. It also reads behind a restore's fence. The rows of an online restore come beneath the seal, so it fails
     * with UNAVAILABLE if it could lack some of those.
     */
    Page read(Cursor cursor, Key end, Selection selection, PageLimits limits);

    /**
     * The one exception to history that cannot change: a restore that is given up may discard its rows. True if that
     * may have happened to what was just read of the span at this timestamp.
     */
    boolean mayBeDiscarded(Span span, long asOf);

    /** What this node's replica of the key's range knows of restores. Fails with NOT_HERE if there is none. */
    Closures closuresAt(Key key);

    /** A replica's span, and every period in which a restore closed some of it, at least up to {@code appliedAt}. */
    record Closures(Span span, long appliedAt, List<Break> periods) {}

    /** A key that divides this node's bytes in the span about evenly, or null. Waits for the disk. */
    @Nullable
    Key middleKey(Span span);
}
