package io.stillframe.backup.work;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives the keys that a backup has under one prefix another. That keeps their order. */
public record Renaming(Key from, Key to) {
    public static final Renaming NONE = new Renaming(Key.EMPTY, Key.EMPTY);

    /** Stored orders, and those of version 0.6.0, have none unless they rename. */
    public static Renaming orNone(@Nullable Renaming renaming) {
        return renaming == null ? NONE : renaming;
    }

    public boolean lengthens() {
        return to.length() > from.length();
    }

    /** The backup's keys that become these, which all have the new prefix. */
    public Span sourceOf(Span target) {
        boolean toTheEnd = target.end().equals(Span.ofPrefix(to).end());
        return new Span(
                swap(target.start(), to, from), toTheEnd ? Span.ofPrefix(from).end() : swap(target.end(), to, from));
    }

    /** Where a range may start in place of this key of the backup's: at or before its new name. */
    public Key boundaryFor(Key source) {
        byte[] renamed = swap(source, from, to).bytes();
        return Key.of(Arrays.copyOf(renamed, Math.min(renamed.length, Limits.KEY_BYTES_MAX)))
                .group();
    }

    /** The rows that belong in the span, under their new names. A name that is too long fails the reading. */
    public VersionSource read(Span target, Function<Span, VersionSource> backup) {
        return from.equals(to) ? backup.apply(target) : new Renamed(backup.apply(sourceOf(target)));
    }

    private static Key swap(Key key, Key oldPrefix, Key newPrefix) {
        int rest = key.length() - oldPrefix.length();
        byte[] bytes = Arrays.copyOf(newPrefix.bytes(), newPrefix.length() + rest);
        System.arraycopy(key.bytes(), oldPrefix.length(), bytes, newPrefix.length(), rest);
        return Key.of(bytes);
    }

    private final class Renamed implements VersionSource {
        private final VersionSource source;
        private final VersionView renamed = new VersionView();

        /** The new prefix, and after it the rest of the row. */
        private byte[] row = to.bytes().clone();

        Renamed(VersionSource source) {
            this.source = source;
        }

        @Override
        public @Nullable VersionView peek() {
            VersionView next = source.peek();
            return next == null ? null : rename(next, VersionView.DELETE);
        }

        @Override
        public VersionView take() {
            VersionView next = source.take();
            return rename(next, next.valueLength);
        }

        @Override
        public void offerTo(Predicate<VersionView> taker) {
            source.offerTo(next -> taker.test(rename(next, next.valueLength)));
        }

        private VersionView rename(VersionView version, int valueLength) {
            int rest = version.keyLength - from.length();
            int keyLength = to.length() + rest;
            if (keyLength > Limits.KEY_BYTES_MAX) {
                throw ArchiveException.refused(
                        "under the new prefix the key '%.80s...' would have %,d bytes, and a key may have %,d. Choose a shorter --into"
                                .formatted(version.key(), keyLength, Limits.KEY_BYTES_MAX));
            }
            int valueBytes = Math.max(0, valueLength);
            if (row.length < keyLength + valueBytes) {
                row = Arrays.copyOf(to.bytes(), keyLength + valueBytes);
            }
            System.arraycopy(version.data, version.keyAt + from.length(), row, to.length(), rest);
            System.arraycopy(version.data, version.valueAt, row, keyLength, valueBytes);
            renamed.setKey(row, 0, keyLength);
            renamed.setRest(version.timestamp(), keyLength, valueLength, version.expires());
            return renamed;
        }
    }
}
