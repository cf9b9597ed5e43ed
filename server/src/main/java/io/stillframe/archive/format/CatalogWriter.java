package io.stillframe.archive.format;

import static io.stillframe.runtime.Invariants.check;

import io.stillframe.archive.destination.Layout;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a backup's pieces, given in order, into its catalog and its manifest. */
public final class CatalogWriter {
    private final BackupSpec spec;
    private final DataFileWriter catalog;
    private final Tiling tiling;
    private @Nullable Piece emptyStretch;
    private long files;
    private long versions;
    private long logicalBytes;
    private long storedBytes;

    public CatalogWriter(BackupSpec spec, DataFileWriter catalog) {
        this.spec = spec;
        this.catalog = catalog;
        tiling = new Tiling(spec.id());
    }

    public void add(Piece piece) {
        tiling.add(piece);
        Section section = piece.section();
        if (section == null) {
            // Neighbouring empty stretches become one, so an incremental's catalog costs what changed.
            emptyStretch = new Piece(emptyStretch == null ? piece.start() : emptyStretch.start(), piece.end(), null);
            return;
        }
        check(Layout.belongsTo(spec.id(), section.file()), "a backup holds only its own files");
        endEmptyStretch();
        catalog.add(PieceIndex.entryOf(piece));
        // A backup has all of a file's sections or none, so the first ones count the files.
        files += section.offset() == 0 ? 1 : 0;
        versions += section.versions();
        logicalBytes += section.logicalBytes();
        storedBytes += section.storedBytes();
    }

    /** Stores the catalog. The manifest is not yet published. */
    public Manifest finish(@Nullable EncryptionKey key) {
        tiling.requireComplete();
        endEmptyStretch();
        catalog.endPiece(Positions.EDGE, Positions.EDGE);
        Section stored = Objects.requireNonNull(catalog.upload().getFirst().section());
        List<RestoreNote> restores = spec.restoresRunning().stream()
                .map(restore -> RestoreNote.of(restore, spec.id(), key))
                .toList();
        return new Manifest(
                restores.stream().allMatch(restore -> restore.prefix() == null)
                        ? Manifest.FORMAT_FIRST
                        : Manifest.FORMAT_WITH_PREFIXES,
                spec.id(),
                spec.clusterId(),
                spec.kind(),
                spec.from(),
                spec.asOf(),
                restores,
                files,
                versions,
                logicalBytes,
                storedBytes + stored.storedBytes(),
                key == null ? null : key.id(),
                stored,
                spec.configuration() == null ? null : spec.configuration().stored(spec.id(), key),
                spec.configuration() != null && spec.configuration().formed());
    }

    private void endEmptyStretch() {
        if (emptyStretch != null
                && (emptyStretch.endsOpen() || !emptyStretch.start().equals(emptyStretch.end()))) {
            catalog.add(PieceIndex.entryOf(emptyStretch));
        }
        emptyStretch = null;
    }
}
