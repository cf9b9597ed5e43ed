package io.stillframe.archive.format;

import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import org.jspecify.annotations.Nullable;

/**
 * An exported stretch of the keyspace: what a read from {@code start} returns before it would resume at {@code end}.
 * An end with an empty key is open. A stretch with no versions has no section.
 */
public record Piece(Cursor start, Cursor end, @Nullable Section section) {
    boolean endsOpen() {
        return end.key().isEmpty();
    }

    /** Whether it may hold versions of this key or of later ones. */
    boolean reaches(Key key) {
        return endsOpen() || Positions.compare(end, Cursor.at(key)) > 0;
    }

    boolean isWithin(Span span) {
        return !start.key().isBefore(span.start())
                && (span.end().isEmpty() || (!endsOpen() && Positions.compare(end, Cursor.at(span.end())) <= 0));
    }

    /** Whether it covers the version that the cursor is just after. */
    public boolean covers(Cursor version) {
        return Positions.compare(version, start) > 0 && (endsOpen() || Positions.compare(version, end) <= 0);
    }
}
