package io.stillframe.archive;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.read.RestoreSlice;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What all who work on one merge agree on. The first to store a plan for a time and a key wins.
 *
 * @param chain the ids of the backups to merge, of which rounds may since have been folded
 * @param starts the first key of each slice that has a span
 * @param slices that count, or more if the first merger named more parts. The others are empty, and only say that a part has run
 * @param bytes the keys and values in the chain
 * @param ofNewest whether nobody named its time, so that the next such command goes on with it
 */
record MergePlan(
        String id,
        String clusterId,
        long asOf,
        List<String> chain,
        List<Key> starts,
        int slices,
        long bytes,
        boolean ofNewest,
        long startedAt) {

    /** Enough for many threads to end together. */
    private static final int SLICES_WANTED = 256;

    private static final int SLICES_MAX = 16_384;
    /** Each slice opens every backup of the chain. */
    private static final long SLICE_BYTES_PER_BACKUP = 2 << 20;
    /** About a second's work for a core, and eight for a serving node. */
    private static final long SLICE_BYTES_USUAL = 256 << 20;

    private static final long START_BYTES_MAX = 8 << 20;

    static long sliceBytesFor(Chain chain) {
        long wanted = Math.max(
                chain.logicalBytes() / SLICES_WANTED,
                SLICE_BYTES_PER_BACKUP * chain.withLent().size());
        return Math.max(Math.min(wanted, SLICE_BYTES_USUAL), chain.logicalBytes() / SLICES_MAX);
    }

    /** Joins neighbours if their keys are so long that the plan would be too large. */
    static List<Key> startsOf(List<RestoreSlice> slices) {
        List<Key> starts = slices.stream().map(slice -> slice.span().start()).toList();
        int step = (int) (starts.stream().mapToLong(Key::length).sum() / START_BYTES_MAX) + 1;
        return IntStream.iterate(0, index -> index < starts.size(), index -> index + step)
                .mapToObj(starts::get)
                .toList();
    }

    @Nullable
    Span spanOf(int slice) {
        return slice >= starts.size()
                ? null
                : new Span(starts.get(slice), slice + 1 < starts.size() ? starts.get(slice + 1) : Key.EMPTY);
    }
}
