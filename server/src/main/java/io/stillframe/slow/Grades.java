package io.stillframe.slow;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Classes of latency. Each begins at twice the one before, and the first has all requests of under half a millisecond. */
final class Grades {
    static final int COUNT = 16;

    private static final long FAST_NANOS = 500_000;
    private static final double SLOWEST_SHARE = 0.01;
    private static final int SLOWEST_MIN = 10;

    private Grades() {}

    /** The slowest requests are those above a grade, and a part of that grade. */
    record Cut(int grade, double part) {
        static Cut among(long[] counts) {
            double wanted =
                    Math.max(SLOWEST_MIN, SLOWEST_SHARE * Arrays.stream(counts).sum());
            for (int grade = COUNT - 1; grade > 0; grade--) {
                if (counts[grade] >= wanted) {
                    return new Cut(grade, wanted / counts[grade]);
                }
                wanted -= counts[grade];
            }
            return new Cut(1, 1);
        }

        double partOf(int other) {
            return other == grade ? part : other > grade ? 1 : 0;
        }

        double count(long[] counts) {
            return IntStream.range(0, COUNT)
                    .mapToDouble(each -> partOf(each) * counts[each])
                    .sum();
        }
    }

    static int of(long nanos) {
        return Math.min(COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos) / FAST_NANOS));
    }
}
