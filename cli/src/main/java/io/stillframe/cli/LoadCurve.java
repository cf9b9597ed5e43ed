package io.stillframe.cli;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** When a restore had loaded how much. */
final class LoadCurve {
    /** The compiler is at work during the first part. */
    private static final double WARM_FROM_SHARE = 0.5;

    private static final int POINTS_MAX = 1024;

    private final NavigableMap<Long, Double> secondsByBytes = new TreeMap<>(Map.of(0L, 0.0));

    void add(double seconds, long bytes) {
        if (bytes == 0) {
            secondsByBytes.put(0L, seconds);
        }
        secondsByBytes.putIfAbsent(bytes, seconds);
        if (secondsByBytes.size() > POINTS_MAX) {
            secondsByBytes.pollFirstEntry();
        }
    }

    /** How long all of it would have taken at the rate of its later part. */
    double warmSeconds() {
        Map.Entry<Long, Double> last = secondsByBytes.lastEntry();
        Map.Entry<Long, Double> half = secondsByBytes.floorEntry((long) (last.getKey() * WARM_FROM_SHARE));
        Map.Entry<Long, Double> from = half == null ? secondsByBytes.firstEntry() : half;
        return last.getKey() == 0
                ? 0
                : (last.getValue() - from.getValue()) * last.getKey() / (last.getKey() - from.getKey());
    }
}
