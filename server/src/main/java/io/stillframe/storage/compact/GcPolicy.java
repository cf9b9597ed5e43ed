package io.stillframe.storage.compact;

import io.stillframe.mvcc.Cursor;
import io.stillframe.mvcc.ExpiryGuard;
import io.stillframe.protocol.Key;
import io.stillframe.storage.row.Interval;
import io.stillframe.storage.run.Run;
import io.stillframe.storage.run.Slice;
import io.stillframe.storage.run.StoreSizes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses expired runs to compact for the sake of their garbage.
 *
 * <p>That rewrites the rows that survive, so data that was loaded once and has hardly changed is better left alone. The
 * choice is the longest series of expired runs, ending with the newest, of which a quarter is garbage. So the oldest
 * run, which is most of a store, is rewritten seldom, while a queue above it is collected as it expires.
 *
 * <p>The oldest run always counts as expired. Restores and copies land in it, and would otherwise keep all GC waiting.
 * See journal/garbage-collection.md.
 */
final class GcPolicy {
    static final double GARBAGE_SHARE_MIN = 0.25;

    /** This many segments cost so little to rewrite that any garbage is gain enough. */
    private static final int CHEAP_SEGMENTS_MAX = 4;

    /** What was deleted must leave the disk in the end, however little it is. */
    private static final long OVERDUE_NANOS = Duration.ofDays(1).toNanos();

    private final StoreSizes sizes;

    /** A run never changes, so its sample holds until a compaction puts another object in its place. */
    private final Map<Run, GarbageSample> samples = new HashMap<>();

    private final IdentityHashMap<Run, Boolean> hasDeadlines = new IdentityHashMap<>();

    /** Nothing is looked at again until this has changed. */
    private @Nullable Situation considered;

    private volatile boolean shortOfSpace;

    private record Situation(long newestArrival, long newestExpired, boolean oldestHasExpired, boolean isPressing) {}

    /** Runs to compact, and the part of the key space to do it in. */
    record Choice(List<Run> runs, Interval scope) {
        static final Choice NONE = new Choice(List.of(), Interval.ALL);
    }

    GcPolicy(StoreSizes sizes) {
        this.sizes = sizes;
    }

    /** Any thread. */
    void setShortOfSpace(boolean isShort) {
        shortOfSpace = isShort;
    }

    boolean isShortOfSpace() {
        return shortOfSpace;
    }

    /** The oldest run, and those after it that lie wholly at or below the threshold. */
    static List<Run> expired(List<Run> runs, long threshold) {
        int count = Math.min(1, runs.size());
        while (count < runs.size() && runs.get(count).newest() <= threshold) {
            count++;
        }
        return runs.subList(0, count);
    }

    /** Makes the next choice look at the runs even if they have not changed. */
    void reconsider() {
        considered = null;
    }

    /** There is at least one expired run. */
    Choice choose(List<Run> expired, long threshold, ExpiryGuard guard) {
        Run oldest = expired.getFirst();
        boolean overdue = threshold - oldest.origin().openedAt() >= OVERDUE_NANOS;
        Situation situation = new Situation(
                expired.stream().mapToLong(Run::arrival).max().orElseThrow(),
                expired.stream()
                        .mapToLong(Run::newest)
                        .filter(newest -> newest <= threshold)
                        .max()
                        .orElse(0),
                oldest.newest() <= threshold,
                overdue || shortOfSpace);
        if (expired.size() == 1 && !situation.oldestHasExpired()) {
            return Choice.NONE;
        }
        samples.keySet().removeIf(sampled -> expired.stream().noneMatch(run -> run == sampled));
        boolean deadlinesPassed = noteDeadlines(expired, threshold, guard);
        if (situation.equals(considered) && !(deadlinesPassed && shortOfSpace)) {
            // Deadlines pass one by one, so even a small store waits until they are worth a rewrite.
            return deadlinesPassed ? new Choice(richInGarbage(expired, threshold), Interval.ALL) : Choice.NONE;
        }
        considered = situation;
        if (situation.isPressing() || isCheap(Run.bytesOf(expired))) {
            return new Choice(expired, Interval.ALL);
        }
        List<Run> rich = richInGarbage(expired, threshold);
        return rich.isEmpty() ? narrowChange(expired) : new Choice(rich, Interval.ALL);
    }

    /** A run with deadlines gains garbage though nothing is written. */
    private boolean noteDeadlines(List<Run> expired, long threshold, ExpiryGuard guard) {
        hasDeadlines.keySet().removeIf(known -> expired.stream().noneMatch(run -> run == known));
        boolean more = false;
        for (Run run : expired) {
            if (hasDeadlines.computeIfAbsent(
                    run,
                    _ -> run.slices().stream().anyMatch(slice -> slice.segment().hasDeadlines()))) {
                more |= sampleOf(run).noteDeadlines(threshold, guard);
            }
        }
        return more;
    }

    private GarbageSample sampleOf(Run run) {
        return samples.computeIfAbsent(run, _ -> new GarbageSample(run, sizes.blockBytes()));
    }

    private boolean isCheap(long bytes) {
        return bytes <= (long) CHEAP_SEGMENTS_MAX * sizes.segmentBytes();
    }

    /** All runs, where the newest reach over so little of the others that it is cheap to rewrite that part. */
    private Choice narrowChange(List<Run> expired) {
        Choice widest = Choice.NONE;
        List<Slice> changes = new ArrayList<>();
        for (Run run : expired.subList(1, expired.size()).reversed()) {
            changes.addAll(run.slices());
            Interval changed = keysOf(changes);
            List<Slice> touched = expired.stream()
                    .flatMap(each -> each.overlapping(changed).stream())
                    .toList();
            if (!isCheap(touched.stream().mapToLong(Slice::bytes).sum())) {
                break;
            }
            widest = new Choice(expired, keysOf(touched));
        }
        return widest;
    }

    /** All versions of the keys from the slices' first to their last. */
    private static Interval keysOf(List<Slice> slices) {
        List<Key> edges = slices.stream()
                .flatMap(slice -> Stream.of(
                        slice.interval().start().key(), slice.interval().end().key()))
                .toList();
        return new Interval(Cursor.at(Collections.min(edges)), new Cursor(Collections.max(edges), Long.MAX_VALUE));
    }

    private List<Run> richInGarbage(List<Run> expired, long threshold) {
        List<Run> best = List.of();
        double replacedBytes = 0;
        double deletesBytes = 0;
        for (int first = expired.size() - 1; first >= 0; first--) {
            List<Run> inputs = expired.subList(first, expired.size());
            Run run = inputs.getFirst();
            GarbageSample sample = sampleOf(run);
            replacedBytes += run.bytes() * sample.replacedShare(inputs.subList(1, inputs.size()), threshold);
            deletesBytes += run.bytes() * sample.deletesShare(threshold);
            // A delete is sure to go only when nothing lies beneath it.
            double garbageBytes = first == 0 ? replacedBytes + deletesBytes : replacedBytes;
            if (garbageBytes >= GARBAGE_SHARE_MIN * Run.bytesOf(inputs)) {
                best = inputs;
            }
        }
        return best;
    }
}
