package io.stillframe.sim;

import io.stillframe.environment.Knob;
import io.stillframe.environment.Tuning;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * One seed's timeouts and limits. A quarter of the seeds keep the usual ones, and the others turn a few knobs, or many. A
 * value depends only on the seed and the knob's name, so a new knob changes no other.
 */
final class Knobs implements Tuning {
    private static final double[] SHARES_TURNED = {0, 0.1, 0.25, 0.5};

    private final Simulator simulator;
    private final long salt;
    private final double shareTurned;
    private final Map<String, Long> values = new HashMap<>();

    Knobs(Simulator simulator, long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        this.simulator = simulator;
        this.salt = random.nextLong();
        this.shareTurned = SHARES_TURNED[random.nextInt(SHARES_TURNED.length)];
    }

    @Override
    public long valueOf(Knob knob) {
        return values.computeIfAbsent(knob.name(), _ -> choose(knob));
    }

    private long choose(Knob knob) {
        SplittableRandom random = new SplittableRandom(salt + knob.name().hashCode());
        if (random.nextDouble() >= shareTurned) {
            return knob.usual();
        }
        // Bugs gather at the ends. Between them, each order of magnitude is equally likely.
        double position = Math.clamp(random.nextDouble(-0.5, 1.2), 0, 1);
        long value = Math.round(knob.least() * StrictMath.pow((double) knob.most() / knob.least(), position));
        simulator.count("knobs turned");
        simulator.log(() -> "KNOB %s is %d, not %d".formatted(knob.name(), value, knob.usual()));
        return value;
    }
}
