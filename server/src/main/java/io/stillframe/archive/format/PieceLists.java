package io.stillframe.archive.format;

import io.stillframe.protocol.Span;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Lists of an unfinished backup's pieces, kept beside its data because a large backup has millions. A list is like a
 * catalog with gaps. No manifest names one, so lists go with the backup's other leftovers.
 */
public final class PieceLists {
    private static final Comparator<Piece> ORDER = Comparator.comparing(Piece::start, Positions::compare);

    private final DataFiles files;
    private final String backupId;

    private record Head(Piece piece, Iterator<Piece> rest) {}

    public PieceLists(DataFiles files, String backupId) {
        this.files = files;
        this.backupId = backupId;
    }

    /** There must be a piece. */
    public Section store(List<Piece> pieces, RandomGenerator random) {
        DataFileWriter list = files.create(backupId, "pieces", random);
        pieces.stream().sorted(ORDER).map(PieceIndex::entryOf).forEach(list::add);
        list.endPiece(Positions.EDGE, Positions.EDGE);
        return Objects.requireNonNull(list.upload().getFirst().section());
    }

    /** Gives the listed pieces and the others in key order, holding one block of each list. */
    public void merge(List<Section> lists, List<Piece> unlisted, Consumer<Piece> action) {
        Queue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::piece, ORDER));
        advance(unlisted.stream().sorted(ORDER).iterator(), heads);
        lists.forEach(list -> advance(read(list), heads));
        while (!heads.isEmpty()) {
            Head first = heads.remove();
            action.accept(first.piece());
            advance(first.rest(), heads);
        }
    }

    private Iterator<Piece> read(Section list) {
        VersionSource entries = files.read(list, Span.ALL, 0);
        return Stream.generate(() -> entries)
                .takeWhile(VersionSource::hasNext)
                .map(source -> PieceIndex.pieceOf(source.next(), backupId, list.file()))
                .iterator();
    }

    private static void advance(Iterator<Piece> pieces, Queue<Head> heads) {
        if (pieces.hasNext()) {
            heads.add(new Head(pieces.next(), pieces));
        }
    }
}
