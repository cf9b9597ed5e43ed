package io.stillframe.range.serve;

import io.stillframe.history.Break;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Version;
import io.stillframe.range.state.Fences;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** Lists one key's versions. It leaves out those that a restore replaced or undid before anyone could read them. */
final class VersionScan {
    private VersionScan() {}

    /** The answer is empty only at the end, since its reader goes on from the last version. */
    static Response.Rows read(Store.Snapshot snapshot, Request.Scan scan, long asOf, Fences fences, PageLimits limits) {
        Key key = scan.routingKey();
        Selection retained = Selection.history(Math.min(snapshot.gcThreshold(), asOf), asOf);
        List<Break> periods = fences.periods();
        List<Version> versions = new ArrayList<>();
        Cursor cursor = new Cursor(key, scan.after());
        while (cursor != null && versions.isEmpty()) {
            Page page = snapshot.read(cursor, scan.span().end(), retained, limits);
            for (Version version : page.versions()) {
                LongPredicate isReplacedBy = time -> snapshot.get(key, Math.max(time, snapshot.gcThreshold()))
                                .timestamp()
                        != version.timestamp();
                long readable = fences.nextReadable(key, version.timestamp());
                if ((readable == version.timestamp() || !isReplacedBy.test(readable))
                        && periods.stream().noneMatch(period -> period.hides(version, isReplacedBy))) {
                    versions.add(version);
                }
            }
            cursor = page.resume() != null && page.resume().key().equals(key) ? page.resume() : null;
        }
        return new Response.Rows(versions, cursor == null ? null : key);
    }
}
