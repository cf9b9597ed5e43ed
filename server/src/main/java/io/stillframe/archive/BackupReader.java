package io.stillframe.archive;

import io.stillframe.protocol.Span;
import io.stillframe.storage.VersionView;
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
    public @Nullable VersionView peek() {
        VersionView next = section == null ? null : section.peek();
        return next != null ? next : openNextSection();
    }

    @Override
    public VersionView take() {
        requireNext();
        return Objects.requireNonNull(section).take();
    }

    private @Nullable VersionView openNextSection() {
        VersionView next = null;
        while (next == null) {
            section = null;
            Piece piece = catalog.next();
            if (piece == null) {
                return null;
            }
            if (piece.section() != null && piece.reaches(span.start())) {
                section = files.read(piece.section(), span, readAheadBytes);
                next = section.peek();
            }
        }
        return next;
    }
}
