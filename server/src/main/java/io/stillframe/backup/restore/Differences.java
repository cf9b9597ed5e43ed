package io.stillframe.backup.restore;

import io.stillframe.backup.api.KeyChanges;
import io.stillframe.backup.work.Totals;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The puts and deletes that turn the rows that are stored into those that are wanted. A key that already has its value
 * is left alone, so the work can be repeated from any point, and a small mistake is undone with a few writes.
 */
final class Differences implements RestoreRows {
    private final SideBySide sides;
    private final long storedAt;

    /** A wanted row that has expired by the time of the stored ones counts as absent. */
    Differences(RestoreRows wanted, RestoreRows stored, long storedAt) {
        this.storedAt = storedAt;
        this.sides = new SideBySide(wanted, stored);
    }

    @Override
    public CompletableFuture<Chunk> next(int bytes) {
        return sides.next(bytes).thenApply(this::compare);
    }

    private Chunk compare(SideBySide.Stretch stretch) {
        List<Version> kept = stretch.saved();
        kept.removeIf(row -> Version.hasExpired(row.expires(), storedAt));
        SortedMap<Key, Version> changes = new TreeMap<>();
        kept.forEach(row -> changes.put(row.key(), row));
        long changed = 0;
        long deleted = 0;
        for (Version row : stretch.stored()) {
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
        return new Chunk(List.copyOf(changes.values()), Totals.of(kept, 0).with(counted), stretch.resume());
    }
}
