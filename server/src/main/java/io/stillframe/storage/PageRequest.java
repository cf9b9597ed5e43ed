package io.stillframe.storage;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;

/** The arguments of {@link Store.Snapshot#read}. */
record PageRequest(Cursor cursor, Key end, Selection selection, PageLimits limits) {
    /** A page that may hold more versions than this is bulk work, and must not evict what the foreground uses. */
    private static final int FOREGROUND_VERSIONS_MAX = 1024;

    Span span() {
        return new Span(cursor.key(), end);
    }

    boolean isForeground() {
        return selection.withBase()
                && selection.from() == selection.to()
                && limits.versions() <= FOREGROUND_VERSIONS_MAX;
    }

    Engine.Caching caching() {
        return isForeground() ? Engine.Caching.FILL : Engine.Caching.BYPASS;
    }
}
