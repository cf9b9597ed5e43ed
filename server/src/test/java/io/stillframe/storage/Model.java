package io.stillframe.storage;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.row.Clearing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** What a store should answer, worked out from a plain set of every version, with no GC. */
final class Model {
    private final NavigableSet<Version> versions =
            new TreeSet<>(Comparator.comparing(Version::key).thenComparingLong(Version::timestamp));

    Model copy() {
        Model copy = new Model();
        copy.versions.addAll(versions);
        return copy;
    }

    void put(Version version) {
        versions.add(version);
    }

    void clear(Span span) {
        versions.removeIf(version -> span.contains(version.key()));
    }

    void clear(Clearing rows) {
        versions.removeIf(version -> rows.span().contains(version.key()) && version.timestamp() > rows.after());
    }

    Version get(Key key, long asOf) {
        Version found = versions.floor(new Version(key, asOf, null));
        return found != null && found.key().equals(key) ? found : Version.absent(key);
    }

    List<Version> read(Span span, Selection selection) {
        List<Version> selected = new ArrayList<>();
        for (Version version : versions) {
            boolean inWindow = version.timestamp() > selection.from() && version.timestamp() <= selection.to();
            boolean isBase =
                    selection.withBase() && version.isLive() && get(version.key(), selection.from()) == version;
            if (span.contains(version.key()) && (inWindow || isBase)) {
                selected.add(version);
            }
        }
        return selected;
    }
}
