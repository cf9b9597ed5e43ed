package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import org.jspecify.annotations.Nullable;

/**
 * An exported stretch of the keyspace: what a read from {@code start} returns before it would resume at {@code end}.
 * An end with an empty key is open. A stretch with no versions has no section.
 *
 * @param checksum the CRC-32C of its versions as they are encoded, one after another. In an export it is the one that a
 *     second replica confirmed, so it also shows an error that came before the section's own checksums were made.
 *     Releases before 0.8.0 kept none
 */
public record Piece(
        Cursor start,
        Cursor end,
        @Nullable Section section,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long checksum) {
    public Piece(Cursor start, Cursor end, @Nullable Section section) {
        this(start, end, section, null);
    }

    boolean endsOpen() {
        return end.key().isEmpty();
    }

    /** Whether it may hold versions of this key or of later ones. */
    public boolean reaches(Key key) {
        return endsOpen() || Positions.compare(end, Cursor.at(key)) > 0;
    }

    public boolean isWithin(Span span) {
        return !start.key().isBefore(span.start())
                && (span.end().isEmpty() || (!endsOpen() && Positions.compare(end, Cursor.at(span.end())) <= 0));
    }

    /** Whether it covers the version that the cursor is just after. */
    public boolean covers(Cursor version) {
        return Positions.compare(version, start) > 0 && (endsOpen() || Positions.compare(version, end) <= 0);
    }
}
