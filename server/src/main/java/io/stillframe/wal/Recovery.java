package io.stillframe.wal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Replays the segments on disk, and tells a torn last batch from damage.
 *
 * <p>A batch is written only after the one before it is synced, so only the last can be torn. A valid header behind an
 * unreadable batch therefore proves damage. Each use of a file has a salt of its own, so that neither an earlier use
 * nor a client's value can pass for a header. See {@code journal/write-ahead-log.md}.
 */
final class Recovery {
    private static final int CHUNK_BYTES = 1 << 20;

    private final SegmentFiles files;
    private final Replay replay;
    private final List<LogSegment> segments = new ArrayList<>();
    private final List<SegmentFile> unused = new ArrayList<>();
    private long lastSequence;
    private long lastBatchStart;
    private long end;
    private long changes;
    private long keptFrom;

    /** What was found. The log goes on at {@code end}. */
    record Result(List<LogSegment> segments, long end, long changes, long keptFrom) {}

    /** Gives fewer bytes than asked for only at its end. */
    interface Source {
        ByteBuffer read(long offset, int length) throws IOException;
    }

    Recovery(SegmentFiles files, Replay replay) {
        this.files = files;
        this.replay = replay;
    }

    Result run(List<SegmentFile> found, Wal.Past past) throws IOException {
        for (SegmentFile file : found) {
            replaySegment(file);
        }
        for (String name : files.namesInOtherDigits()) {
            if (continuesTheLog(name)) {
                replaySegment(files.adopt(name));
            } else {
                files.abandon(name);
            }
        }
        replay.requireWhole();
        if (segments.isEmpty() && past != Wal.Past.MAYBE_NEW) {
            throw new DamagedLogException("its files are missing or empty");
        }
        if (!segments.isEmpty()) {
            if (segments.getFirst().start() > keptFrom) {
                throw new DamagedLogException(
                        "a segment before " + segments.getFirst().source().name() + " is missing or unreadable");
            }
            LogSegment last = segments.getLast();
            // If only the process died, the last batch can be read without being on disk. No earlier one can.
            files.writeAgain(last.source(), last.offsetOf(lastBatchStart), Math.toIntExact(end - lastBatchStart));
        }
        files.endAt(segments.isEmpty() ? 0 : segments.getLast().source().sequence(), unused, past);
        return new Result(segments, end, changes, keptFrom);
    }

    /**
     * The releases that wrote other digits never found those files again. Each start began a new log at segment 1, so
     * the files may be of several logs, and the last of these has the lowest numbers or the usual digits.
     */
    private boolean continuesTheLog(String name) throws IOException {
        if (SegmentFile.sequenceOf(name) <= lastSequence) {
            return false;
        }
        SegmentFile file = files.open(name);
        Batch first = readBatch(file, new FileWindow(file.file(), CHUNK_BYTES)::read, SegmentFile.HEADER_BYTES);
        file.file().close();
        return first == null || segments.isEmpty() || first.header().location() == end;
    }

    private void replaySegment(SegmentFile file) throws IOException {
        lastSequence = file.sequence();
        FileWindow window = new FileWindow(file.file(), CHUNK_BYTES);
        Batch batch = nextBatch(file, window, SegmentFile.HEADER_BYTES);
        if (batch == null) {
            unused.add(file);
            return;
        }
        LogSegment segment = new LogSegment(file, batch.header().location() - batch.skippedBytes());
        if (segments.isEmpty()) {
            end = segment.start();
        } else {
            skipUnreadableEnd(segments.getLast(), segment);
        }
        segments.add(segment);
        for (; batch != null; batch = nextBatch(file, window, segment.offsetOf(end))) {
            long location = batch.header().location();
            if (location != end + batch.skippedBytes()) {
                throw new DamagedLogException("bytes " + end + " to " + location + ", before or in " + file.name()
                        + ", are missing or unreadable");
            }
            if (location > end) {
                replay.skipTo(location, unreadable(file, segment.offsetOf(end)));
                end = location;
            }
            replayBatch(batch);
        }
    }

    /** No header follows a file's last batch, so only the next file shows that it was once whole. */
    private void skipUnreadableEnd(LogSegment before, LogSegment next) {
        if (next.start() > end && next.source().sequence() == before.source().sequence() + 1) {
            replay.skipTo(next.start(), unreadable(before.source(), before.offsetOf(end)));
            end = next.start();
        }
    }

    private void replayBatch(Batch batch) throws DamagedLogException {
        ByteBuffer body = batch.body();
        while (body.hasRemaining()) {
            long location = end + BatchHeader.BYTES + body.position();
            replay.accept(LogRecord.readFrom(body), location);
        }
        lastBatchStart = end;
        end = batch.header().end();
        changes = batch.header().changes();
        keptFrom = batch.header().keptFrom();
    }

    /** The first whole batch from this offset on, or null where the file's batches end. */
    private static @Nullable Batch nextBatch(SegmentFile file, FileWindow window, long from) throws IOException {
        long offset = from;
        Batch batch = readBatch(file, window::read, offset);
        while (batch == null) {
            OptionalLong later = headerAfter(file, offset);
            if (later.isEmpty() && offset == from) {
                return null;
            }
            offset = later.orElseThrow(() -> new DamagedLogException(unreadable(file, from)));
            batch = readBatch(file, window::read, offset);
        }
        return new Batch(batch.header(), batch.body(), offset - from);
    }

    private static String unreadable(SegmentFile file, long offset) {
        return file.name() + " is unreadable at byte " + offset + ", and the log goes on after that";
    }

    static @Nullable Batch readBatch(SegmentFile file, Source window, long offset) throws IOException {
        BatchHeader header = BatchHeader.decode(window.read(offset, BatchHeader.BYTES), file.salt());
        if (header == null) {
            return null;
        }
        ByteBuffer body = window.read(offset + BatchHeader.BYTES, header.bodyBytes());
        boolean whole =
                body.limit() == header.bodyBytes() && Checksums.of(body, 0, body.limit()) == header.bodyChecksum();
        return whole ? new Batch(header, body, 0) : null;
    }

    /** A later batch proves that the unreadable one at this offset was once whole and acknowledged. */
    static OptionalLong headerAfter(SegmentFile file, long badOffset) throws IOException {
        for (long from = badOffset + 1; from < file.bytes(); from += CHUNK_BYTES) {
            int length = (int) Math.min(file.bytes() - from, CHUNK_BYTES + BatchHeader.BYTES);
            ByteBuffer chunk = file.file().read(from, length);
            for (int at = 0; at + BatchHeader.BYTES <= chunk.limit(); at++) {
                if (chunk.getLong(at) == file.salt()
                        && BatchHeader.decode(chunk.slice(at, BatchHeader.BYTES), file.salt()) != null) {
                    return OptionalLong.of(from + at);
                }
            }
        }
        return OptionalLong.empty();
    }

    /** {@code skippedBytes} are the unreadable ones just before it. */
    record Batch(BatchHeader header, ByteBuffer body, long skippedBytes) {}
}
