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

    private final int[] uses = new int[1 << SLOT_BITS];
    private int nextToFade;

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

    /** Of keys that are about as hot it takes the last, since transactions that take keys in order cannot deadlock. */
    private Key hottest(Write write) {
        Key hottest = write.routingKey();
        int highestHeat = -1;
        for (Step step : write.steps()) {
            int heat = Integer.highestOneBit(countUse(step.key()) / HOT_USES);
            if (heat > highestHeat || (heat == highestHeat && hottest.isBefore(step.key()))) {
                highestHeat = heat;
                hottest = step.key();
            }
        }
        return hottest;
    }

    private int countUse(Key key) {
        uses[nextToFade++ & (uses.length - 1)] /= 2;
        return ++uses[(key.hashCode() * GOLDEN_RATIO) >>> (Integer.SIZE - SLOT_BITS)];
    }
}
