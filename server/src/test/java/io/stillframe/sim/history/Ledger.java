package io.stillframe.sim.history;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/** Every version that any replica has ever applied. */
public final class Ledger {
    private static final Selection EVERYTHING = Selection.changes(0, Long.MAX_VALUE);

    private final NavigableMap<Key, NavigableMap<Long, Version>> keys = new TreeMap<>();
    private final List<String> conflicts = new ArrayList<>();

    /** A replica that replays its log applies them again. */
    private final Set<Version> discarded = new HashSet<>();

    /** The versions of restores that were given up, and deleted their rows. */
    private final Set<Version> undone = new HashSet<>();

    public void add(Version version) {
        if (discarded.contains(version)) {
            return;
        }
        Version earlier =
                keys.computeIfAbsent(version.key(), _ -> new TreeMap<>()).putIfAbsent(version.timestamp(), version);
        if (earlier != null && !earlier.equals(version)) {
            conflicts.add(describe(earlier) + " and " + describe(version));
        }
    }

    public long newestIn(Span span) {
        return all(span).stream().mapToLong(Version::timestamp).max().orElse(0);
    }

    /** The timestamp of the span's last version, or delete, at or before the given one. */
    long newestIn(Span span, long timestamp) {
        return keys.tailMap(span.start(), true).keySet().stream()
                .takeWhile(span::contains)
                .mapToLong(key -> at(key, timestamp).timestamp())
                .max()
                .orElse(0);
    }

    /** The first timestamp, not below {@code from}, at which all these are their keys' newest versions. */
    OptionalLong firstMomentWith(List<Version> seen, long from) {
        long moment = from;
        for (int i = 0; i < seen.size(); i++) {
            Version version = seen.get(i);
            if (!shows(version, at(version.key(), moment))) {
                Long next = nextChange(version.key(), moment);
                if (next == null) {
                    return OptionalLong.empty();
                }
                moment = next;
                i = -1;
            }
        }
        return OptionalLong.of(moment);
    }

    /** A delete that has been collected reads as a key that never was. */
    private static boolean shows(Version seen, Version actual) {
        return seen.timestamp() == 0 ? Arrays.equals(seen.value(), actual.value()) : seen.equals(actual);
    }

    /**
     * A restore that was given up either deletes its rows or has them vanish. If some are still live here, it must have
     * been the second, and no replica or backup may have any of its versions.
     */
    public void forgetIfDiscarded(Span span, long after) {
        undone.addAll(select(span, Selection.changes(after, Long.MAX_VALUE)));
        if (keys.keySet().stream()
                .anyMatch(key ->
                        span.contains(key) && writtenBy(key, Long.MAX_VALUE).isLive())) {
            forgetAfter(span, after);
        }
    }

    /** From now on no replica, read or backup may have the span's later versions. */
    public void forgetAfter(Span span, long after) {
        for (Version version : select(span, Selection.changes(after, Long.MAX_VALUE))) {
            discarded.add(version);
            keys.get(version.key()).remove(version.timestamp());
        }
    }

    /** The first later timestamp at which the key is written, or expires. */
    Long nextChange(Key key, long timestamp) {
        Long written = versionsOf(key).higherKey(timestamp);
        long expires = at(key, timestamp).expires();
        return expires != Version.NEVER && (written == null || expires < written) ? (Long) expires : written;
    }

    /** The newest version at or before the timestamp. One that has expired by then is a delete at its deadline. */
    Version at(Key key, long timestamp) {
        Version written = writtenBy(key, timestamp);
        return written.expires() == Version.NEVER || timestamp < written.expires()
                ? written
                : new Version(key, Math.max(written.timestamp(), written.expires()), null);
    }

    private Version writtenBy(Key key, long timestamp) {
        Map.Entry<Long, Version> entry = versionsOf(key).floorEntry(timestamp);
        return entry == null ? Version.absent(key) : entry.getValue();
    }

    boolean isUndone(Version version) {
        return undone.contains(version);
    }

    boolean has(Version version) {
        return writtenBy(version.key(), version.timestamp()).equals(version);
    }

    /** Equal versions that share the ledger's memory, so that a history can keep many answers with large values. */
    List<Version> shared(List<Version> versions) {
        return versions.stream()
                .map(each -> has(each) ? writtenBy(each.key(), each.timestamp()) : each)
                .toList();
    }

    boolean changesValue(Version version) {
        return !Arrays.equals(
                version.value(), at(version.key(), version.timestamp() - 1).value());
    }

    NavigableMap<Long, Version> versionsOf(Key key) {
        return keys.getOrDefault(key, Collections.emptyNavigableMap());
    }

    public List<Version> all(Span span) {
        return select(span, EVERYTHING);
    }

    public List<Version> select(Span span, Selection selection) {
        List<Version> selected = new ArrayList<>();
        keys.tailMap(span.start(), true).forEach((key, versions) -> {
            if (span.contains(key)) {
                Version base = at(key, selection.from());
                if (selection.withBase() && base.isLive()) {
                    selected.add(base);
                }
                selected.addAll(versions.subMap(selection.from(), false, selection.to(), true)
                        .values());
            }
        });
        return selected;
    }

    /** Fails unless these are exactly the selected versions, in order. */
    public void requireExactly(String what, List<Version> found, Span span, Selection selection) {
        List<Version> expected = select(span, selection);
        if (!found.equals(expected)) {
            throw new AssertionError("%s is wrong for %s in %s. Missing: %s. Extra: %s"
                    .formatted(what, selection, span, firstNotIn(expected, found), firstNotIn(found, expected)));
        }
    }

    void requireNoConflicts() {
        if (!conflicts.isEmpty()) {
            throw new AssertionError("Replicas applied different versions: " + conflicts.getFirst());
        }
    }

    public static String describe(Version version) {
        byte[] value = version.value();
        String text =
                value == null ? "deleted" : new String(value, 0, Math.min(value.length, 20), StandardCharsets.UTF_8);
        return version.key() + "@" + version.timestamp() + "=" + text
                + (version.hasDeadline() ? " until " + version.expires() : "");
    }

    static List<String> firstNotIn(List<Version> versions, List<Version> others) {
        return versions.stream()
                .filter(version -> !others.contains(version))
                .limit(3)
                .map(Ledger::describe)
                .toList();
    }
}
