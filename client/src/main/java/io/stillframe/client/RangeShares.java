package io.stillframe.client;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What each range has of a {@link NodeWindow}. A slow range can fill the window by itself, so a range that has less than
 * its share in flight need not count what others have beyond theirs. While none has more, that changes nothing.
 */
final class RangeShares {
    /** It is below the smallest window, so one range always leaves room. */
    private static final int SHARE = 16;

    private final Map<@Nullable CachedRange, Use> busy = new HashMap<>();

    /** The serial of the oldest queued operation of each range that is below its share. */
    private final NavigableSet<Long> entitled = new TreeSet<>();

    private int inFlightWithinShares;

    private static final class Use {
        final NavigableSet<Long> queued = new TreeSet<>();
        int inFlight;
    }

    int inFlightWithinShares() {
        return inFlightWithinShares;
    }

    /** The serial of the oldest queued operation whose range is below its share. */
    @Nullable
    Long firstEntitled() {
        return entitled.isEmpty() ? null : entitled.first();
    }

    /** Whether the operation's range has all of its share in flight. */
    boolean isShareTaken(Operation<?> operation) {
        Use use = busy.get(operation.route);
        return use != null && use.inFlight >= SHARE;
    }

    /** Whether an operation that is not queued would be the first that is entitled. */
    boolean wouldBeFirst(Operation<?> operation) {
        return !isShareTaken(operation) && (entitled.isEmpty() || operation.serial < entitled.first());
    }

    void onQueued(Operation<?> operation) {
        Use use = open(operation);
        use.queued.add(operation.serial);
        close(operation, use);
    }

    void onDequeued(Operation<?> operation) {
        Use use = open(operation);
        use.queued.remove(operation.serial);
        close(operation, use);
    }

    void addInFlight(Operation<?> operation, int weight) {
        Use use = open(operation);
        use.inFlight += weight;
        close(operation, use);
    }

    /** Takes the range out of the totals, for a change. */
    private Use open(Operation<?> operation) {
        Use use = busy.computeIfAbsent(operation.route, unused -> new Use());
        inFlightWithinShares -= Math.min(use.inFlight, SHARE);
        if (!use.queued.isEmpty()) {
            entitled.remove(use.queued.first());
        }
        return use;
    }

    private void close(Operation<?> operation, Use use) {
        inFlightWithinShares += Math.min(use.inFlight, SHARE);
        if (use.queued.isEmpty() && use.inFlight == 0) {
            busy.remove(operation.route);
        } else if (!use.queued.isEmpty() && use.inFlight < SHARE) {
            entitled.add(use.queued.first());
        }
    }
}
