package io.stillframe.backup.work;

import io.stillframe.archive.Fingerprint;
import io.stillframe.archive.Piece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Extents that are finished for good.
 *
 * @param pieces the extents and, for a backup, where their versions are stored
 * @param fingerprint for a fingerprint job, the hash of their keys and values
 */
public record Output(
        List<Piece> pieces, Totals totals, @Nullable Fingerprint fingerprint) {
    /** For work that stores nothing. */
    public static Output of(List<Extent> extents, Totals totals, @Nullable Fingerprint fingerprint) {
        List<Piece> pieces = extents.stream()
                .map(extent -> new Piece(extent.start(), extent.end(), null))
                .toList();
        return new Output(pieces, totals, fingerprint);
    }

    public List<Extent> extents() {
        return pieces.stream().map(Extent::of).toList();
    }
}
