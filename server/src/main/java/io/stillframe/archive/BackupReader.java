package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One backup's versions within a span, with one section open at a time. */
final class BackupReader implements VersionSource {
    private final DataFiles files;
    private final Catalog catalog;
    private final Span span;
    private final int readAheadBytes;
    private @Nullable VersionSource section;

    BackupReader(DataFiles files, Manifest backup, Span span, int readAheadBytes) {
        this.files = files;
        this.span = span;
        this.readAheadBytes = readAheadBytes;
        catalog = new Catalog(files, backup, span);
    }

    @Override
    public @Nullable Key peekKey() {
        Key key = section == null ? null : section.peekKey();
        while (key == null) {
            section = null;
            Piece piece = catalog.next();
            if (piece == null) {
                return null;
            }
            if (piece.section() != null && piece.reaches(span.start())) {
                section = files.read(piece.section(), span, readAheadBytes);
                key = section.peekKey();
            }
        }
        return key;
    }

    @Override
    public Version next() {
        requireNext();
        return Objects.requireNonNull(section).next();
    }
}
