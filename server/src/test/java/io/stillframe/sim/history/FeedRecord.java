package io.stillframe.sim.history;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.ChangePage;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What one change feed has given. */
public final class FeedRecord {
    private final Span span;
    private final long from;
    private final Map<Key, List<Version>> given = new TreeMap<>();
    private long resolved;

    public FeedRecord(Span span, long from) {
        this.span = span;
        this.from = from;
        resolved = from;
    }

    public long from() {
        return from;
    }

    public long resolved() {
        return resolved;
    }

    public void add(ChangePage page) {
        for (Version version : page.versions()) {
            require(span.contains(version.key()), "gave a key of another span: " + Ledger.describe(version));
            require(
                    version.timestamp() > reachedBy(version.key()),
                    "gave %s after %d".formatted(Ledger.describe(version), reachedBy(version.key())));
            given.computeIfAbsent(version.key(), _ -> new ArrayList<>()).add(version);
        }
        require(page.resolved() >= resolved, "went back to " + page.resolved());
        resolved = page.resolved();
    }

    /** Each key must have come without a gap up to the resolved time, and up to its own last version. */
    public void check(Ledger ledger) {
        List<Version> expected = ledger.select(span, Selection.changes(from, Long.MAX_VALUE)).stream()
                .filter(version -> version.timestamp() <= reachedBy(version.key()) && !ledger.isUndone(version))
                .toList();
        List<Version> found = given.values().stream().flatMap(List::stream).toList();
        if (!found.equals(expected)) {
            require(
                    false,
                    "is wrong. Missing: %s. Extra: %s"
                            .formatted(Ledger.firstNotIn(expected, found), Ledger.firstNotIn(found, expected)));
        }
    }

    private long reachedBy(Key key) {
        List<Version> versions = given.get(key);
        return versions == null
                ? resolved
                : Math.max(resolved, versions.getLast().timestamp());
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new AssertionError(
                    "The feed of %s from %d, resolved at %d, %s".formatted(span, from, resolved, otherwise));
        }
    }
}
