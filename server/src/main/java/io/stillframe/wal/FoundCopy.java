package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link EndCopy} as a start finds it. It mends the log's end, and then judges it. It blocks. */
final class FoundCopy {
    private static final Logger LOG = LoggerFactory.getLogger(FoundCopy.class);
    private static final int CHUNK_BYTES = 64 << 10;

    private final ByteBuffer ring;

    /** Null where one is unreadable. */
    private final List<@Nullable CopySector> sectors = new ArrayList<>();

    private long synced = SyncedEnd.UNREADABLE;

    FoundCopy(ByteBuffer ring) {
        this.ring = ring;
        for (int index = 0; index < ring.limit() / CopySector.BYTES; index++) {
            CopySector sector = CopySector.readFrom(ring, index);
            sectors.add(sector);
            if (sector != null) {
                synced = Math.max(synced, sector.synced());
            }
        }
    }

    /** How far the log is known to have been synced. */
    long synced() {
        return synced;
    }

    /**
     * Writes the pieces that the log lacks. Behind {@link #synced} a power cut explains that, and before it only damage.
     * The batches' own checksums then say what is whole.
     */
    void mend(LogDirectory directory, List<SegmentFile> files) throws IOException {
        // What an earlier start wrote may be in the cache alone.
        boolean again = SectorMender.hasMended(directory);
        for (SegmentFile file : files) {
            mend(directory, file, again);
        }
    }

    private void mend(LogDirectory directory, SegmentFile file, boolean again) throws IOException {
        FileWindow window = new FileWindow(file.file(), CHUNK_BYTES);
        boolean written = false;
        boolean damaged = false;
        boolean lacking = false;
        for (int index = 0; index < sectors.size(); index++) {
            CopySector sector = sectors.get(index);
            if (sector == null || sector.salt() != file.salt() || sector.length() == 0) {
                continue;
            }
            long offset = new LogSegment(file, sector.segmentStart()).offsetOf(sector.location());
            ByteBuffer piece = ring.slice(index * CopySector.BYTES + CopySector.HEAD_BYTES, sector.length());
            int differsAt = piece.mismatch(window.read(offset, sector.length()));
            if (differsAt >= 0 && sector.location() + differsAt < synced && !damaged) {
                damaged = true;
                SectorMender.mark(directory);
            }
            lacking |= differsAt >= 0;
            if (differsAt >= 0 || again || sector.location() + sector.length() > synced) {
                file.file().write(offset, piece);
                written = true;
            }
        }
        if (written) {
            file.file().sync();
        }
        if (lacking) {
            LOG.info("The end of {} in {} was written again from its second copy", file.name(), directory);
        }
    }

    /**
     * Whether no batch behind the log's end can have been acknowledged. Such a batch would have written certain sectors,
     * so one of those that is sound and older is proof.
     */
    boolean showsNoBatchAt(long end, SegmentFile last) {
        long first = CopySector.numberOf(end, last.sequence());
        // Unless one of its sectors tells, the batch may have been meant for this segment or the next.
        LongStream certain = sectors.stream()
                .filter(Objects::nonNull)
                .filter(sector -> sector.end() > end)
                .findAny()
                .map(begun -> {
                    int later = begun.salt() == last.salt() ? 0 : 1;
                    return LongStream.rangeClosed(
                            first + later, EndCopy.lastSectorOf(end, begun.end(), last.sequence() + later));
                })
                .orElseGet(() -> LongStream.rangeClosed(first + 1, first + EndCopy.LATER_SECTORS_MIN));
        return certain.anyMatch(number -> {
            CopySector sector = sectors.get((int) (number % sectors.size()));
            return sector != null && sector.end() <= end;
        });
    }
}
