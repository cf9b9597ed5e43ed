package io.stillframe.slow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** A node's slots of the last day, which get wider as they age. One thread adds, and any may ask. */
final class History {
    static final Duration LENGTH = Duration.ofDays(1);

    /** A tier joins this many of its oldest slots into one of the next: seconds, tens of seconds, 100 s and 1000 s. */
    private static final int JOINED = 10;

    private static final int SLOTS_PER_TIER = 100;
    private static final int TIERS = 4;

    private final List<Deque<Slot>> tiers =
            Stream.<Deque<Slot>>generate(ArrayDeque::new).limit(TIERS).toList();

    synchronized void add(Slot second) {
        tiers.getFirst().addLast(second);
        for (int tier = 0; tier < TIERS && tiers.get(tier).size() >= SLOTS_PER_TIER + JOINED; tier++) {
            List<Slot> oldest =
                    Stream.generate(tiers.get(tier)::removeFirst).limit(JOINED).toList();
            if (tier + 1 < TIERS) {
                tiers.get(tier + 1).addLast(Slot.join(oldest));
            }
        }
    }

    /** Those that lie mostly after the time, oldest first. */
    synchronized List<Slot> after(long nanos) {
        return tiers.reversed().stream()
                .flatMap(Deque::stream)
                .filter(slot -> slot.endNanos - nanos >= (slot.endNanos - slot.startNanos) / 2)
                .toList();
    }
}
