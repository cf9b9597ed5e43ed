package io.stillframe.slow;

import io.stillframe.protocol.Key;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The keys that this node's clients have named most often in the last seconds. One thread adds, and any may ask. */
final class BusiestKeys {
    private static final int SECONDS = 5;
    private static final int KEYS_MAX = 256;

    /** Among many keys, any may be drawn twice by chance, and would then seem to be hundreds of times as busy as it is. */
    private static final int DRAWS_MIN = 3;

    private final Deque<Second> recent = new ArrayDeque<>();

    private record Second(long nanos, Map<Key, Tally> keys) {}

    private record Tally(int draws, double requests) {
        Tally plus(Tally other) {
            return new Tally(draws + other.draws, requests + other.requests);
        }

        boolean isTelling() {
            return draws >= DRAWS_MIN || requests < 2 * draws;
        }
    }

    synchronized void add(long nanos, List<Reservoir.Draw<Key>> draws) {
        Map<Key, Tally> keys = new HashMap<>();
        draws.forEach(draw -> draw.sample().forEach(key -> keys.merge(key, new Tally(1, draw.weight()), Tally::plus)));
        recent.addLast(
                new Second(nanos, busiest(keys).collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue))));
        if (recent.size() > SECONDS) {
            recent.removeFirst();
        }
    }

    /** The first of them, unless another was busier in the last second. */
    synchronized Key busiestOf(List<Key> keys) {
        Map<Key, Tally> last = recent.isEmpty() ? Map.of() : recent.getLast().keys();
        return keys.stream()
                .max(Comparator.comparingInt(
                        key -> last.getOrDefault(key, new Tally(0, 0)).draws()))
                .orElse(Key.EMPTY);
    }

    synchronized List<SlowCalls.KeyRate> rates() {
        Map<Key, Tally> keys = new HashMap<>();
        recent.forEach(second -> second.keys().forEach((key, tally) -> keys.merge(key, tally, Tally::plus)));
        keys.values().removeIf(tally -> !tally.isTelling());
        double seconds = recent.stream().mapToLong(Second::nanos).sum() / 1e9;
        return busiest(keys)
                .map(entry ->
                        new SlowCalls.KeyRate(entry.getKey(), entry.getValue().requests() / seconds))
                .toList();
    }

    private static Stream<Map.Entry<Key, Tally>> busiest(Map<Key, Tally> keys) {
        return keys.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue().requests()))
                .limit(KEYS_MAX);
    }
}
