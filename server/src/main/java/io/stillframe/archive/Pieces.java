package io.stillframe.archive;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.inventory.ChainChooser;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.read.SharedReads;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the small parts of a chain in which an online restore reads it out of turn, or goes round its damage. */
public final class Pieces {
    private final ChainChooser judge;
    private final DataFiles files;
    private final SharedReads sharedReads;

    Pieces(ChainChooser judge, DataFiles files, SharedReads sharedReads) {
        this.judge = judge;
        this.files = files;
        this.sharedReads = sharedReads;
    }

    /**
     * The keys around this one of which no backup has more than about so many bytes, all in one section. Such spans tile the
     * keyspace. It fetches only the catalogs and indexes that a reading of the span needs too, and leaves those in memory.
     */
    public Span around(Chain chain, Key key, long bytes) {
        DataFiles shared = sharing(chain);
        List<CompletableFuture<Span>> spans = stored(chain).stream()
                .map(backup -> CompletableFuture.supplyAsync(() -> around(shared, backup, key, bytes), files.fetcher()))
                .toList();
        return spans.stream().map(Parallel::await).reduce(Span.ALL, Span::intersect);
    }

    /** Cuts the span wherever a section of some backup ends, so that a part needs all of the files that it reads. */
    public List<Span> bySections(Chain chain, Span span) {
        NavigableSet<Key> cuts = new TreeSet<>();
        for (Manifest backup : stored(chain)) {
            PieceIndex catalog = new PieceIndex(sharing(chain), backup, span);
            for (Piece piece = catalog.next(); piece != null; piece = catalog.next()) {
                cuts.add(piece.end().key());
                cuts.add(edgeOf(piece.end()));
            }
        }
        List<Span> parts = new ArrayList<>();
        Span rest = span;
        for (Key cut : cuts.tailSet(span.start(), false)) {
            if (rest.endsAfter(cut)) {
                parts.add(rest.withEnd(cut));
                rest = rest.withStart(cut);
            }
        }
        parts.add(rest);
        return parts;
    }

    /**
     * Another chain to the same state, without the backup in whose file the failure lies. Null if there is none.
     *
     * @param damaged the ids of the backups that have failed before, to which it adds
     */
    public @Nullable Chain goingRound(Chain chain, ArchiveException failure, Set<String> damaged) {
        List<String> named = chain.ids().stream()
                .filter(id -> String.valueOf(failure.getMessage()).contains(Layout.folderOf(id) + "/"))
                .toList();
        if (!damaged.addAll(named)) {
            return null;
        }
        String cluster = chain.backups().getFirst().clusterId();
        try {
            ChainChooser.Chosen other = judge.reaching(chain.asOf(), cluster)
                    .require(
                            Scope.ALL,
                            view -> view.knowingDamaged(damaged)
                                    .route(Purpose.RESTORING, chain.asOf(), cluster, false));
            boolean isSound = other.view().incomplete().firstIn(other.chain()).isEmpty()
                    && other.chain().ids().stream().noneMatch(damaged::contains);
            return isSound ? other.chain() : null;
        } catch (ArchiveException none) {
            if (none.mayPass()) {
                throw none;
            }
            return null;
        }
    }

    private DataFiles sharing(Chain chain) {
        return files.through((section, stored) -> sharedReads.openForIndexes(chain, section, stored));
    }

    private static List<Manifest> stored(Chain chain) {
        return chain.withLent().stream().filter(backup -> !backup.borrows()).toList();
    }

    private static Span around(DataFiles files, Manifest backup, Key key, long bytes) {
        PieceIndex catalog = PieceIndex.blockByBlock(files, backup, new Span(key, key.next()));
        Piece piece = requireNonNull(catalog.next());
        while (!spanOf(piece).endsAfter(key)) {
            piece = requireNonNull(catalog.next());
        }
        Span span = spanOf(piece);
        Section section = piece.section();
        if (section == null || section.logicalBytes() <= bytes) {
            return span;
        }
        long sinceCut = 0;
        for (Block block : files.of(backup).index(section).blocks()) {
            if (sinceCut + block.rawBytes() > bytes && span.start().isBefore(block.firstKey())) {
                if (key.isBefore(block.firstKey())) {
                    return span.withEnd(block.firstKey());
                }
                span = span.withStart(block.firstKey());
                sinceCut = 0;
            }
            sinceCut += block.rawBytes();
        }
        return span;
    }

    private static Span spanOf(Piece piece) {
        return new Span(edgeOf(piece.start()), edgeOf(piece.end()));
    }

    /** A key whose versions lie in several pieces counts as the first one's. */
    private static Key edgeOf(Cursor cursor) {
        return cursor.key().isEmpty() || cursor.afterTimestamp() == 0
                ? cursor.key()
                : cursor.key().next();
    }
}
