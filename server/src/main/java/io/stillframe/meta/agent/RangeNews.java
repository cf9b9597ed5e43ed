package io.stillframe.meta.agent;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import io.stillframe.meta.calls.Internal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last news of each range that this node leads, {@linkplain Internal.Stretch numbered}. Whoever says how far it has
 * heard can be sent just the rest, and both know when it has all.
 */
final class RangeNews {
    private static final long UNLED_KEPT_NANOS = Duration.ofMinutes(1).toNanos();

    /** Keeps a report, and the commit that it causes, small even if every bound is a key of the largest size. */
    private static final Knob RANGES_PER_REPORT = Knob.limit("ranges in a report", 256);

    /** If every node sends a page at once, signs of life wait behind this many ranges at most. */
    private static final int RANGES_IN_FLIGHT = 32_768;

    private record Unled(long rangeId, long sinceNanos) {}

    private final int node;
    private final long run;
    private final Map<Long, Long> numbersByRange = new HashMap<>();
    private final NavigableMap<Long, Internal.RangeReport> led = new TreeMap<>();
    private final NavigableMap<Long, Unled> unled = new TreeMap<>();
    private long latest;
    private long forgotten;
    private boolean incomplete;

    RangeNews(int node, long run) {
        this.node = node;
        this.run = run;
    }

    static int pageSize(Tuning tuning, int nodes) {
        return Math.clamp(RANGES_IN_FLIGHT / nodes, 1, (int) tuning.valueOf(RANGES_PER_REPORT));
    }

    /** While more news waits to be listed, nobody is told that it has all. */
    void setIncomplete(boolean isIncomplete) {
        // Hearers have been told of one number more than there was, and it must not fall.
        latest += incomplete && !isIncomplete ? 1 : 0;
        incomplete = isIncomplete;
    }

    boolean isIncomplete() {
        return incomplete;
    }

    long latest() {
        return latest;
    }

    Internal.@Nullable RangeReport lastOf(long rangeId) {
        return led.get(numbersByRange.getOrDefault(rangeId, 0L));
    }

    void add(Internal.RangeReport report) {
        led.put(renumber(report.route().range().id()), report);
    }

    void addUnled(long rangeId, long nowNanos) {
        unled.put(renumber(rangeId), new Unled(rangeId, nowNanos));
        while (nowNanos - unled.firstEntry().getValue().sinceNanos() > UNLED_KEPT_NANOS) {
            Map.Entry<Long, Unled> oldest = unled.pollFirstEntry();
            forgotten = oldest.getKey();
            numbersByRange.remove(oldest.getValue().rangeId());
        }
    }

    /** The limit does not apply to ranges that were given up, since the node's word on them must not outlast that. */
    Internal.ReportRanges after(long heardThrough, int limit) {
        List<Internal.RangeReport> changed = new ArrayList<>();
        long through = latest;
        for (Map.Entry<Long, Internal.RangeReport> news :
                led.tailMap(heardThrough, false).entrySet()) {
            if (changed.size() == limit) {
                through = news.getKey() - 1;
                break;
            }
            changed.add(news.getValue());
        }
        List<Long> givenUp = unled.tailMap(heardThrough, false).values().stream()
                .map(Unled::rangeId)
                .toList();
        return new Internal.ReportRanges(
                node,
                run,
                new Internal.Stretch(heardThrough, through, incomplete ? latest + 1 : latest, forgotten),
                changed,
                givenUp);
    }

    private long renumber(long rangeId) {
        Long before = numbersByRange.put(rangeId, ++latest);
        if (before != null) {
            led.remove(before);
            unled.remove(before);
        }
        return latest;
    }
}
