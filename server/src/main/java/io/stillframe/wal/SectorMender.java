package io.stillframe.wal;

import static io.stillframe.wal.ParitySums.SECTOR_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Writes bad sectors of a log again, from the {@link ParitySums} that it holds. A sum tells how a sector has changed, but not which one.
 * So each is tried, until the checksums of all the unreadable batches agree. It blocks.
 */
final class SectorMender {
    /** Each sector that is tried costs a checksum of all, and is one more chance in four billion of a wrong result. */
    private static final int GAP_BYTES_MAX = 8 << 20;

    private static final int CHUNK_BYTES = 1 << 20;

    /** An empty file, made before a sector is written. The mended log has no other trace of its damage. */
    private static final String MARK = "mended";

    /** Offsets between which no batch can be read. */
    private record Gap(SegmentFile file, long from, long to) {}

    private final List<LogRecord.Parity> sums = new ArrayList<>();
    private final List<Gap> gaps = new ArrayList<>();
    private final LogDirectory directory;

    private SectorMender(LogDirectory directory) {
        this.directory = directory;
    }

    /** Whether this start has mended a sector, or an earlier one that may have ended before it could tell its node. */
    static boolean hasMended(LogDirectory directory) throws IOException {
        return directory.list().contains(MARK);
    }

    /** Call it before a damaged sector is written. */
    static void mark(LogDirectory directory) throws IOException {
        directory.open(MARK).close();
        directory.sync();
    }

    static void forget(LogDirectory directory) throws IOException {
        directory.delete(MARK);
    }

    /** Returns whether it has mended any. */
    static boolean mend(LogDirectory directory, List<SegmentFile> files) throws IOException {
        SectorMender mender = new SectorMender(directory);
        // A file's last sum is in the next file.
        for (SegmentFile file : files.reversed()) {
            mender.survey(file);
        }
        boolean mended = false;
        for (Gap gap : mender.gaps) {
            mended |= gap.to() - gap.from() <= GAP_BYTES_MAX && mender.close(gap);
        }
        return mended;
    }

    private void survey(SegmentFile file) throws IOException {
        FileWindow window = new FileWindow(file.file(), CHUNK_BYTES);
        long readTo = SegmentFile.HEADER_BYTES;
        for (OptionalLong next = OptionalLong.of(readTo); next.isPresent(); ) {
            long offset = next.getAsLong();
            Recovery.Batch batch = Recovery.readBatch(file, window::read, offset);
            if (batch == null) {
                next = Recovery.headerAfter(file, offset);
                continue;
            }
            noteGap(file, readTo, offset);
            while (batch.body().hasRemaining()) {
                if (LogRecord.readFrom(batch.body()) instanceof LogRecord.Parity parity) {
                    sums.add(parity);
                }
            }
            readTo = offset + BatchHeader.BYTES + batch.header().bodyBytes();
            next = OptionalLong.of(readTo);
        }
        noteGap(
                file,
                readTo,
                sumsOf(file).stream().mapToLong(LogRecord.Parity::to).max().orElse(0));
    }

    private void noteGap(SegmentFile file, long from, long to) {
        if (from < to) {
            gaps.add(new Gap(file, from, to));
        }
    }

    private List<LogRecord.Parity> sumsOf(SegmentFile file) {
        return sums.stream().filter(parity -> parity.salt() == file.salt()).toList();
    }

    private boolean close(Gap gap) throws IOException {
        for (LogRecord.Parity parity : sumsOf(gap.file())) {
            if (parity.from() < gap.to() && gap.from() < parity.to() && close(gap, parity)) {
                return true;
            }
        }
        return false;
    }

    private boolean close(Gap gap, LogRecord.Parity parity) throws IOException {
        LogDirectory.File file = gap.file().file();
        byte[] change = ParitySums.masked(parity.sum(), parity.salt(), parity.to());
        ParitySums.fold(file.read(parity.from(), Math.toIntExact(parity.to() - parity.from())), parity.from(), change);
        int length = (int) (gap.to() - gap.from());
        ByteBuffer bytes =
                ByteBuffer.allocate(length).put(file.read(gap.from(), length)).clear();

        long end = Math.min(gap.to(), parity.to());
        for (long from = Math.max(gap.from(), parity.from()), to; from < end; from = to) {
            to = Math.min(end, from - from % SECTOR_BYTES + SECTOR_BYTES);
            toggle(bytes.array(), gap, from, to, change);
            if (isWhole(gap.file(), bytes)) {
                mark(directory);
                file.write(from, bytes.slice((int) (from - gap.from()), (int) (to - from)));
                file.sync();
                return true;
            }
            toggle(bytes.array(), gap, from, to, change);
        }
        return false;
    }

    private static void toggle(byte[] bytes, Gap gap, long from, long to, byte[] change) {
        for (long offset = from; offset < to; offset++) {
            bytes[(int) (offset - gap.from())] ^= change[(int) (offset % SECTOR_BYTES)];
        }
    }

    private static boolean isWhole(SegmentFile file, ByteBuffer bytes) throws IOException {
        Recovery.Source source =
                (offset, length) -> bytes.slice((int) offset, Math.min(length, bytes.limit() - (int) offset));
        for (long offset = 0; offset < bytes.limit(); ) {
            Recovery.Batch batch = Recovery.readBatch(file, source, offset);
            if (batch == null) {
                return false;
            }
            offset += BatchHeader.BYTES + batch.header().bodyBytes();
        }
        return true;
    }
}
