package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;

/**
 * Picks the key whose range is to decide a transaction: the one that the client has lately used most. Threads race on the
 * counts freely, since they are only an estimate.
 */
final class Anchors {
    private static final int SLOT_BITS = 12;
    private static final int GOLDEN_RATIO = 0x9E3779B9;

    /** A slot reaches a lower count by chance. */
    private static final int HOT_USES = 12;

    /** A new client's slots are nearly empty, so there a second use is no chance. That rises by one for so many uses. */
    private static final int USES_PER_RISE = 128;

    private final int[] uses = new int[1 << SLOT_BITS];
    private long allUses;

    /** The write with an anchor if its keys are of several groups, and otherwise without one. */
    Write choose(Write write) {
        Key named = write.anchor();
        if (write.crossesGroups() && write.anyKey(unused -> true)) {
            return named == null ? write.withAnchor(hottest(write)) : write;
        }
        boolean needless = named != null && write.scans().isEmpty() && write.anyKey(named::equals);
        return needless
                ? new Write(write.conditions(), write.steps(), write.continueOnError(), write.deadline())
                : write;
    }

    /**
     * A hot key that would have to be held alone comes before any that can be shared. Of keys that are about as hot it takes
     * the last, since transactions that take keys in order cannot deadlock.
     */
    private Key hottest(Write write) {
        Key hottest = write.routingKey();
        long highestHeat = -1;
        int hotUses = Math.clamp(allUses / USES_PER_RISE, 2, HOT_USES);
        for (Step step : write.steps()) {
            long heat = Integer.highestOneBit(countUse(step.key()) / hotUses);
            if (!(step instanceof Step.Increment || step instanceof Step.ReadOnly)) {
                heat <<= Integer.SIZE;
            }
            if (heat > highestHeat || (heat == highestHeat && hottest.isBefore(step.key()))) {
                highestHeat = heat;
                hottest = step.key();
            }
        }
        return hottest;
    }

    private int countUse(Key key) {
        uses[(int) allUses++ & (uses.length - 1)] /= 2;
        return ++uses[(key.hashCode() * GOLDEN_RATIO) >>> (Integer.SIZE - SLOT_BITS)];
    }
}
