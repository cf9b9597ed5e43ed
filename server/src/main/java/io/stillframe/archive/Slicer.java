package io.stillframe.archive;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Cuts a span into slices of about equal size, from catalogs and indexes alone. No cut falls inside a group. */
final class Slicer {
    /** In a chain with more files than this, the pieces' own bounds are fine enough, and indexes take too long. */
    private static final int FILES_TO_OPEN_MAX = 5_000;

    /** About this many bytes start at this key. */
    private record Weight(Key key, long bytes) {}

    private Slicer() {}

    static List<Slice> cut(DataFiles files, Chain chain, Span span, long sliceBytes) {
        boolean mayOpenFiles =
                chain.backups().stream().mapToLong(Manifest::files).sum() <= FILES_TO_OPEN_MAX;
        PriorityQueue<Weights> backups = new PriorityQueue<>(
                Comparator.comparing(weights -> weights.pending.element().key()));
        for (Manifest backup : chain.backups()) {
            long grainBytes = mayOpenFiles ? (long) (sliceBytes * chain.shareOf(backup) / 2) : Long.MAX_VALUE;
            new Weights(files, backup, span, grainBytes).enqueueIn(backups);
        }
        List<Slice> slices = new ArrayList<>();
        Key start = span.start();
        long bytes = 0;
        while (!backups.isEmpty()) {
            Weights backup = backups.remove();
            Weight weight = backup.pending.remove();
            backup.enqueueIn(backups);
            Key cut = weight.key().group();
            if (bytes > 0 && bytes + weight.bytes() / 2 >= sliceBytes && start.isBefore(cut) && span.endsAfter(cut)) {
                slices.add(new Slice(new Span(start, cut), bytes));
                start = cut;
                bytes = 0;
            }
            bytes += weight.bytes();
        }
        slices.add(new Slice(span.withStart(start), bytes));
        return slices;
    }

    /** One backup's weights in key order: one for each small section, and one for each block of a larger one. */
    private static final class Weights {
        private final ArrayDeque<Weight> pending = new ArrayDeque<>();
        private final DataFiles files;
        private final Catalog catalog;
        private final Span span;
        private final long grainBytes;

        Weights(DataFiles files, Manifest backup, Span span, long grainBytes) {
            this.files = files;
            this.span = span;
            this.grainBytes = grainBytes;
            catalog = new Catalog(files, backup, span);
        }

        void enqueueIn(PriorityQueue<Weights> queue) {
            while (pending.isEmpty()) {
                Piece piece = catalog.next();
                if (piece == null) {
                    return;
                }
                if (piece.section() != null && piece.reaches(span.start())) {
                    weigh(piece.start().key(), piece.section());
                }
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
