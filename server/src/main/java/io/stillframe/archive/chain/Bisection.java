package io.stillframe.archive.chain;

import java.util.function.IntPredicate;

/** Binary search for the end of a run, which the library's searches do not find among equal elements. */
final class Bisection {
    private Bisection() {}

    /** How many positions from 0 pass the test. None that passes may follow one that fails. */
    static int countWhile(int size, IntPredicate test) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (test.test(middle)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
