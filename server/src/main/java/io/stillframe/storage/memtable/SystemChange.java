package io.stillframe.storage.memtable;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A change to the system rows, linked to those before it that have not yet reached the engine. */
public final class SystemChange {
    private final Change.ToSystem change;
    private final @Nullable SystemChange previous;
    private final int checksum;

    /** The net effect of a series of changes: spans to clear, and after that rows to set or, if null, to delete. */
    public record Effect(List<Span> cleared, NavigableMap<Key, byte @Nullable []> rows) {
        /** Whether a row that was there before is gone or replaced. */
        public boolean overrides(Key key) {
            return rows.containsKey(key) || cleared.stream().anyMatch(span -> span.contains(key));
        }
    }

    public SystemChange(Change.ToSystem change, @Nullable SystemChange previous) {
        this.change = change;
        this.previous = previous;
        this.checksum = checksumOf(change);
    }

    private static int checksumOf(Change.ToSystem change) {
        return change instanceof Change.SetSystem(Key key, byte[] value) && value != null
                ? Seals.checksum(key.bytes(), 0, key.length()) * 31 + Seals.checksum(value, 0, value.length)
                : 0;
    }

    public static Effect effectOf(@Nullable SystemChange last) {
        return effectOf(Collections.singletonList(last), Span.ALL);
    }

    /** The effect on one span of several series, which are given newest first. */
    public static Effect effectOf(List<@Nullable SystemChange> lastOfEach, Span wanted) {
        Deque<Change.ToSystem> changes = new ArrayDeque<>();
        for (SystemChange last : lastOfEach) {
            for (SystemChange link = last; link != null; link = link.previous) {
                if (link.touches(wanted)) {
                    Seals.require(link.checksum == checksumOf(link.change));
                    changes.addFirst(link.change);
                }
            }
        }
        Effect effect = new Effect(new ArrayList<>(), new TreeMap<>());
        for (Change.ToSystem each : changes) {
            switch (each) {
                case Change.SetSystem set -> effect.rows().put(set.key(), set.value());
                case Change.ClearSystem(Span span) -> {
                    within(effect.rows(), span).clear();
                    effect.cleared().add(span);
                }
            }
        }
        return effect;
    }

    private boolean touches(Span span) {
        return switch (change) {
            case Change.SetSystem set -> span.contains(set.key());
            case Change.ClearSystem clear -> span.overlaps(clear.span());
        };
    }

    private static NavigableMap<Key, byte @Nullable []> within(NavigableMap<Key, byte @Nullable []> rows, Span span) {
        return span.end().isEmpty()
                ? rows.tailMap(span.start(), true)
                : rows.subMap(span.start(), true, span.end(), false);
    }
}
