package io.stillframe.range.hold;

import io.stillframe.protocol.Condition;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Step;
import io.stillframe.protocol.Write;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * All that one write does with one key.
 *
 * @param delta what an adder adds
 * @param least the integer that an adder needs to find, or {@link #UNBOUNDED}
 */
public record KeyUse(Access access, long delta, long least) {
    public static final long UNBOUNDED = Long.MIN_VALUE;
    public static final KeyUse READ = new KeyUse(Access.READ, 0, UNBOUNDED);
    public static final KeyUse WRITE = new KeyUse(Access.WRITE, 0, UNBOUNDED);

    /** A larger increment has its key alone, so that no order of those who share one can overflow. */
    private static final long SHARED_DELTA_MAX = 1L << 50;

    /** Whether it is an adder with a lower bound, as a debit is. */
    public boolean isGuarded() {
        return least != UNBOUNDED;
    }

    /** In the order in which the write names the keys. */
    public static Map<Key, KeyUse> allOf(Write write) {
        Map<Key, KeyUse> uses = LinkedHashMap.newLinkedHashMap(write.steps().size());
        for (Step step : write.steps()) {
            uses.merge(step.key(), of(step), KeyUse::then);
        }
        for (Condition condition : write.conditions()) {
            uses.put(condition.key(), uses.getOrDefault(condition.key(), READ).given(condition));
        }
        return uses;
    }

    private static KeyUse of(Step step) {
        return switch (step) {
            case Step.ReadOnly _ -> READ;
            case Step.Increment increment -> adding(increment.delta());
            case Step.Set _, Step.Expire _, Step.Append _ -> WRITE;
        };
    }

    private static KeyUse adding(long delta) {
        return -SHARED_DELTA_MAX <= delta && delta <= SHARED_DELTA_MAX
                ? new KeyUse(Access.ADD, delta, UNBOUNDED)
                : WRITE;
    }

    private KeyUse then(KeyUse next) {
        if (access != next.access) {
            return WRITE;
        }
        return access == Access.ADD ? adding(delta + next.delta) : this;
    }

    private KeyUse given(Condition condition) {
        if (access != Access.ADD) {
            return this;
        }
        return condition instanceof Condition.AtLeast bound
                ? new KeyUse(access, delta, Math.max(least, bound.least()))
                : WRITE;
    }
}
