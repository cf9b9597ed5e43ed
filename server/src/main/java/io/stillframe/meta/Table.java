package io.stillframe.meta;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Immutable records by key, kept as JSON in the metadata group and changed through {@link Changes}.
 *
 * @param <T> the rows
 */
public final class Table<T> {
    final String prefix;
    final NavigableMap<String, T> rows = new TreeMap<>();

    Table(String name) {
        prefix = name + "/";
    }

    public @Nullable T get(String key) {
        return rows.get(key);
    }

    /** A live view, in key order. */
    public NavigableMap<String, T> rows() {
        return Collections.unmodifiableNavigableMap(rows);
    }

    /** A live view of the rows whose keys start with the prefix. */
    public NavigableMap<String, T> rows(String keyPrefix) {
        return rows().subMap(keyPrefix, true, keyPrefix + Character.MAX_VALUE, false);
    }
}
