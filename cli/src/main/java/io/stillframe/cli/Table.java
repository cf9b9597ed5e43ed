package io.stillframe.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Rows of text in aligned columns. */
final class Table {
    /** One long key must not push every other row off the screen. The id of a round must fit. */
    private static final int PADDED_WIDTH_MAX = 80;

    private final List<List<String>> rows = new ArrayList<>();
    private final Map<Integer, String> remarks = new HashMap<>();

    Table(String... headings) {
        if (headings.length > 0) {
            rows.add(List.of(headings));
        }
    }

    Table row(@Nullable Object... cells) {
        rows.add(Arrays.stream(cells).map(cell -> Objects.toString(cell, "-")).toList());
        return this;
    }

    /** Adds a labelled line, unless there is nothing to say. */
    Table field(String label, @Nullable Object value) {
        return value == null ? this : row(label, value);
    }

    /** Adds an indented line below the last row, which widens no column. */
    Table remark(String text) {
        remarks.merge(rows.size() - 1, "\n  " + text, String::concat);
        return this;
    }

    @Override
    public String toString() {
        int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
        for (List<String> row : rows) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.clamp(row.get(column).length(), widths[column], PADDED_WIDTH_MAX);
            }
        }
        StringJoiner lines = new StringJoiner("\n");
        for (int row = 0; row < rows.size(); row++) {
            lines.add(line(rows.get(row), widths) + remarks.getOrDefault(row, ""));
        }
        return lines.toString();
    }

    private static String line(List<String> row, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < row.size(); column++) {
            String cell = row.get(column);
            line.append(cell).repeat(' ', Math.max(0, widths[column] - cell.length()) + 2);
        }
        return line.toString().stripTrailing();
    }
}
