package io.stillframe.backup.work;

import io.stillframe.archive.format.Piece;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.Pack;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Comparator;
import java.util.function.Consumer;

/**
 * The versions from one cursor up to another: a span of keys whose bounds may fall inside a key's history. An end at
 * the empty key is open. Work is never named by range, since ranges split and merge while it waits.
 */
public record Extent(Cursor start, Cursor end) {
    public static final Comparator<Cursor> ORDER =
            Comparator.comparing(Cursor::key).thenComparingLong(Cursor::afterTimestamp);

    public static Extent of(Span span) {
        return new Extent(Cursor.at(span.start()), Cursor.at(span.end()));
    }

    public static Extent of(Piece piece) {
        return new Extent(piece.start(), piece.end());
    }

    /** The keys with any version in the extent. */
    public Span span() {
        return new Span(
                start.key(), end.afterTimestamp() == 0 ? end.key() : end.key().next());
    }

    public boolean endsAfter(Cursor cursor) {
        return end.key().isEmpty() || ORDER.compare(cursor, end) < 0;
    }

    public boolean endsAfter(Version version) {
        return endsAfter(new Cursor(version.key(), version.timestamp() - 1));
    }

    /** Of a page that was read from inside the extent up to the end of its {@link #span()}. */
    public Consumer<Pack> onlyWithin(Consumer<Pack> taker) {
        return end.afterTimestamp() == 0
                ? taker
                : pack -> pack.forEach(version -> {
                    if (endsAfter(version)) {
                        taker.accept(Pack.of(version));
                    }
                });
    }

    public boolean endsBefore(Extent other) {
        return !end.key().isEmpty() && other.endsAfter(end);
    }

    /** Whether the other extent begins just where this one ends. */
    public boolean isFollowedBy(Extent other) {
        return endsAt(other.start);
    }

    public boolean endsAt(Cursor position) {
        return !end.key().isEmpty() && end.equals(position);
    }

    /** Whether cutting at the key leaves something on both sides. */
    public boolean straddles(Key key) {
        return start.key().isBefore(key) && endsAfter(Cursor.at(key));
    }

    /** The part of the extent that lies in the span, which must overlap it. */
    public Extent within(Span span) {
        Extent bounds = of(span);
        return new Extent(
                start.key().isBefore(span.start()) ? bounds.start : start, bounds.endsBefore(this) ? bounds.end : end);
    }

    public Extent withStart(Cursor newStart) {
        return new Extent(newStart, end);
    }

    public Extent withEnd(Cursor newEnd) {
        return new Extent(start, newEnd);
    }
}
