package io.stillframe.range.repair;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.PageLimits;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.storage.Store;
import io.stillframe.storage.run.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Narrows a range's damage down, by reading towards it from both ends. It waits for the disk. */
final class UnreadableKeys {
    private static final List<PageLimits> STEPS = List.of(new PageLimits(1 << 20, 1024), new PageLimits(1, 1));

    private UnreadableKeys() {}

    /** A span within the given one, whose ends divide no group, and outside of which all can be read. */
    static Optional<Span> in(Store store, Span span) {
        try (Store.Snapshot snapshot = store.snapshot()) {
            Key first = readableUpTo(snapshot, span);
            if (first == null) {
                return Optional.empty();
            }
            Span rest = span.withStart(first.group());
            // Reading backwards passes over old versions, so the store has the last word.
            List<Key> ends = fallingBounds(snapshot, rest);
            int sound = Search.countWhile(
                    0,
                    ends.size(),
                    at -> store.damagedAmong(List.of(span.withStart(ends.get(at))))
                            .isEmpty());
            return Optional.of(sound == 0 ? rest : rest.withEnd(ends.get(sound - 1)));
        }
    }

    private static @Nullable Key readableUpTo(Store.Snapshot snapshot, Span span) {
        Selection history = Selection.history(snapshot.gcThreshold(), Long.MAX_VALUE);
        Cursor reached = Cursor.at(span.start());
        for (int step = 0; step < STEPS.size(); ) {
            try {
                Cursor next = snapshot.read(reached, span.end(), history, STEPS.get(step))
                        .resume();
                if (next == null) {
                    return null;
                }
                reached = next;
            } catch (DamagedStoreException _) {
                step++;
            }
        }
        return reached.key();
    }

    private static List<Key> fallingBounds(Store.Snapshot snapshot, Span span) {
        List<Key> bounds = new ArrayList<>();
        Span rest = span;
        for (int step = 0; step < STEPS.size(); ) {
            try {
                Key last = snapshot.readBackwards(rest, Long.MAX_VALUE, STEPS.get(step))
                        .resume();
                if (last == null) {
                    break;
                }
                rest = span.withEnd(last);
                Key bound = last.group().equals(last)
                        ? last
                        : Span.ofPrefix(last.group()).end();
                if (span.start().isBefore(bound) && span.contains(bound)) {
                    bounds.add(bound);
                }
            } catch (DamagedStoreException _) {
                step++;
            }
        }
        return bounds;
    }
}
