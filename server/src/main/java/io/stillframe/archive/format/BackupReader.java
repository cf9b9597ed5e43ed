package io.stillframe.archive.format;

import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Span;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One backup's versions within a span, with one section open at a time. */
public final class BackupReader implements VersionSource {
    /** Opens a backup's sections in order. */
    interface Sections {
        /** Null after the last. */
        @Nullable
        VersionSource next();
    }

    private final Sections sections;
    private @Nullable VersionSource section;

    public BackupReader(Sections sections) {
        this.sections = sections;
    }

    /** Fetches each section only when its turn has come. */
    public BackupReader(DataFiles files, Manifest backup, Span span, int readAheadBytes) {
        PieceIndex catalog = new PieceIndex(files, backup, span);
        DataFiles ofBackup = files.of(backup);
        sections = () -> {
            Piece next = catalog.nextStored();
            return next == null ? null : ofBackup.read(next, span, readAheadBytes);
        };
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

    @Override
    public void offerTo(Predicate<VersionView> taker) {
        while (hasNext()) {
            Objects.requireNonNull(section).offerTo(taker);
            if (section.hasNext()) {
                return;
            }
        }
    }

    private @Nullable VersionView openNextSection() {
        VersionView next = null;
        while (next == null) {
            section = null;
            section = sections.next();
            if (section == null) {
                return null;
            }
            next = section.peek();
        }
        return next;
    }
}
