package io.stillframe.archive.format;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.ByteReader;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pieces of a backup that overlap a span, in order. The list is itself a data file, keyed by where each piece
 * ends, so it is checksummed and encrypted like any other, and a reader fetches only the part that it needs.
 */
public final class PieceIndex {
    /** Stands for the open end. It is longer than any key, so it sorts after them all. */
    private static final Key LAST = lastKey();

    private final Manifest backup;
    private final Supplier<VersionSource> open;
    private final Span span;
    private @Nullable VersionSource entries;
    private boolean finished;

    /** Reads the catalog in large parts, on the caller's thread. */
    public PieceIndex(DataFiles files, Manifest backup, Span span) {
        this(backup, span, () -> open(files, backup, span, DataFiles.READ_AHEAD_BYTES_MAX));
    }

    private PieceIndex(Manifest backup, Span span, Supplier<VersionSource> open) {
        this.backup = backup;
        this.span = span;
        this.open = open;
    }

    /** For one who also reads the pieces, which takes far longer, and so should hold little of the catalog. */
    public static PieceIndex blockByBlock(DataFiles files, Manifest backup, Span span) {
        return new PieceIndex(backup, span, () -> open(files, backup, span, 0));
    }

    /** Begins at once to fetch the catalog in the background, and stays one part ahead. */
    public static PieceIndex ahead(DataFiles files, Manifest backup, Span span, int fetchBytes) {
        Iterator<Manifest> unopened = List.of(backup).iterator();
        VersionSource entries = new BackupReader(new Stretches(
                () -> unopened.hasNext() ? open(files, unopened.next(), span, fetchBytes) : null,
                files.fetcher(),
                true));
        return new PieceIndex(backup, span, () -> entries);
    }

    private static SectionReader open(DataFiles files, Manifest backup, Span span, int fetchBytes) {
        return files.of(backup).readCatalog(owned(backup.catalog(), backup.id()), span, fetchBytes);
    }

    static Version entryOf(Piece piece) {
        ByteWriter value = new ByteWriter(256);
        value.writeKey(piece.start().key()).writeLong(piece.start().afterTimestamp());
        value.writeBoolean(piece.section() != null);
        if (piece.section() != null) {
            piece.section().writeTo(value);
            if (piece.checksum() != null) {
                // Last, where earlier releases do not look.
                value.writeVarint(piece.checksum());
            }
        }
        Cursor end = piece.endsOpen() ? Cursor.at(LAST) : piece.end();
        return new Version(end.key(), end.afterTimestamp(), value.toBytes());
    }

    /** Null after the last piece. */
    @Nullable
    public Piece next() {
        if (finished) {
            return null;
        }
        if (entries == null) {
            entries = open.get();
        }
        if (!entries.hasNext()) {
            throw ArchiveException.damaged(backup.catalog().file(), "it ends before the keyspace does");
        }
        Piece piece = pieceOf(entries.next(), backup.id(), backup.catalog().file());
        finished = piece.endsOpen() || !span.endsAfter(piece.end().key());
        return piece;
    }

    /** The next section that may hold some of the span's versions, or null after the last. */
    @Nullable
    public Section nextSection() {
        Piece piece = nextStored();
        return piece == null ? null : piece.section();
    }

    /** The piece of the next such section. */
    @Nullable
    public Piece nextStored() {
        Piece piece = next();
        while (piece != null && (piece.section() == null || !piece.reaches(span.start()))) {
            piece = next();
        }
        return piece;
    }

    static Piece pieceOf(Version entry, String backupId, String file) {
        try {
            ByteReader in = new ByteReader(entry.value() == null ? new byte[0] : entry.value());
            Cursor start = new Cursor(in.readKey(), in.readLong());
            Cursor end = entry.key().equals(LAST) ? Positions.EDGE : Positions.justAfter(entry);
            Section section = in.readBoolean() ? owned(Section.readFrom(in), backupId) : null;
            return new Piece(start, end, section, in.hasMore() ? in.readVarint() : null);
        } catch (StillframeException e) {
            throw ArchiveException.damaged(file, "an entry is malformed");
        }
    }

    private static Section owned(Section section, String backupId) {
        if (!Layout.belongsTo(backupId, section.file())) {
            throw ArchiveException.damaged("backup " + backupId, "it names a file outside its folder");
        }
        return section;
    }

    private static Key lastKey() {
        byte[] bytes = new byte[Limits.KEY_BYTES_MAX + 2];
        Arrays.fill(bytes, (byte) 0xff);
        return Key.of(bytes);
    }
}
