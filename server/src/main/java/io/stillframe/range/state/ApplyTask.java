package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import io.stillframe.raft.Entry;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Committed entries of one range, in order. Only the last may be a control entry.
 *
 * @param absorbed the frozen right range, if the last entry is a merge
 * @param large the only entry's effect, if that has been worked out already
 * @param fetched the newest versions of some keys, as they stand just before the first entry
 */
public record ApplyTask(
        RangeState state,
        List<Entry> entries,
        @Nullable RangeState absorbed,
        @Nullable LargeWrite large,
        Map<Key, Version> fetched) {
    public ApplyTask(RangeState state, List<Entry> entries, @Nullable RangeState absorbed) {
        this(state, entries, absorbed, null, Map.of());
    }

    /** The first entry must be one that a range has parked at. */
    public boolean hasFetchedForFirstEntry() {
        LogCommand first = LogCommand.decode(entries.getFirst().payload());
        return fetched.keySet().containsAll(EntryApplier.keysRead(first));
    }

    /** Entries without data change no key and give no reply, so they leave nothing for another replica to confirm. */
    public boolean hasData() {
        return entries.stream().anyMatch(entry -> entry.kind() == Entry.Kind.DATA);
    }
}
