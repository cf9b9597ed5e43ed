package io.stillframe.archive.format;

import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Span;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One backup's versions within a span, with one section open at a time. */
public final class BackupReader implements VersionSource {
    /** Opens a backup's sections, or stretches of them, in order. */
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

    /** Begins to open the backup on the executor. A failure to do so is thrown by the first read. */
    public BackupReader(DataFiles files, Manifest backup, Span span, ReadAhead ahead, Executor executor) {
        this(files, backup, span, ahead, executor, new SpareBytes(0), false);
    }

    /** The same for one of a chain's backups, of which one may take what the others leave of their shares. */
    public BackupReader(
            DataFiles files,
            Manifest backup,
            Span span,
            ReadAhead ahead,
            Executor executor,
            SpareBytes spare,
            boolean takesSpare) {
        PieceIndex catalog = PieceIndex.blockByBlock(files, backup, span);
        DataFiles ofBackup = files.of(backup);
        sections = new Stretches(
                () -> {
                    Piece next = catalog.nextStored();
                    return next == null ? null : ofBackup.fetches(next, span, ahead.fetchBytes());
                },
                executor,
                ahead,
                spare,
                takesSpare);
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
