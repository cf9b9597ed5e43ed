package io.stillframe.meta.leader;

import io.stillframe.meta.MetaTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A table as {@link Rows} holds it, which alone may change it. */
final class StoredTable<T> implements MetaTable<T> {
    /** Releases up to 0.5.0 wrote the numbers in keys with the digits of the machine's locale. */
    private static final Pattern NUMBER_IN_OTHER_DIGITS = Pattern.compile("[\\p{Nd}&&[^0-9]]{12}");

    final String prefix;
    final NavigableMap<String, T> rows = new TreeMap<>();
    private final Map<String, List<String>> otherSpellings = new HashMap<>();

    StoredTable(String name) {
        prefix = name + "/";
    }

    static <T> StoredTable<T> of(MetaTable<T> table) {
        return (StoredTable<T>) table;
    }

    /**
     * Takes the stored rows in order. One in other digits so replaces its twin in the usual ones, and it is the newer,
     * since writing that twin would have deleted it.
     */
    void load(String storedKey, T row) {
        String spelt = storedKey.substring(prefix.length());
        String key = NUMBER_IN_OTHER_DIGITS
                .matcher(spelt)
                .replaceAll(number -> String.format(Locale.ROOT, "%012d", Long.parseLong(number.group())));
        if (!key.equals(spelt)) {
            otherSpellings.computeIfAbsent(key, _ -> new ArrayList<>()).add(storedKey);
        }
        rows.put(key, row);
    }

    /** The stored keys to delete whenever the row changes. */
    List<String> otherSpellingsOf(String key) {
        return otherSpellings.getOrDefault(key, List.of());
    }

    @Override
    public NavigableMap<String, T> rows() {
        return Collections.unmodifiableNavigableMap(rows);
    }
}
