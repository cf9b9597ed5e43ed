package io.stillframe.archive.verify;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Positions;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.Tiling;
import io.stillframe.archive.format.VersionSource;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Limits;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.function.Consumer;

/** Checks that a backup's sections hold what its catalog and its manifest say. It throws at the first fault. */
public record SectionCheck(Manifests manifests, DataFiles files, Manifest backup) {
    /** Checks what the backup has of the span. False if that is more than these keys and values. */
    public boolean passes(Span span, long bytesMax) {
        PieceIndex catalog = new PieceIndex(files, backup, span);
        Tiling tiling = span.equals(Span.ALL) ? new Tiling(backup.id()) : null;
        long[] bytes = {0};
        Consumer<Version> count = version -> bytes[0] += version.logicalBytes();
        for (Piece piece = catalog.next(); piece != null; piece = catalog.next()) {
            if (bytes[0] > bytesMax) {
                return false;
            }
            if (tiling != null) {
                tiling.add(piece);
            }
            Section section = piece.section();
            if (section != null && piece.isWithin(span)) {
                check(piece, count);
            } else if (section != null && piece.reaches(span.start())) {
                files.of(backup)
                        .read(section, span, DataFiles.READ_AHEAD_BYTES_MAX)
                        .forEachRemaining(count);
            }
        }
        return true;
    }

    void check(Piece piece, Consumer<Version> onVersion) {
        Section section = requireNonNull(piece.section());
        VersionSource source = files.of(backup).readWhole(piece, DataFiles.READ_AHEAD_BYTES_MAX);
        Key previous = piece.start().afterTimestamp() > 0 ? piece.start().key() : Key.EMPTY;
        List<RunningRestore> atStart = manifests.restoresAt(backup, backup.firstRestorable());
        long count = 0;
        long logicalBytes = 0;
        while (source.hasNext()) {
            Version version = source.next();
            if (!piece.covers(Positions.justAfter(version))
                    || version.key().isEmpty()
                    || version.key().length() > Limits.KEY_BYTES_MAX) {
                throw ArchiveException.damaged(section.file(), "key '" + version.key() + "' is outside its bounds");
            }
            if (!belongsIn(backup, atStart, version, !version.key().equals(previous))) {
                throw ArchiveException.damaged(
                        section.file(),
                        "key '" + version.key() + "' at " + version.timestamp() + " does not belong in this backup");
            }
            onVersion.accept(version);
            previous = version.key();
            count++;
            logicalBytes += version.logicalBytes();
        }
        if (count != section.versions() || logicalBytes != section.logicalBytes()) {
            throw ArchiveException.damaged(section.file(), "it does not hold as many versions as were written");
        }
    }

    private static boolean belongsIn(
            Manifest backup, List<RunningRestore> atStart, Version version, boolean firstOfKey) {
        if (version.timestamp() <= 0 || version.timestamp() > backup.asOf()) {
            return false;
        }
        if (version.timestamp() > backup.firstRestorable()) {
            return true;
        }
        boolean isBase = firstOfKey && version.isLive();
        return (isBase && backup.startsChain())
                || atStart.stream()
                        .filter(restore -> restore.span().contains(version.key()))
                        .anyMatch(restore -> restore.replaces()
                                ? version.timestamp() >= restore.window().first()
                                : isBase);
    }
}
