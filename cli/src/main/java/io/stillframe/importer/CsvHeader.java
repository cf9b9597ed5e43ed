package io.stillframe.importer;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import de.siegmar.fastcsv.reader.FieldModifiers;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Typed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The row of a CSV file that names its columns. It also shows how the file separates fields.
 *
 * @param linesAbove such as a title
 * @param lines over 1 if a heading has a line break
 * @param names in lower case, without any unnamed columns at the end
 * @param width the number of fields, with those unnamed ones
 * @param padded whether a space follows each separator
 */
record CsvHeader(int linesAbove, int lines, char separator, List<String> names, int width, boolean padded) {
    static final List<String> NEEDED = List.of("key", "value");

    private static final String SEPARATORS = ",;\t|";
    private static final int LINES_ABOVE_MAX = 20;

    private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

    private static final FieldModifier ONLY_BARE_AFTER_A_SEPARATOR = new FieldModifier() {
        @Override
        public String modify(long line, int column, boolean quoted, String field) {
            return quoted || column == 0 ? "" : field;
        }
    };

    /** Null if none of the first rows names both columns. */
    static @Nullable CsvHeader findIn(String start) {
        return SEPARATORS
                .chars()
                .mapToObj(separator -> findIn(start, (char) separator))
                .flatMap(Optional::stream)
                .min(Comparator.comparingInt(CsvHeader::linesAbove))
                .orElse(null);
    }

    int columnOf(String name) {
        if (names.indexOf(name) != names.lastIndexOf(name)) {
            throw BadInput.at(linesAbove + 1L, "two columns are named '" + name + "'");
        }
        return names.indexOf(name);
    }

    /** What the file has that is not imported. */
    List<String> notes() {
        List<String> notes = new ArrayList<>();
        if (linesAbove > 0) {
            notes.add("The header is on line " + (linesAbove + 1) + ". What is above it is left out.");
        }
        names.stream()
                .filter(name -> !NEEDED.contains(name))
                .forEach(name -> notes.add("The column '" + Key.of(name) + "' is left out."));
        return notes;
    }

    static String nameOf(String field) {
        return Typed.strip(field).toLowerCase(Locale.ROOT);
    }

    private static Optional<CsvHeader> findIn(String start, char separator) {
        for (int above = 0; above <= LINES_ABOVE_MAX; ) {
            String[] parts = LINE_END.split(start, above + 1);
            if (parts.length <= above) {
                break;
            }
            CsvHeader row = firstRowOf(parts[above], above, separator);
            if (row.names.containsAll(NEEDED)) {
                return Optional.of(row);
            }
            above += row.lines;
        }
        return Optional.empty();
    }

    private static CsvHeader firstRowOf(String text, int linesAbove, char separator) {
        List<String> fields = firstFields(CsvFormat.dialect(separator, true), text, FieldModifiers.NOP);
        List<String> names =
                new ArrayList<>(fields.stream().map(CsvHeader::nameOf).toList());
        while (!names.isEmpty() && names.getLast().isEmpty()) {
            names.removeLast();
        }
        int lines =
                1 + (int) LINE_END.matcher(String.join(",", fields)).results().count();
        // Only a space outside quotes counts. This reading keeps one that stands before a quote.
        boolean padded = firstFields(
                        CsvFormat.dialect(separator, false).allowExtraCharsAfterClosingQuote(true),
                        text,
                        ONLY_BARE_AFTER_A_SEPARATOR)
                .stream()
                .anyMatch(field -> field.startsWith(" "));
        return new CsvHeader(linesAbove, lines, separator, names, fields.size(), padded);
    }

    /** Empty if the text does not begin with a row, as a title need not. */
    private static List<String> firstFields(CsvReader.CsvReaderBuilder dialect, String text, FieldModifier modifier) {
        try {
            return dialect
                    .skipEmptyLines(false)
                    .build(CsvRecordHandler.of(it -> it.fieldModifier(modifier)), text)
                    .stream()
                    .findFirst()
                    .map(CsvRecord::getFields)
                    .orElse(List.of());
        } catch (CsvParseException notWithThisSeparator) {
            return List.of();
        }
    }
}
