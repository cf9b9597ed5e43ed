package io.stillframe.archive.read;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.format.Block;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Parallel;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import java.util.stream.Gatherers;

/** Cuts a span into slices of about equal size, from catalogs and indexes alone. No cut falls inside a group. */
public final class Slicer {
    /** In a chain with more files than this, the pieces' own bounds are fine enough, and indexes take too long. */
    private static final int FILES_TO_OPEN_MAX = 5_000;

    /** Shared among a chain's catalogs, of which each holds two parts. */
    private static final int CATALOGS_BYTES_MAX = 4 << 20;

    private static final int INDEXES_AHEAD = 64;
    private static final int CELLS_PER_SLICE = 8;

    private static final long READ_SLICE_BYTES = 8 << 20;

    /** About as much as could be read in the time that an object store takes to begin its answer. */
    private static final long REQUEST_BYTES = 128 << 10;

    /** About this many bytes start at this key. */
    private record Weight(Key key, long bytes) {}

    private Slicer() {}

    public static List<RestoreSlice> cut(DataFiles files, Chain chain, Span span, long sliceBytes) {
        boolean mayOpenFiles =
                chain.withLent().stream().mapToLong(Manifest::files).sum() <= FILES_TO_OPEN_MAX;
        return cut(files, chain, span, sliceBytes, mayOpenFiles, 0);
    }

    /**
     * Slices for one machine to read side by side, cut only where sections start. A small section counts for what its
     * request costs, and each slice of a longer chain has more to open, so it is larger.
     */
    public static List<RestoreSlice> forReading(DataFiles files, Chain chain, Span span) {
        return bySections(
                files, chain, span, READ_SLICE_BYTES * chain.withLent().size());
    }

    /** The same with a size of the caller's. It reads only catalogs. */
    public static List<RestoreSlice> bySections(DataFiles files, Chain chain, Span span, long sliceBytes) {
        return cut(files, chain, span, sliceBytes, false, REQUEST_BYTES);
    }

    private static List<RestoreSlice> cut(
            DataFiles files, Chain chain, Span span, long sliceBytes, boolean mayOpenFiles, long weightBytesMin) {
        Cuts cuts = new Cuts(span, sliceBytes);
        KeyHistogram histogram = new KeyHistogram(sliceBytes / CELLS_PER_SLICE);
        // Only the weights of backups that are open together come in key order.
        ObjLongConsumer<Key> scale =
                chain.withLent().size() <= ReadAheadShares.OPEN_BACKUPS ? cuts::add : histogram::add;
        chain.withLent().stream()
                .gather(Gatherers.windowFixed(ReadAheadShares.OPEN_BACKUPS))
                .forEach(some -> weigh(
                        files,
                        chain,
                        some,
                        span,
                        sliceBytes,
                        mayOpenFiles,
                        (key, bytes) -> scale.accept(key, Math.max(weightBytesMin, bytes))));
        histogram.forEach(cuts::add);
        return cuts.finish();
    }

    /** Gives the weights of some of the chain's backups, in key order. */
    private static void weigh(
            DataFiles files,
            Chain chain,
            List<Manifest> some,
            Span span,
            long sliceBytes,
            boolean mayOpenFiles,
            ObjLongConsumer<Key> action) {
        PriorityQueue<Weights> backups = new PriorityQueue<>(
                Comparator.comparing(weights -> weights.pending.element().key()));
        int catalogBytes = Math.min(DataFiles.READ_AHEAD_BYTES_MAX, CATALOGS_BYTES_MAX / some.size());
        List<Weights> opening = new ArrayList<>();
        for (Manifest backup : some) {
            // One section of each small backup may add up to a slice, or the index of every one would be fetched.
            double grain =
                    Math.max(chain.shareOf(backup) / 2, 1.0 / (chain.withLent().size() + 1));
            long grainBytes = mayOpenFiles ? (long) (sliceBytes * grain) : Long.MAX_VALUE;
            int fetchBytes = Math.max(catalogBytes, (int) (DataFiles.READ_AHEAD_BYTES_MAX * chain.shareOf(backup)));
            opening.add(
                    new Weights(files.of(backup), PieceIndex.ahead(files, backup, span, fetchBytes), span, grainBytes));
        }
        int sectionsAhead = mayOpenFiles ? Math.ceilDiv(INDEXES_AHEAD, opening.size()) : 1;
        opening.forEach(weights -> weights.weighAhead(sectionsAhead));
        opening.forEach(weights -> weights.enqueueIn(backups));
        while (!backups.isEmpty()) {
            Weights backup = backups.remove();
            Weight weight = backup.pending.remove();
            backup.enqueueIn(backups);
            action.accept(weight.key(), weight.bytes());
        }
    }

    /** Makes slices of weights that come in key order. */
    private static final class Cuts {
        private final List<RestoreSlice> slices = new ArrayList<>();
        private final Span span;
        private final long sliceBytes;
        private Key start;
        private long bytes;

        Cuts(Span span, long sliceBytes) {
            this.span = span;
            this.sliceBytes = sliceBytes;
            start = span.start();
        }

        void add(Key key, long weight) {
            Key cut = key.group();
            if (bytes > 0 && bytes + weight / 2 >= sliceBytes && start.isBefore(cut) && span.endsAfter(cut)) {
                slices.add(new RestoreSlice(new Span(start, cut), bytes));
                start = cut;
                bytes = 0;
            }
            bytes += weight;
        }

        List<RestoreSlice> finish() {
            slices.add(new RestoreSlice(span.withStart(start), bytes));
            return slices;
        }
    }

    /** One backup's weights in key order: one for each small section, and one for each block of a larger one. */
    private static final class Weights {
        private final ArrayDeque<Weight> pending = new ArrayDeque<>();
        private final ArrayDeque<CompletableFuture<List<Weight>>> coming = new ArrayDeque<>();
        private final DataFiles files;
        private final PieceIndex catalog;
        private final Span span;
        private final long grainBytes;

        Weights(DataFiles files, PieceIndex catalog, Span span, long grainBytes) {
            this.files = files;
            this.catalog = catalog;
            this.span = span;
            this.grainBytes = grainBytes;
        }

        void enqueueIn(PriorityQueue<Weights> queue) {
            while (pending.isEmpty()) {
                if (coming.isEmpty()) {
                    return;
                }
                weighAhead(1);
                pending.addAll(Parallel.await(coming.remove()));
            }
            queue.add(this);
        }

        /** Begins on this many more sections. */
        void weighAhead(int count) {
            for (int i = 0; i < count; i++) {
                Piece piece = catalog.nextStored();
                if (piece == null) {
                    return;
                }
                Section section = Objects.requireNonNull(piece.section());
                coming.add(
                        section.logicalBytes() <= grainBytes
                                ? CompletableFuture.completedFuture(
                                        List.of(new Weight(piece.start().key(), section.logicalBytes())))
                                : CompletableFuture.supplyAsync(() -> weighBlocks(section), files.fetcher()));
            }
        }

        private List<Weight> weighBlocks(Section section) {
            SectionIndex index = files.index(section);
            double logicalShare = (double) section.logicalBytes()
                    / index.blocks().stream().mapToLong(Block::rawBytes).sum();
            return index.blocksOf(span).stream()
                    .map(block -> new Weight(block.firstKey(), Math.round(block.rawBytes() * logicalShare)))
                    .toList();
        }
    }
}
