package io.stillframe.range.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The metadata group's data: named rows among the store's system rows, carried about as unstamped versions. */
public final class MetaRows {
    private static final String PREFIX = "meta/";
    static final Span SPAN = Span.ofPrefix(Key.of(PREFIX));

    private MetaRows() {}

    public static List<Version> toVersions(Map<String, byte @Nullable []> rows) {
        List<Version> versions = new ArrayList<>();
        rows.forEach((name, value) -> versions.add(new Version(Key.of(PREFIX + name), 0, value)));
        return versions;
    }

    public static List<Version> readVersions(Store.Snapshot snapshot) {
        List<Version> versions = new ArrayList<>();
        snapshot.forEachSystem(SPAN, (key, value) -> versions.add(new Version(key, 0, value)));
        return versions;
    }

    public static SortedMap<String, byte[]> readAllBut(String prefix, Store.Snapshot snapshot) {
        Span skipped = Span.ofPrefix(Key.of(PREFIX + prefix));
        SortedMap<String, byte[]> rows = new TreeMap<>();
        for (Span span : List.of(SPAN.withEnd(skipped.start()), SPAN.withStart(skipped.end()))) {
            snapshot.forEachSystem(
                    span, (key, value) -> rows.put(new String(key.bytes(), UTF_8).substring(PREFIX.length()), value));
        }
        return rows;
    }

    public static List<byte[]> readValues(String from, String to, Store.Snapshot snapshot) {
        List<byte[]> values = new ArrayList<>();
        snapshot.forEachSystem(new Span(Key.of(PREFIX + from), Key.of(PREFIX + to)), (_, value) -> values.add(value));
        return values;
    }

    static void write(List<Version> rows, Store.Batch batch) {
        for (Version row : rows) {
            byte[] value = row.value();
            if (value == null) {
                batch.deleteSystem(row.key());
            } else {
                batch.putSystem(row.key(), value);
            }
        }
    }

    /** Makes the same changes to rows by name. */
    public static void write(List<Version> changes, Map<String, byte[]> rows) {
        changes.forEach(row ->
                rows.compute(new String(row.key().bytes(), UTF_8).substring(PREFIX.length()), (_, _) -> row.value()));
    }
}
