package io.stillframe.storage.run;

import java.util.function.IntPredicate;

/** Binary search by index. */
public final class Search {
    private Search() {}

    /** The first index at which the condition fails, or {@code to}. It must hold up to there, and never after. */
    public static int countWhile(int from, int to, IntPredicate holds) {
        int count = from;
        for (int limit = to; count < limit; ) {
            int middle = (count + limit) >>> 1;
            if (holds.test(middle)) {
                count = middle + 1;
            } else {
                limit = middle;
            }
        }
        return count;
    }
}
