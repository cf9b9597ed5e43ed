package io.stillframe.range.repair;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Page;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.range.RepairPort;
import io.stillframe.range.RepairPort.Base;
import io.stillframe.range.state.Remains;
import io.stillframe.range.state.Unloaded;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One page of a survivor's keys beside a full's, as of the time at which that starts. Keys that the survivor has exactly up to then are left out.
 *
 * @param restored rows of an online restore that neither its store nor its log had yet
 * @param confirmed the newest versions of its log's tail that give the full's state
 * @param missed what else gives it that state: the full's rows, and deletes at its time. Any shows that the tail is incomplete or wrong
 * @param next where the next page starts, if there is one
 */
record Comparison(
        List<Version> restored,
        List<Version> confirmed,
        List<Version> missed,
        @Nullable Cursor next) {

    private static final PageLimits STEP = new PageLimits(1 << 20, 8 << 10);

    /**
     * Waits for the disk.
     *
     * @param logged each key's newest version by that time in the tail, if that counts and is not in the store
     */
    static Comparison of(Store store, Remains remains, NavigableMap<Key, Version> logged, Base base, Cursor from) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            long asOf = Math.max(base.at(), snapshot.gcThreshold());
            Page page = snapshot.read(from, base.keys().end(), Selection.stateAt(asOf), STEP);
            Cursor resume = page.resume();
            Key end = resume == null
                    ? base.keys().end()
                    : resume.afterTimestamp() > 0 ? resume.key().next() : resume.key();
            Span keys = new Span(from.key(), end);
            Map<Key, Version> saved = byKey(base.rows(), keys);
            Map<Key, Version> stored = byKey(page.versions(), keys);
            NavigableSet<Key> all = new TreeSet<>(saved.keySet());
            all.addAll(stored.keySet());
            logged.tailMap(from.key(), true).keySet().stream()
                    .takeWhile(keys::contains)
                    .forEach(all::add);

            List<Version> restored = new ArrayList<>();
            List<Version> confirmed = new ArrayList<>();
            List<Version> missed = new ArrayList<>();
            Unloaded unloaded = remains.state(true).shape().fences().unloaded();
            for (Key key : all) {
                Version delete = new Version(key, base.at(), null);
                Version wanted = saved.getOrDefault(key, delete);
                Version own = logged.getOrDefault(key, stored.getOrDefault(key, delete));
                if (!remains.lacks(delete)) {
                    continue;
                }
                if (wanted.equals(own) || !(isLive(wanted, asOf) || isLive(own, asOf))) {
                    if (logged.containsKey(key)) {
                        confirmed.add(own);
                    }
                } else if (!own.isLive() && unloaded.contains(key) && wanted.timestamp() == unloaded.birth()) {
                    restored.add(wanted);
                } else {
                    missed.add(wanted);
                }
            }
            Cursor next = resume != null && base.keys().endsAfter(end) ? Cursor.at(end) : null;
            return new Comparison(restored, confirmed, missed, next);
        }
    }

    /** Waits for the disk. Fails if the survivor has applied what the backups deny. No tail may be in the store. */
    void requireThatMissedFollowOn(Store store, Remains remains, long at) {
        for (Version version : missed) {
            if (!remains.lacks(version)
                    || version.timestamp() <= store.latest(version.key()).timestamp()) {
                throw new RepairPort.Contradiction(at);
            }
        }
    }

    private static boolean isLive(Version version, long asOf) {
        return version.seenAt(asOf).isLive();
    }

    private static Map<Key, Version> byKey(List<Version> versions, Span keys) {
        Map<Key, Version> rows = new TreeMap<>();
        versions.stream().filter(row -> keys.contains(row.key())).forEach(row -> rows.put(row.key(), row));
        return rows;
    }
}
