package io.stillframe.meta;

import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Immutable records by key, kept as JSON in the metadata group and changed through {@link Changes}.
 *
 * @param <T> the rows
 */
public interface MetaTable<T> {
    /** A live view, in key order. */
    NavigableMap<String, T> rows();

    default @Nullable T get(String key) {
        return rows().get(key);
    }

    /** A live view of the rows whose keys start with the prefix. */
    default NavigableMap<String, T> rows(String keyPrefix) {
        return rows().subMap(keyPrefix, true, keyPrefix + Character.MAX_VALUE, false);
    }
}
