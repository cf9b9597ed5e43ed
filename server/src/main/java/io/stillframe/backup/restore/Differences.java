package io.stillframe.backup.restore;

import io.stillframe.backup.api.KeyChanges;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The puts and deletes that turn the rows that are stored into those that are wanted. A key that already has its value
 * is left alone, so the work can be repeated from any point, and a small mistake is undone with a few writes.
 */
final class Differences implements RestoreRows {
    private final Side wanted;
    private final Side stored;
    private final long storedAt;

    /** A wanted row that has expired by the time of the stored ones counts as absent. */
    Differences(RestoreRows wanted, RestoreRows stored, long storedAt) {
        this.storedAt = storedAt;
        this.wanted = new Side(wanted);
        this.stored = new Side(stored);
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return CompletableFuture.allOf(wanted.refill(bytes), stored.refill(bytes))
                .thenApply(_ -> compare());
    }

    /** Goes as far as both sides have been read, which uses up at least one side's rows. */
    private Chunk compare() {
        Key resume = Stream.of(wanted.resume, stored.resume)
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .orElse(null);
        List<Version> kept = wanted.takeBefore(resume);
        kept.removeIf(row -> Version.hasExpired(row.expires(), storedAt));
        SortedMap<Key, Version> changes = new TreeMap<>();
        kept.forEach(row -> changes.put(row.key(), row));
        long changed = 0;
        long deleted = 0;
        for (Version row : stored.takeBefore(resume)) {
            Version target = changes.putIfAbsent(row.key(), Version.absent(row.key()));
            if (target == null) {
                deleted++;
            } else if (target.hasSameContent(row)) {
                changes.remove(row.key());
            } else {
                changed++;
            }
        }
        KeyChanges counted = new KeyChanges(changes.size() - changed - deleted, changed, deleted);
        return new Chunk(List.copyOf(changes.values()), Totals.of(kept, 0).with(counted), resume);
    }

    private static final class Side {
        private final RestoreRows source;
        private final Deque<Version> rows = new ArrayDeque<>();

        /** The source has been read up to here; null once it has ended. */
        private @Nullable Key resume = Key.EMPTY;

        Side(RestoreRows source) {
            this.source = source;
        }

        CompletableFuture<Void> refill(int bytes) {
            if (resume == null || !rows.isEmpty()) {
                return CompletableFuture.allOf();
            }
            return source.next(bytes).thenAccept(chunk -> {
                rows.addAll(chunk.rows());
                resume = chunk.resume();
            });
        }

        List<Version> takeBefore(@Nullable Key end) {
            List<Version> taken = new ArrayList<>();
            while (!rows.isEmpty() && (end == null || rows.element().key().isBefore(end))) {
                taken.add(rows.remove());
            }
            return taken;
        }
    }
}
