package io.stillframe.importer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** A format whose text can be cut between rows, into chunks that are parsed side by side. */
interface TextFormat {
    /** Where a row begins in the text, as late as suits one chunk; 0 if none but the first is known to. */
    int lastCut(byte[] text, int length);

    /** Any thread may call it. */
    void parse(byte[] text, int length, long linesBefore, RowBuffer rows) throws IOException;

    /** Gives the sorter the rest of a file, of which these lines have been read. Returns how many line ends the file has. */
    default long read(InputStream in, long linesRead, Sorter sorter) throws IOException {
        CompletableFuture<Long> lines = completedFuture(linesRead);
        byte[] rest = {};
        boolean more = true;
        while (more || rest.length > 0) {
            byte[] text = Arrays.copyOf(rest, sorter.chunkBytes());
            int filled = rest.length + (more ? in.readNBytes(text, rest.length, text.length - rest.length) : 0);
            more = filled == text.length;
            int cut = lastCut(text, filled);
            if (more && cut == 0) {
                sorter.awaitAll();
                throw BadInput.at(
                        lines.join() + 1,
                        "it is longer than any row can be. Look for an open quote, and give each row a line of its own");
            }
            int length = cut == 0 ? filled : cut;
            rest = Arrays.copyOfRange(text, length, filled);
            lines = submit(text, length, lines, sorter);
        }
        return lines.join();
    }

    /** The array must have a byte after this one. */
    static boolean endsLine(byte[] text, int at) {
        return text[at] == '\n' || (text[at] == '\r' && text[at + 1] != '\n');
    }

    /** Gives the number of lines up to the chunk's end, which is known well before it has been parsed. */
    private CompletableFuture<Long> submit(
            byte[] text, int length, CompletableFuture<Long> linesBefore, Sorter sorter) {
        CompletableFuture<Long> linesAfter = new CompletableFuture<>();
        sorter.add(() -> {
            int lines = countLineEnds(text, length);
            linesAfter.complete(linesBefore.join() + lines);
            RowBuffer rows = new RowBuffer(Math.min(text.length, length + (lines + 1) * Run.HEADER_BYTES));
            try {
                parse(text, length, linesBefore.join(), rows);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return rows;
        });
        return linesAfter;
    }

    private static int countLineEnds(byte[] text, int length) {
        int count = 0;
        for (int at = 0; at < length; at++) {
            if (text[at] <= '\r' && endsLine(text, at)) {
                count++;
            }
        }
        return count;
    }
}
