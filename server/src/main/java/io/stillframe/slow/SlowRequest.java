package io.stillframe.slow;

import io.stillframe.protocol.Key;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the slowest requests. Times are in milliseconds.
 *
 * @param time of day at which it began, by its node's clock
 * @param key the busiest that it named, or null if the caller may not read that
 * @param waitedFor as far as its own node can tell
 */
public record SlowRequest(
        String time,
        int node,
        Kind kind,
        @Nullable Key key,
        double millis,
        Map<String, Double> stages,
        Map<Cause, Double> waitedFor) {
    static List<SlowRequest> slowestOf(Stream<SlowRequest> requests, int count) {
        return requests.sorted(Comparator.comparingDouble(request -> -request.millis()))
                .limit(count)
                .toList();
    }

    /** To the microsecond. */
    static double millisOf(double nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }

    SlowRequest showingOnly(Predicate<Key> readable) {
        return key == null || readable.test(key)
                ? this
                : new SlowRequest(time, node, kind, null, millis, stages, waitedFor);
    }
}
