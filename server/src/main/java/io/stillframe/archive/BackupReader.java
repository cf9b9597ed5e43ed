package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One backup's versions within a span, with one file open at a time. */
final class BackupReader implements VersionSource {
    private final DataFiles files;
    private final Catalog catalog;
    private final Span span;
    private final int readAheadBytes;
    private @Nullable VersionSource file;

    BackupReader(DataFiles files, Manifest backup, Span span, int readAheadBytes) {
        this.files = files;
        this.span = span;
        this.readAheadBytes = readAheadBytes;
        catalog = new Catalog(files, backup, span);
    }

    @Override
    public @Nullable Key peekKey() {
        Key key = file == null ? null : file.peekKey();
        while (key == null) {
            file = null;
            Piece piece = catalog.next();
            if (piece == null) {
                return null;
            }
            if (piece.file() != null && piece.reaches(span.start())) {
                file = files.read(piece.file(), span, readAheadBytes);
                key = file.peekKey();
            }
        }
        return key;
    }

    @Override
    public Version next() {
        requireNext();
        return Objects.requireNonNull(file).next();
    }
}
