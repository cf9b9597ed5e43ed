package io.stillframe.workload;

import io.stillframe.workload.TrafficOptions.Distribution;
import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Picks key numbers for one thread. Which keys are hot depends only on the wall clock, so all processes agree. */
final class KeyChooser {
    private static final double INVERSE_GOLDEN_RATIO = 0.6180339887498949;
    private static final int RECENT_KEYS = 1024;

    /** Rising keys are numbered by the clock, so that they also rise across processes and runs. */
    private static final AtomicLong LAST_RISING = new AtomicLong();

    private final SplittableRandom random = new SplittableRandom();
    private final int keys;
    private final Distribution distribution;
    private final long moveEveryMillis;
    private final DiscreteSampler ranks;
    private final long stride;
    private final long[] recent = new long[RECENT_KEYS];

    KeyChooser(int keys, TrafficOptions traffic) {
        this.keys = keys;
        distribution = traffic.distribution;
        moveEveryMillis = traffic.moveEvery.toMillis();
        ranks = RejectionInversionZipfSampler.of(random::nextLong, keys, traffic.skew);
        stride = distribution == Distribution.HOTSPOT ? 1 : scatteringStride(keys);
    }

    static long nowMicros() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }

    /** A key that the load made. */
    long loaded() {
        return switch (distribution) {
            case UNIFORM, RISING -> random.nextInt(keys);
            case ZIPFIAN, HOTSPOT -> (hottest() + (ranks.sample() - 1) * stride) % keys;
        };
    }

    /** A key that must exist. */
    long forRead() {
        long latest = distribution == Distribution.RISING ? recent[random.nextInt(RECENT_KEYS)] : 0;
        return latest == 0 ? loaded() : latest;
    }

    long forPut() {
        return distribution == Distribution.RISING
                ? LAST_RISING.accumulateAndGet(nowMicros(), (last, now) -> Math.max(last + 1, now))
                : loaded();
    }

    void onAcknowledged(long number) {
        if (distribution == Distribution.RISING) {
            recent[random.nextInt(RECENT_KEYS)] = number;
        }
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    private long hottest() {
        return moveEveryMillis == 0
                ? 0
                : Math.floorMod(Values.hash(System.currentTimeMillis() / moveEveryMillis), keys);
    }

    /** It shares no factor with the number of keys, so each rank gets its own key, which hashing would not give. */
    private static long scatteringStride(int keys) {
        long stride = Math.round(keys * INVERSE_GOLDEN_RATIO);
        while (BigInteger.valueOf(stride).gcd(BigInteger.valueOf(keys)).intValue() != 1) {
            stride++;
        }
        return stride;
    }
}
