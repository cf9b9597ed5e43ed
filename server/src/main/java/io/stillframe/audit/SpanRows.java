package io.stillframe.audit;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;

/** A {@link SpanSet} in the metadata group: those rows of a table whose keys have the prefix. */
public record SpanRows(MetaTable<Span> table, String prefix) {

    public Collection<Span> all() {
        return table.rows(prefix).values();
    }

    /** Makes it hold all keys. */
    public Changes fill(Changes changes) {
        all().stream()
                .filter(span -> !span.start().isEmpty())
                .forEach(span -> changes.delete(table, keyOf(span.start())));
        return changes.put(table, keyOf(Key.EMPTY), Span.ALL);
    }

    public Changes remove(Span gone, Changes changes) {
        List<Span> before = overlapping(gone);
        SpanSet rest = new SpanSet(before);
        rest.remove(gone);
        before.stream()
                .filter(span -> gone.contains(span.start()))
                .forEach(span -> changes.delete(table, keyOf(span.start())));
        rest.spans().forEach(span -> changes.put(table, keyOf(span.start()), span));
        return changes;
    }

    public List<Span> overlapping(Span span) {
        NavigableMap<String, Span> rows = table.rows(prefix);
        String start = keyOf(span.start());
        return rows.tailMap(Objects.requireNonNullElse(rows.floorKey(start), start)).values().stream()
                .takeWhile(row -> span.endsAfter(row.start()))
                .filter(span::overlaps)
                .toList();
    }

    /** They sort as the keys do. */
    private String keyOf(Key start) {
        return prefix + HexFormat.of().formatHex(start.bytes());
    }
}
