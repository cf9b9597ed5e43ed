package io.stillframe.importer;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import io.stillframe.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The rows below a CSV header. */
record CsvFormat(CsvHeader header, Spaces spaces) implements TextFormat {
    /** The largest value, if it is all quotes. */
    private static final int FIELD_CHARS_MAX = 2 * Limits.VALUE_BYTES_MAX + (64 << 10);

    /** Reads a whole file, and returns how many line ends it has. The stream must support marks. */
    long read(InputStream in, Sorter sorter) throws IOException {
        int lines = header.linesAbove() + header.lines();
        for (int line = 0; line < lines; line++) {
            skipLine(in);
        }
        return read(in, lines, sorter);
    }

    /**
     * Follows the quotes, inside which a line does not end its row. Were it ever to cut there, the parser would refuse the
     * open quote. Short rows take more memory than text, so they end the chunk early.
     */
    @Override
    public int lastCut(byte[] text, int length) {
        int cut = 0;
        int room = text.length - Run.HEADER_BYTES;
        int afterQuote = -1;
        boolean quoted = false;
        for (int at = 0; at < Math.min(length, room); at++) {
            if (text[at] > '"') {
                continue;
            }
            if (text[at] == '"' && (quoted || at == afterQuote || startsField(text, at))) {
                quoted = !quoted;
                afterQuote = at + 1;
            } else if (!quoted && TextFormat.endsLine(text, at)) {
                cut = at + 1;
                room -= Run.HEADER_BYTES;
            }
        }
        return cut;
    }

    @Override
    public void parse(byte[] text, int length, long linesBefore, RowBuffer rows) throws IOException {
        new CsvRows(header, spaces, linesBefore, rows)
                .read(
                        dialect(header.separator(), allowsSpaceAroundQuotes()),
                        new ByteArrayInputStream(text, 0, length));
    }

    /** The grammar of the header and the rows. {@link CsvRows} counts the fields, since a chunk has no header. */
    static CsvReader.CsvReaderBuilder dialect(char separator, boolean spaceAroundQuotes) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .trimWhitespacesAroundQuotes(spaceAroundQuotes)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .maxBufferSize(FIELD_CHARS_MAX);
    }

    private boolean allowsSpaceAroundQuotes() {
        return header.padded() || spaces == Spaces.TRIM;
    }

    private boolean startsField(byte[] text, int quote) {
        int at = quote - 1;
        while (at >= 0 && text[at] == ' ' && allowsSpaceAroundQuotes()) {
            at--;
        }
        return at < 0 || text[at] == header.separator() || TextFormat.endsLine(text, at);
    }

    private static void skipLine(InputStream in) throws IOException {
        int last = in.read();
        while (last >= 0 && last != '\n' && last != '\r') {
            last = in.read();
        }
        in.mark(1);
        if (last == '\r' && in.read() != '\n') {
            in.reset();
        }
    }
}
