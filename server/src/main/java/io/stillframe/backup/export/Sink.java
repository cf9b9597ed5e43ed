package io.stillframe.backup.export;

import io.stillframe.archive.destination.UploadLimits;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Piece;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.mvcc.Pack;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where exported versions go. One worker at a time uses it, and an abandoned one leaves nothing behind. */
interface Sink {
    void add(Pack pack);

    /** The versions added since the last call are all of this extent's, and should have the checksum, if one is given. */
    void endExtent(Extent extent, @Nullable PageChecksum read);

    /** About how much memory it holds. */
    long bytes();

    /** Whether it should be finished, however little memory it holds. */
    boolean isFull();

    /** Makes the versions durable. Only this may wait for the destination, and after a failure it may be repeated. */
    Output finish(Totals totals, UploadLimits limits);

    /** Lets go of nearly all its memory, also while another thread hangs in {@link #finish}. */
    default void abandon() {}

    record ToFile(DataFileWriter writer) implements Sink {
        @Override
        public void add(Pack pack) {
            writer.add(pack);
        }

        @Override
        public void endExtent(Extent extent, @Nullable PageChecksum read) {
            if (read == null) {
                writer.endPiece(extent.start(), extent.end());
            } else {
                writer.endPiece(extent.start(), extent.end(), read.crc());
            }
        }

        @Override
        public long bytes() {
            return writer.storedBytes();
        }

        @Override
        public boolean isFull() {
            return writer.isPieceFull();
        }

        @Override
        public void abandon() {
            writer.abandon();
        }

        @Override
        public Output finish(Totals totals, UploadLimits limits) {
            List<Piece> pieces = writer.upload(limits);
            long storedBytes = pieces.stream()
                    .map(Piece::section)
                    .mapToLong(section -> section == null ? 0 : section.storedBytes())
                    .sum();
            return new Output(pieces, totals.withStoredBytes(storedBytes), null);
        }
    }

    final class ToHash implements Sink {
        private final Fingerprint.Builder hash = new Fingerprint.Builder();
        private final List<Extent> extents = new ArrayList<>();

        @Override
        public void add(Pack pack) {
            pack.forEach(hash::add);
        }

        @Override
        public void endExtent(Extent extent, @Nullable PageChecksum read) {
            extents.add(extent);
        }

        @Override
        public long bytes() {
            return 0;
        }

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public Output finish(Totals totals, UploadLimits limits) {
            return Output.of(extents, totals, hash.build());
        }
    }
}
