package io.stillframe.archive;

import static io.stillframe.runtime.Invariants.check;

import org.jspecify.annotations.Nullable;

/** Turns a backup's pieces, given in order, into its catalog and its manifest. */
final class CatalogWriter {
    private final BackupSpec spec;
    private final DataFileWriter catalog;
    private final Tiling tiling;
    private @Nullable Piece emptyStretch;
    private long files;
    private long versions;
    private long logicalBytes;
    private long storedBytes;

    CatalogWriter(BackupSpec spec, DataFileWriter catalog) {
        this.spec = spec;
        this.catalog = catalog;
        tiling = new Tiling(spec.id());
    }

    void add(Piece piece) {
        tiling.add(piece);
        DataFile file = piece.file();
        if (file == null || file.versions() == 0) {
            // Neighbouring empty stretches become one, so an incremental's catalog costs what changed.
            emptyStretch = new Piece(emptyStretch == null ? piece.start() : emptyStretch.start(), piece.end(), null);
            return;
        }
        check(Layout.belongsTo(spec.id(), file.name()), "a backup holds only its own files");
        endEmptyStretch();
        catalog.add(Catalog.entryOf(piece));
        files++;
        versions += file.versions();
        logicalBytes += file.logicalBytes();
        storedBytes += file.storedBytes();
    }

    /** Stores the catalog. The manifest is not yet published. */
    Manifest finish(@Nullable String keyId) {
        tiling.requireComplete();
        endEmptyStretch();
        DataFile stored = catalog.upload();
        return new Manifest(
                Manifest.FORMAT,
                spec.id(),
                spec.clusterId(),
                spec.kind(),
                spec.from(),
                spec.asOf(),
                spec.restoresRunning(),
                files,
                versions,
                logicalBytes,
                storedBytes + stored.storedBytes(),
                keyId,
                stored);
    }

    private void endEmptyStretch() {
        if (emptyStretch != null
                && (emptyStretch.endsOpen() || !emptyStretch.start().equals(emptyStretch.end()))) {
            catalog.add(Catalog.entryOf(emptyStretch));
        }
        emptyStretch = null;
    }
}
