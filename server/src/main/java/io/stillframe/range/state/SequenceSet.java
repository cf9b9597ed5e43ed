package io.stillframe.range.state;

import io.stillframe.protocol.ByteReader;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An unchanging set of sequence numbers, kept as runs, so that a pipeline of any length takes two numbers. */
final class SequenceSet {
    static final SequenceSet EMPTY = new SequenceSet(new long[0]);

    /** The first and the last number of each run, in order. */
    private final long[] bounds;

    private SequenceSet(long[] bounds) {
        this.bounds = bounds;
    }

    boolean contains(long sequence) {
        int found = Arrays.binarySearch(bounds, sequence);
        return found >= 0 || (-found - 1) % 2 == 1;
    }

    /** Whether it holds nothing from this number on. */
    boolean endsBelow(long sequence) {
        return bounds.length == 0 || bounds[bounds.length - 1] < sequence;
    }

    LongStream stream() {
        return IntStream.range(0, bounds.length / 2)
                .mapToObj(run -> LongStream.rangeClosed(bounds[2 * run], bounds[2 * run + 1]))
                .flatMapToLong(run -> run);
    }

    /** With these numbers added, and without any below the first that still matters. */
    SequenceSet plus(LongStream sequences, long firstNeeded) {
        long[] all = LongStream.concat(stream(), sequences)
                .filter(sequence -> sequence >= firstNeeded)
                .sorted()
                .toArray();
        LongStream.Builder runs = LongStream.builder();
        for (int i = 0; i < all.length; i++) {
            if (i == 0 || !adjoin(all[i - 1], all[i])) {
                runs.add(all[i]);
            }
            if (i == all.length - 1 || !adjoin(all[i], all[i + 1])) {
                runs.add(all[i]);
            }
        }
        return new SequenceSet(runs.build().toArray());
    }

    private static boolean adjoin(long lower, long higher) {
        return lower == higher || lower + 1 == higher;
    }

    long heapBytes() {
        return (long) Long.BYTES * bounds.length;
    }

    static SequenceSet ofSteps(List<Long> steps) {
        if (steps.size() % 2 != 0) {
            throw ByteReader.malformed("a run of sequence numbers has no end");
        }
        long[] bounds = steps.stream().mapToLong(Long::longValue).toArray();
        for (int i = 1; i < bounds.length; i++) {
            bounds[i] += bounds[i - 1];
        }
        return bounds.length == 0 ? EMPTY : new SequenceSet(bounds);
    }

    /** Each bound less the one before it, as they are stored. */
    List<Long> toSteps() {
        return bounds.length == 0
                ? List.of()
                : IntStream.range(0, bounds.length)
                        .mapToObj(i -> i == 0 ? bounds[i] : bounds[i] - bounds[i - 1])
                        .toList();
    }
}
