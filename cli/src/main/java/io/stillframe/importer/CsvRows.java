package io.stillframe.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Typed;
import io.stillframe.protocol.Version;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CodingErrorAction;
import org.jspecify.annotations.Nullable;

/** Reads the columns {@code key} and {@code value} of a CSV file, as UTF-8 text. */
final class CsvRows extends AbstractBaseCsvCallbackHandler<CsvRows.Fields> {
    /** Stands for bytes that are not UTF-8. Text has it only as half of a pair. */
    private static final char UNREADABLE = Character.MAX_LOW_SURROGATE;

    /** A row. A field is null if the row ends before it. */
    record Fields(@Nullable String key, @Nullable String value, boolean blank) {}

    private final CsvHeader header;
    private final Spaces spaces;
    private final long linesBefore;
    private final int keyColumn;
    private final int valueColumn;
    private final RowBuffer rows;
    private @Nullable String key;
    private @Nullable String value;
    private boolean blank;
    private boolean saysKey;
    private boolean saysValue;

    CsvRows(CsvHeader header, Spaces spaces, long linesBefore, RowBuffer rows) {
        this.header = header;
        this.spaces = spaces;
        this.linesBefore = linesBefore;
        this.keyColumn = header.columnOf("key");
        this.valueColumn = header.columnOf("value");
        this.rows = rows;
    }

    void read(CsvReader.CsvReaderBuilder dialect, InputStream in) throws IOException {
        Reader text = new InputStreamReader(
                in,
                UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith(String.valueOf(UNREADABLE)));
        try (CsvReader<Fields> reader = dialect.build(this, text)) {
            reader.forEach(this::add);
        } catch (CsvParseException e) {
            throw explain(e);
        }
    }

    @Override
    protected void handleBegin(long line) {
        key = null;
        value = null;
        blank = true;
        saysKey = false;
        saysValue = false;
    }

    @Override
    protected void handleField(int column, char[] buffer, int offset, int length, boolean quoted) {
        String field = new String(buffer, offset, length);
        blank &= quoted ? field.isEmpty() : field.isBlank();
        String name = asHeading(field);
        saysKey |= name.equalsIgnoreCase("key");
        saysValue |= name.equalsIgnoreCase("value");
        if (column == keyColumn) {
            key = quoted ? field : requireNoStraySpace(unpadded(field, column));
        } else if (column == valueColumn) {
            value = quoted ? field : unpadded(field, column);
        } else if (column >= header.names().size() && !field.isBlank()) {
            throw tooManyFields();
        }
    }

    private StillframeException tooManyFields() {
        return bad("it has more fields than the header. Put quotes around a field that contains '" + header.separator()
                + "'. If every row ends with one, end the header with one too");
    }

    @Override
    protected Fields buildRecord() {
        return new Fields(key, value, blank);
    }

    private String unpadded(String field, int column) {
        if (spaces == Spaces.TRIM) {
            return strip(field);
        }
        return header.padded() && column > 0 && field.startsWith(" ") ? field.substring(1) : field;
    }

    private String requireNoStraySpace(String field) {
        if (spaces != Spaces.CHECK) {
            return field;
        }
        String stripped = strip(field);
        if (!stripped.isEmpty() && stripped.length() < field.length()) {
            throw bad(
                    "the key '" + Key.of(field)
                            + "' has a space or an invisible character at one end. Pass --spaces trim to drop those, or --spaces keep");
        }
        return stripped;
    }

    /** Most fields need no regular expression. */
    private static String strip(String field) {
        return field.isEmpty() || (isVisibleAscii(field.charAt(0)) && isVisibleAscii(field.charAt(field.length() - 1)))
                ? field
                : Typed.strip(field);
    }

    private static boolean isVisibleAscii(char letter) {
        return letter > ' ' && letter <= '~';
    }

    private void add(Fields row) {
        if (row.blank()) {
            return;
        }
        if (row.key() == null || row.value() == null) {
            throw bad("it has no field for the column '" + (row.key() == null ? "key" : "value") + "'");
        }
        if (saysKey && saysValue && (isHeading(row.key()) || isHeading(row.value()))) {
            throw bad("it repeats the header. Take it out, and give all rows the columns of the first");
        }
        // Even an empty surplus field may be the last column, pushed out by a separator inside a value.
        if (getFieldCount() > header.width()) {
            throw tooManyFields();
        }
        if (getFieldCount() < header.width()) {
            throw bad(
                    "it has fewer fields than the header: %d of %d. If the file is not cut short, give each empty field its '%c'"
                            .formatted(getFieldCount(), header.width(), header.separator()));
        }
        byte[] keyBytes = bytesOf(row.key());
        byte[] valueBytes = bytesOf(row.value());
        rows.add(line(), keyBytes, valueBytes, Version.NEVER);
    }

    private boolean isHeading(String field) {
        return header.names().contains(CsvHeader.nameOf(asHeading(field)));
    }

    /** The parser leaves quotes that follow a space, or the byte order mark of a second file. */
    private static String asHeading(String field) {
        String text = strip(field);
        return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"")
                ? strip(text.substring(1, text.length() - 1))
                : text;
    }

    private byte[] bytesOf(String field) {
        if (field.indexOf(UNREADABLE) >= 0 && field.codePoints().anyMatch(point -> point == UNREADABLE)) {
            throw bad("it is not UTF-8. Save the file as UTF-8, or use JSON lines for binary data");
        }
        return field.getBytes(UTF_8);
    }

    private long line() {
        return linesBefore + getStartingLineNumber();
    }

    private StillframeException explain(Throwable failure) {
        if (failure.getCause() != null) {
            return explain(failure.getCause());
        }
        return failure instanceof StillframeException refusal
                ? refusal
                : bad(
                        "a quote is not closed, text follows a closing quote, or a field is far too long. Inside quotes, write each quote twice");
    }

    private StillframeException bad(String problem) {
        return BadInput.at(line(), problem);
    }
}
