package io.stillframe.importer;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Typed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
    /** Excel reads a file's separator from such a first line. */
    private static final String SEPARATOR_HINT = "sep=";

    private static final int LINES_ABOVE_MAX = 20;

    private static final Pattern LINE_END = Pattern.compile("\r\n?|\n");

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

    /** The number of the first line above this that has a key and a field for its value, or is a row of another format. */
    OptionalInt firstRowAbove(String start, Predicate<String> isOtherRow) {
        // A spreadsheet pads its title with separators, and so too the empty row that sets the title off.
        boolean isSetOff = linesAbove > 1
                && LINE_END.split(start, linesAbove + 1)[linesAbove - 1].matches(Pattern.quote("" + separator) + "+");
        for (int above = 0; above < linesAbove; ) {
            String rest = LINE_END.split(start, above + 1)[above];
            String line = rest.lines().findFirst().orElse("");
            CsvHeader row = firstRowOf(rest, above, separator);
            // A row with a misplaced quote has no fields for the parser.
            List<String> fields = row.width > 0 ? row.names : List.of(line.split(Pattern.quote("" + separator), -1));
            int key = columnOf("key");
            boolean fits = Math.max(row.width, fields.size()) > Math.max(key, columnOf("value"))
                    && key < fields.size()
                    && !fields.get(key).isBlank()
                    && !(isSetOff && fields.size() == 1);
            if ((fits && !line.equalsIgnoreCase(SEPARATOR_HINT + separator)) || isOtherRow.test(line)) {
                return OptionalInt.of(above + 1);
            }
            above += row.lines;
        }
        return OptionalInt.empty();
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
        List<String> fields = firstFields(CsvFormat.dialect(separator, true), text);
        List<String> names =
                new ArrayList<>(fields.stream().map(CsvHeader::nameOf).toList());
        while (!names.isEmpty() && names.getLast().isEmpty()) {
            names.removeLast();
        }
        int lines = 1 + count(LINE_END, fields.stream());
        // Only a space after a true separator counts, and not one inside a heading.
        Pattern spaced = Pattern.compile(separator + " ", Pattern.LITERAL);
        boolean padded = count(spaced, text.lines().limit(lines)) > count(spaced, fields.stream());
        return new CsvHeader(linesAbove, lines, separator, names, fields.size(), padded);
    }

    private static int count(Pattern pattern, Stream<String> texts) {
        return (int) texts.flatMap(text -> pattern.matcher(text).results()).count();
    }

    /** Empty if the text does not begin with a row, as a title need not. */
    private static List<String> firstFields(CsvReader.CsvReaderBuilder dialect, String text) {
        try {
            return dialect.skipEmptyLines(false).ofCsvRecord(text).stream()
                    .findFirst()
                    .map(CsvRecord::getFields)
                    .orElse(List.of());
        } catch (CsvParseException notWithThisSeparator) {
            return List.of();
        }
    }
}
