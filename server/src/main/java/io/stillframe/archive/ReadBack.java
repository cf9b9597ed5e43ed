package io.stillframe.archive;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.Parallel;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.PieceIndex;
import io.stillframe.archive.format.StateHash;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.archive.read.Slicer;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads one backup as a restore would, and keeps nothing. It goes by spans, so that many nodes can share it. A failure
 * that cannot be retried means that the backup cannot be restored.
 *
 * <p>A merged full must also equal its inputs, span by span. Its proof saw only the versions that were still live.
 */
public final class ReadBack {
    private static final long PART_BYTES_MIN = 1 << 20;
    private static final long PART_BYTES_MAX = 256 << 20;
    /** So that a slow reader holds up the end by little. */
    private static final int PARTS_PER_READER = 4;

    /** The sections that hold some of a span, in order. One thread at a time may use it. */
    public final class Part {
        private final Span span;
        private final PieceIndex catalog;
        private final StateHash.Builder hash = new StateHash.Builder();
        private final @Nullable InputsHash inputs;

        private boolean sectionsDone;

        private Part(Span span) {
            this.span = span;
            catalog = new PieceIndex(files, backup, span);
            inputs = MergeId.isMerged(backup.id())
                    ? new InputsHash(
                            merges, merges.chainsAround(alone.route().backups().getFirst()), span)
                    : null;
        }

        /** Checks whole sections, and then any inputs, for about this many bytes of keys and values, and says how many. */
        public long check(long bytesWanted) {
            long bytes = 0;
            while (bytes < bytesWanted && !sectionsDone) {
                Piece piece = catalog.nextStored();
                sectionsDone = piece == null;
                if (piece != null) {
                    files.readWhole(piece, DataFiles.READ_AHEAD_BYTES_MAX).offerTo(this::take);
                    bytes += requireNonNull(piece.section()).logicalBytes();
                }
            }
            if (sectionsDone && inputs != null) {
                bytes += inputs.advance(bytesWanted - bytes);
                if (inputs.isDone() && inputs.differsFrom(hash.build())) {
                    throw ArchiveException.refused("it differs from the backups that it was merged from."
                            + " Delete the merged fulls since those, or take a full backup");
                }
            }
            return bytes;
        }

        public boolean isDone() {
            return sectionsDone && (inputs == null || inputs.isDone());
        }

        private boolean take(VersionView version) {
            if (inputs != null && span.contains(version.key())) {
                hash.add(version.toVersion());
            }
            return true;
        }
    }

    private final MergedFulls merges;
    private final DataFiles files;
    private final Chain alone;
    private final Manifest backup;

    /** The chain has just the one backup. */
    ReadBack(MergedFulls merges, DataFiles files, Chain alone) {
        this.merges = merges;
        this.alone = alone;
        backup = alone.backups().getFirst();
        this.files = files.of(backup);
    }

    /** Spans that tile the keys from this one on, and several for each reader if the backup is large enough. */
    public List<Span> spans(Key from, int readers) {
        long bytes = Math.clamp(
                backup.logicalBytes() / PARTS_PER_READER / Math.max(1, readers), PART_BYTES_MIN, PART_BYTES_MAX);
        return Slicer.bySections(files, alone, Span.ALL.withStart(from), bytes).stream()
                .map(RestoreSlice::span)
                .toList();
    }

    public Part part(Span span) {
        return new Part(span);
    }

    void checkAll(Executor executor) {
        Parallel<Long> checks = new Parallel<>(executor, _ -> {});
        for (Span span : spans(Key.EMPTY, Parallel.UNFINISHED_MAX)) {
            checks.submit(() -> part(span).check(Long.MAX_VALUE));
        }
        checks.awaitAll();
    }
}
