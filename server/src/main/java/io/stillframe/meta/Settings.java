package io.stillframe.meta;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The value of every {@link Setting} at one moment. Values are parsed on each use, so hot paths keep their own copy.
 *
 * @param version rises with every change
 * @param changed the settings that an operator has set, as written
 */
public record Settings(long version, SortedMap<String, String> changed) {
    public static final Settings DEFAULTS = new Settings(0, Collections.emptySortedMap());

    public <T> T get(Setting<T> setting) {
        return setting.parse(text(setting));
    }

    public String text(Setting<?> setting) {
        return changed.getOrDefault(setting.name(), setting.defaultText());
    }

    /** Refuses an unknown name or a bad value. */
    public Settings with(String name, String value) {
        Setting.named(name).parse(value);
        SortedMap<String, String> next = new TreeMap<>(changed);
        next.put(name, value);
        return new Settings(version + 1, Collections.unmodifiableSortedMap(next));
    }
}
