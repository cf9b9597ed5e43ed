package io.stillframe.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Key;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a file of either format, which its first lines show. It reads only once. */
public final class ImportFile {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final int START_BYTES = 64 << 10;

    /** Not a key's {@code {tag}}, with which the rows of a CSV file without a header may begin. */
    private static final Pattern JSON_START = Pattern.compile("^\\s*(\\[|\\{\\s*([\"']|$))");

    /** Hears how the reading goes, on the thread that reads. */
    public interface Listener {
        void onRead(long bytes);

        /** How much of the search for repeated keys is done. */
        void onChecked(double fraction);

        /** Some part of the file is left out. */
        void onNote(String note);
    }

    private ImportFile() {}

    /**
     * Throws {@link StillframeException} for the first bad line, or else for the least key that is repeated.
     *
     * @param isPipe whether its end may be where the program that wrote it failed
     */
    public static SortedRows sort(
            InputStream source, boolean isPipe, Declared declared, SortLimits limits, Listener listener)
            throws IOException {
        if (isPipe && declared.rows() == null) {
            throw BadInput.of("a pipe does not show whether the program before it failed half way. Let this command run"
                    + " that program, with --run 'PROGRAM', or give the number of rows, with --rows N, or save the"
                    + " text and import that file");
        }
        Counted counted = new Counted(source, listener);
        InputStream in = new BufferedInputStream(counted, START_BYTES);
        if (Arrays.equals(peek(in, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
            in.skipNBytes(BYTE_ORDER_MARK.length);
        }
        String start = new String(peek(in, START_BYTES), UTF_8);
        CsvHeader header = CsvHeader.findIn(start);
        try (Sorter sorter = new Sorter(limits)) {
            if (header != null) {
                requireNoRowAbove(header, start, declared.headerLine());
                header.notes().forEach(listener::onNote);
                long lineEnds = new CsvFormat(header, declared.spaces()).read(in, sorter);
                if (declared.rows() != null && !counted.isAtLineEnd) {
                    sorter.awaitAll();
                    throw BadInput.at(
                            lineEnds + 1,
                            isPipe
                                    ? "the pipe ends inside it, so the program before it may have failed. If the line is whole, save the text and import that file"
                                    : "it has no line end, so it may have been cut short. If it is whole, add one, or leave out --rows");
                }
            } else {
                requireJson(start);
                readJson(in, sorter, listener);
            }
            long rows = sorter.countRows();
            if (declared.rows() != null && declared.rows() != rows) {
                throw BadInput.of(
                        "its number of rows is %,d, and --rows says %,d. A header and empty lines are not rows"
                                .formatted(rows, declared.rows()));
            }
            return sorter.finish(listener::onChecked);
        }
    }

    /** A file that was sorted, or joined to another, can have its header among its rows. */
    private static void requireNoRowAbove(CsvHeader header, String start, @Nullable Integer headerLine) {
        int line = header.linesAbove() + 1;
        if (headerLine == null) {
            header.firstRowAbove(start, JSON_START.asPredicate()).ifPresent(row -> {
                throw BadInput.at(
                        row,
                        "it could be a row, but the header is below it, on line " + line
                                + ". Move the header to the top, or pass --header-line " + line
                                + " to leave out all that is above it");
            });
        } else if (headerLine != line) {
            throw BadInput.at(line, "it is the header, and --header-line says " + headerLine);
        }
    }

    private static void readJson(InputStream in, Sorter sorter, Listener listener) throws IOException {
        Set<String> unknown = ConcurrentHashMap.newKeySet();
        new JsonLines.Format(unknown).read(in, 0, sorter);
        sorter.awaitAll();
        unknown.stream().sorted().forEach(name -> listener.onNote("The field '" + Key.of(name) + "' is left out."));
    }

    private static void requireJson(String start) {
        if (start.lines().limit(1).anyMatch(line -> line.indexOf(0) >= 0)) {
            throw BadInput.at(
                    1, "it is not UTF-8 text. Unpack the file if it is compressed, or save it as CSV in UTF-8");
        }
        if (!start.isBlank() && start.lines().noneMatch(JSON_START.asPredicate())) {
            throw BadInput.at(1, "it is neither a JSON object nor a CSV header with the columns 'key' and 'value'");
        }
    }

    private static byte[] peek(InputStream in, int bytes) throws IOException {
        in.mark(bytes);
        byte[] start = in.readNBytes(bytes);
        in.reset();
        return start;
    }

    private static final class Counted extends FilterInputStream {
        /** The JDK copies each read through native memory of its size. */
        private static final int READ_BYTES_MAX = 64 << 10;

        private final Listener listener;
        private long bytes;
        private boolean isAtLineEnd;

        Counted(InputStream source, Listener listener) {
            super(source);
            this.listener = listener;
        }

        @Override
        public int read(byte[] into, int at, int length) throws IOException {
            int read = in.read(into, at, Math.min(length, READ_BYTES_MAX));
            if (read > 0) {
                bytes += read;
                isAtLineEnd = into[at + read - 1] == '\n' || into[at + read - 1] == '\r';
            }
            listener.onRead(bytes);
            return read;
        }
    }
}
