package io.stillframe.range.state;

import io.stillframe.protocol.Key;
import io.stillframe.range.hold.HeldKeys;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a run of one range's entries did.
 *
 * @param outcomes one for each entry that was applied, which are the first of the task
 * @param hashes the running hash after each of those entries, and 0 while the range keeps none
 * @param born the right half, if the last entry was a split
 * @param tombstoneOfBorn exists if the right half has already been on this node and left it
 * @param coldKeys if any, the next entry reads keys that are not in memory, and was not applied
 * @param lackedBytes if not 0, the next entry would write this much again, for which the disk had no room, and was not applied
 */
public record Applied(
        RangeShape shape,
        LogPosition position,
        List<WriteOutcome> outcomes,
        long[] hashes,
        @Nullable RangeState born,
        Tombstone tombstoneOfBorn,
        HeldKeys heldKeys,
        List<Key> coldKeys,
        long lackedBytes) {

    Applied(
            RangeShape shape,
            LogPosition position,
            List<WriteOutcome> outcomes,
            long[] hashes,
            @Nullable RangeState born,
            List<Key> coldKeys,
            long lackedBytes) {
        this(shape, position, outcomes, hashes, born, Tombstone.NONE, HeldKeys.NONE, coldKeys, lackedBytes);
    }

    Applied with(Tombstone tombstone, HeldKeys held) {
        return tombstone == tombstoneOfBorn && held == heldKeys
                ? this
                : new Applied(shape, position, outcomes, hashes, born, tombstone, held, coldKeys, lackedBytes);
    }
}
