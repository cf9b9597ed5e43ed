package io.stillframe.importer;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Typed;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The line of a CSV file that names its columns. It also shows how the file separates fields.
 *
 * @param linesAbove such as a title
 * @param names in lower case, without any unnamed columns at the end
 * @param padded whether a space follows each separator
 */
record CsvHeader(int linesAbove, char separator, List<String> names, boolean padded) {
    static final List<String> NEEDED = List.of("key", "value");

    private static final String SEPARATORS = ",;\t|";
    private static final int LINES_ABOVE_MAX = 20;

    /** Null if none of the first lines names both columns. */
    static @Nullable CsvHeader findIn(String start) {
        List<String> lines = start.lines().limit(LINES_ABOVE_MAX + 1).toList();
        for (int above = 0; above < lines.size(); above++) {
            for (int i = 0; i < SEPARATORS.length(); i++) {
                CsvHeader header = of(above, lines.get(above), SEPARATORS.charAt(i));
                if (header.names.containsAll(NEEDED)) {
                    return header;
                }
            }
        }
        return null;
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

    private static CsvHeader of(int linesAbove, String line, char separator) {
        List<String> names = new ArrayList<>();
        try {
            CsvReader.builder()
                    .fieldSeparator(separator)
                    .trimWhitespacesAroundQuotes(true)
                    .ofCsvRecord(line)
                    .forEach(row -> row.getFields().forEach(field -> names.add(nameOf(field))));
        } catch (CsvParseException notWithThisSeparator) {
            names.clear();
        }
        while (!names.isEmpty() && names.getLast().isEmpty()) {
            names.removeLast();
        }
        return new CsvHeader(linesAbove, separator, names, line.contains(separator + " "));
    }
}
