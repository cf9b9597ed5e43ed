package io.stillframe.archive;

import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.Section;
import io.stillframe.archive.format.SectionIndex;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;

/** Cuts a span into slices of about equal size, from catalogs and indexes alone. No cut falls inside a group. */
final class Slicer {
    /** In a chain with more files than this, the pieces' own bounds are fine enough, and indexes take too long. */
    private static final int FILES_TO_OPEN_MAX = 5_000;

    private static final long READ_SLICE_BYTES = 8 << 20;

    /** About as much as could be read in the time that an object store takes to begin its answer. */
    private static final long REQUEST_BYTES = 128 << 10;

    /** About this many bytes start at this key. */
    private record Weight(Key key, long bytes) {}

    private Slicer() {}

    static List<RestoreSlice> cut(DataFiles files, Chain chain, Span span, long sliceBytes) {
        boolean mayOpenFiles =
                chain.backups().stream().mapToLong(Manifest::files).sum() <= FILES_TO_OPEN_MAX;
        return cut(files, chain, span, sliceBytes, mayOpenFiles, 0);
    }

    /**
     * Slices for one machine to read side by side, cut only where sections start. A small section counts for what its
     * request costs, and each slice of a longer chain has more to open, so it is larger.
     */
    static List<RestoreSlice> forReading(DataFiles files, Chain chain, Span span) {
        return bySections(files, chain, span, READ_SLICE_BYTES * chain.backups().size());
    }

    /** The same with a size of the caller's. It reads only catalogs. */
    static List<RestoreSlice> bySections(DataFiles files, Chain chain, Span span, long sliceBytes) {
        return cut(files, chain, span, sliceBytes, false, REQUEST_BYTES);
    }

    private static List<RestoreSlice> cut(
            DataFiles files, Chain chain, Span span, long sliceBytes, boolean mayOpenFiles, long weightBytesMin) {
        PriorityQueue<Weights> backups = new PriorityQueue<>(
                Comparator.comparing(weights -> weights.pending.element().key()));
        for (Manifest backup : chain.backups()) {
            long grainBytes = mayOpenFiles ? (long) (sliceBytes * chain.shareOf(backup) / 2) : Long.MAX_VALUE;
            new Weights(files, backup, span, grainBytes).enqueueIn(backups);
        }
        List<RestoreSlice> slices = new ArrayList<>();
        Key start = span.start();
        long bytes = 0;
        while (!backups.isEmpty()) {
            Weights backup = backups.remove();
            Weight weight = backup.pending.remove();
            backup.enqueueIn(backups);
            Key cut = weight.key().group();
            if (bytes > 0 && bytes + weight.bytes() / 2 >= sliceBytes && start.isBefore(cut) && span.endsAfter(cut)) {
                slices.add(new RestoreSlice(new Span(start, cut), bytes));
                start = cut;
                bytes = 0;
            }
            bytes += Math.max(weightBytesMin, weight.bytes());
        }
        slices.add(new RestoreSlice(span.withStart(start), bytes));
        return slices;
    }

    /** One backup's weights in key order: one for each small section, and one for each block of a larger one. */
    private static final class Weights {
        private final ArrayDeque<Weight> pending = new ArrayDeque<>();
        private final DataFiles files;
        private final PieceIndex catalog;
        private final Span span;
        private final long grainBytes;

        Weights(DataFiles files, Manifest backup, Span span, long grainBytes) {
            this.files = files.of(backup);
            this.span = span;
            this.grainBytes = grainBytes;
            catalog = new PieceIndex(files, backup, span);
        }

        void enqueueIn(PriorityQueue<Weights> queue) {
            while (pending.isEmpty()) {
                Piece piece = catalog.nextStored();
                if (piece == null) {
                    return;
                }
                weigh(piece.start().key(), Objects.requireNonNull(piece.section()));
            }
            queue.add(this);
        }

        private void weigh(Key start, Section section) {
            if (section.logicalBytes() <= grainBytes) {
                pending.add(new Weight(start, section.logicalBytes()));
                return;
            }
            SectionIndex index = files.index(section);
            double logicalShare = (double) section.logicalBytes()
                    / index.blocks().stream().mapToLong(Block::rawBytes).sum();
            for (Block block : index.blocksOf(span)) {
                pending.add(new Weight(block.firstKey(), Math.round(block.rawBytes() * logicalShare)));
            }
        }
    }
}
