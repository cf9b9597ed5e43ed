package io.stillframe.meta;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cluster time without the stretches that no metadata leader saw pass: outages, and jumps to the wall clocks. Only wall
 * clocks vouch for those, and no backup was made in them. So every age that destroys something is counted in running time.
 * It is immutable, and may be handed to any thread. See {@code journal/running-time.md}.
 *
 * @param gaps in order, and without overlaps
 * @param now cluster time
 */
public record RunningTime(List<Gap> gaps, long now) {
    static final int GAPS_MAX = 64;

    /** Cluster time went from one to the other unseen. */
    public record Gap(long from, long to) {
        public long nanos() {
            return to - from;
        }
    }

    /** The moment that lies this much running time ago. */
    public long ago(Duration age) {
        return before(now, age);
    }

    /** The moment that lies this much running time before another. */
    public long before(long moment, Duration age) {
        long found = moment - age.toNanos();
        for (Gap gap : gaps.reversed()) {
            if (gap.from() < moment && gap.to() > found) {
                found -= Math.min(gap.to(), moment) - gap.from();
            }
        }
        return found;
    }

    /** The moment that lies this much running time after another, if no further gap comes. */
    public long after(long moment, Duration age) {
        long found = moment + age.toNanos();
        for (Gap gap : gaps) {
            if (gap.to() > moment && gap.from() < found) {
                found += gap.to() - Math.max(gap.from(), moment);
            }
        }
        return found;
    }

    /** Whether more than this much running time has passed since the moment. */
    public boolean isOlder(long moment, Duration age) {
        return moment < ago(age);
    }

    /** The present, less the gaps in the last stretch of this length: what to compare an expiry with that was set at most so far ahead. */
    public long forExpiriesWithin(Duration lifetime) {
        return ago(lifetime) + lifetime.toNanos();
    }

    /** At a later time, to which the cluster was seen to run. */
    public RunningTime ranTo(long later) {
        return new RunningTime(gaps, later);
    }

    /** At a later time, with a gap up to it. */
    public RunningTime skippedTo(long later) {
        List<Gap> next = new ArrayList<>(gaps);
        next.add(new Gap(now, later));
        if (next.size() > GAPS_MAX) {
            // Moving a gap later makes no moment older, and keeps the sum.
            int shortest = Collections.min(
                    IntStream.range(0, GAPS_MAX).boxed().toList(),
                    Comparator.comparingLong(index -> next.get(index).nanos()));
            long nanos = next.remove(shortest).nanos();
            Gap following = next.get(shortest);
            next.set(shortest, new Gap(following.from() - nanos, following.to()));
        }
        return new RunningTime(List.copyOf(next), later);
    }
}
