package io.stillframe.range.serve;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the writes that take a span back to a timestamp. Like an incremental backup, it skips what is older. */
final class UndoScan {
    private UndoScan() {}

    /** A key that has its old value again is left out, so undoing can be repeated. */
    static Response.Rows read(Store.Snapshot snapshot, Span span, long undoTo, PageLimits limits) {
        Page changes =
                snapshot.read(Cursor.at(span.start()), span.end(), Selection.changes(undoTo, Long.MAX_VALUE), limits);
        List<Version> rows = new ArrayList<>();
        long bytes = 0;
        for (Version newest : newestOfEachKey(snapshot, changes).values()) {
            if (bytes >= limits.scannedBytes()) {
                return new Response.Rows(rows, newest.key());
            }
            Version old = snapshot.get(newest.key(), undoTo).seenAt(undoTo);
            bytes += old.logicalBytes();
            if (!old.hasSameContent(newest)) {
                rows.add(old.value() == null ? Version.absent(old.key()) : old);
            }
        }
        return new Response.Rows(rows, Reads.keyAfter(changes));
    }

    private static Map<Key, Version> newestOfEachKey(Store.Snapshot snapshot, Page changes) {
        Map<Key, Version> newest = new LinkedHashMap<>();
        changes.versions().forEach(version -> newest.put(version.key(), version));
        Cursor resume = changes.resume();
        if (resume != null && resume.afterTimestamp() > 0) {
            // The page ends among this key's versions.
            newest.put(resume.key(), snapshot.get(resume.key(), Long.MAX_VALUE));
        }
        return newest;
    }
}
