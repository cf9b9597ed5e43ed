package io.stillframe.importer;

import io.stillframe.backup.api.RowFormat;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * A temporary file of at least one row, in key order. Each is its line's number, and then the row in {@link RowFormat}.
 * Any thread may read it.
 */
final class Run implements AutoCloseable {
    static final int LINE_BYTES = Long.BYTES;
    static final int HEADER_BYTES = LINE_BYTES + RowFormat.HEADER_BYTES;

    private static final int MARKS_MAX = 16 << 10;
    private static final int MARK_GAP_BYTES_MIN = 4 << 10;
    private static final int WRITE_BYTES = 256 << 10;

    private final FileChannel file;
    private final long bytes;

    /** Where some rows start, at about even distances. The first and the last row are among them. */
    private final long[] marks;

    /** Takes the rows of a new run. */
    static final class Writer {
        private final OutputStream out;
        private final long markGapBytes;
        private final LongStream.Builder marks = LongStream.builder();
        private long bytes;
        private long nextMark;
        private long lastRow;

        private Writer(FileChannel file, long expectedBytes) {
            out = new BufferedOutputStream(Channels.newOutputStream(file), WRITE_BYTES);
            markGapBytes = Math.max(MARK_GAP_BYTES_MIN, expectedBytes / MARKS_MAX);
        }

        void add(byte[] array, int at, int length) {
            if (bytes >= nextMark) {
                marks.add(bytes);
                nextMark = bytes + markGapBytes;
            }
            try {
                out.write(array, at, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            lastRow = bytes;
            bytes += length;
        }
    }

    private Run(FileChannel file, Writer written) {
        this.file = file;
        this.bytes = written.bytes;
        this.marks = written.marks.add(written.lastRow).build().toArray();
    }

    /** @param expectedBytes matters only if the run is large */
    static Run write(Path dir, long expectedBytes, Consumer<Writer> rows) {
        try {
            // On Unix, this option removes the name at once.
            FileChannel file = FileChannel.open(
                    Files.createTempFile(dir, "stillframe-import", ""),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            Writer writer = new Writer(file, expectedBytes);
            rows.accept(writer);
            writer.out.flush();
            return new Run(file, writer);
        } catch (IOException | UncheckedIOException e) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "it cannot be sorted in %s (%s). Set TMPDIR to a directory with room for a copy of it"
                            .formatted(dir, e instanceof UncheckedIOException ? e.getCause() : e));
        }
    }

    long bytes() {
        return bytes;
    }

    /** From its first key to just after its last. */
    Span span() {
        return new Span(keyOfMark(0), keyOfMark(marks.length - 1).next());
    }

    /** The start of a row that is not after the first one with at least this key. */
    long positionBefore(Key key) {
        int low = 0;
        int high = marks.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (keyOfMark(middle).isBefore(key)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return marks[low];
    }

    Key keyNear(long position) {
        int found = Arrays.binarySearch(marks, position);
        return keyOfMark(found >= 0 ? found : -found - 2);
    }

    void read(long position, byte[] into, int at, int length) {
        ByteBuffer buffer = ByteBuffer.wrap(into, at, length).slice();
        try {
            while (buffer.hasRemaining()) {
                if (file.read(buffer, position + buffer.position()) < 0) {
                    throw new EOFException("a temporary file ends early");
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Key keyOfMark(int mark) {
        byte[] header = new byte[HEADER_BYTES];
        read(marks[mark], header, 0, header.length);
        byte[] key = new byte[RowFormat.keyLength(header, LINE_BYTES)];
        read(marks[mark] + HEADER_BYTES, key, 0, key.length);
        return Key.of(key);
    }
}
