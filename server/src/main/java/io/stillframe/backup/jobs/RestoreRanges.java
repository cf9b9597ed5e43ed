package io.stillframe.backup.jobs;

import io.stillframe.archive.RestoreSlice;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.meta.MetaLeader;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * The ranges that a restore loads into: its source's, and more where those would be too large or too few to keep every
 * node busy.
 *
 * @param slices of about equal size, and at most half of what a range may hold
 */
record RestoreRanges(List<RestoreSlice> slices, RangeStarts ofSource) {
    /** A small cluster that restores a large one's backup does not want all of its ranges. */
    static final int PER_NODE_MAX = 500;

    /** What a full backup saves. */
    static RangeStarts startsIn(MetaLeader leader) {
        return new RangeStarts(leader.routes(Span.ALL).stream()
                        .map(route -> new RangeStarts.Start(
                                route.range().span().start(), route.range().pinned()))
                        .toList())
                .within(Span.ALL);
    }

    /** Safe to repeat. */
    CompletableFuture<Void> createIn(MetaLeader leader) {
        List<Key> pinned = ofSource.starts().stream()
                .filter(RangeStarts.Start::pinned)
                .map(RangeStarts.Start::key)
                .toList();
        return leader.splitAndScatter(starts()).thenCompose(_ -> leader.pin(pinned));
    }

    /** A slice's end starts a range unless one of the source's starts in that slice. So no range exceeds two slices. */
    List<Key> starts() {
        NavigableSet<Key> saved = new TreeSet<>();
        ofSource.starts().forEach(start -> saved.add(start.key()));
        NavigableSet<Key> starts = new TreeSet<>(saved);
        for (RestoreSlice slice : slices.subList(0, slices.size() - 1)) {
            if (saved.subSet(slice.span().start(), false, slice.span().end(), true)
                    .isEmpty()) {
                starts.add(slice.span().end());
            }
        }
        return List.copyOf(starts);
    }
}
