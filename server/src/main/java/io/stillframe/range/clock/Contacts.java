package io.stillframe.range.clock;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * When each peer last answered a question about time. A node that neither knows the time nor reaches half of a timeline's
 * members is <i>cut off</i>, and answers no reads. So fewer than half, left to themselves, serve nothing once the
 * {@link Timelines#HOLDOVER} is over, and their ranges can be repaired. See journal/range-repair.md.
 */
final class Contacts {

    /** About as long as bounds last. */
    private static final long LASTS_NANOS = Duration.ofMinutes(6).toNanos();

    private final Map<Integer, Long> askedNanos = new HashMap<>();

    void note(int node, long atNanos) {
        askedNanos.put(node, atNanos);
    }

    boolean reachHalfOf(Charter charter, int self, long nowNanos) {
        long reached = charter.members().stream()
                .filter(member -> member == self
                        || nowNanos - askedNanos.getOrDefault(member, nowNanos - LASTS_NANOS) < LASTS_NANOS)
                .count();
        return reached > 0 && 2 * reached >= charter.members().size();
    }
}
