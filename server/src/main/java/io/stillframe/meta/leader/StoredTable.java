package io.stillframe.meta.leader;

import io.stillframe.meta.MetaTable;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table as {@link Rows} holds it, which alone may change it. */
final class StoredTable<T> implements MetaTable<T> {
    final String prefix;
    final NavigableMap<String, T> rows = new TreeMap<>();

    StoredTable(String name) {
        prefix = name + "/";
    }

    static <T> StoredTable<T> of(MetaTable<T> table) {
        return (StoredTable<T>) table;
    }

    @Override
    public NavigableMap<String, T> rows() {
        return Collections.unmodifiableNavigableMap(rows);
    }
}
