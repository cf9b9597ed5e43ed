package io.stillframe.range.state;

import io.stillframe.disk.DamagedStoreException;
import io.stillframe.protocol.Key;
import io.stillframe.raft.Entry;
import io.stillframe.storage.Store;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keys that a range's only replica has failed to read. They are part of its state, so a write that reads one fails alike in any
 * replay. A key leaves when it is replaced, and all do when the range's shape changes, as when it gets another member.
 *
 * @param until entries with later timestamps try the disk again
 */
public record UnreadableKeys(Set<Key> keys, String reason, long until) {
    public static final UnreadableKeys NONE = new UnreadableKeys(Set.of(), "", 0);

    private static final long LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int BYTES_MAX = 256 << 10;
    private static final int KEY_OVERHEAD_BYTES = 64;

    /** Reads the keys of the state's next entry, the others, and those that were unreadable before. The range must be held. */
    public static UnreadableKeys find(RangeState state, Entry next, List<Key> others, Store store, String reason) {
        Set<Key> suspects = new LinkedHashSet<>(EntryApplier.keysRead(LogCommand.decode(next.payload())));
        suspects.addAll(others);
        suspects.addAll(state.unreadable.keys);
        Set<Key> found = new LinkedHashSet<>();
        int bytes = 0;
        for (Key key : suspects) {
            if (bytes < BYTES_MAX && !canRead(key, store)) {
                found.add(key);
                bytes += KEY_OVERHEAD_BYTES + key.length();
            }
        }
        return new UnreadableKeys(found, reason, next.timestamp() + LIFETIME_NANOS);
    }

    /** Null unless the entry's command reads one of the keys. */
    @Nullable
    LargeWrite failureOf(Entry entry, @Nullable LogCommand command) {
        boolean fails = entry.timestamp() <= until && !Collections.disjoint(keys, EntryApplier.keysRead(command));
        return fails ? LargeWrite.failing(entry, reason, this) : null;
    }

    UnreadableKeys without(Key key) {
        if (keys.isEmpty() || !keys.contains(key)) {
            return this;
        }
        Set<Key> rest = new LinkedHashSet<>(keys);
        rest.remove(key);
        return new UnreadableKeys(rest, reason, until);
    }

    private static boolean canRead(Key key, Store store) {
        try {
            store.latest(key);
            return true;
        } catch (DamagedStoreException _) {
            return false;
        }
    }
}
